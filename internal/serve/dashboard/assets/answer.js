// Reading figures out of the API's answers, and putting them into words.

import { NONE, between, count, errorBound, number, percent, several } from "./format.js";

// The kinds of metric that each picker offers.
export const KINDS = { spread: ["distributions", "histograms", "gauges"], counter: ["counters", "sets"] };

// The share of nodes that a converged answer counts.
const NEARLY_ALL = 0.9;

export const hasFigures = (answer) => answer.status !== "not converged";
export const missingRegions = (answer) => (answer.missing_regions ?? []).map((r) => r.name);
// covered returns the fewest nodes that any of an answer's metrics was collected from.
export const covered = (answer) => Math.min(answer.counted, answer.labelled_counted ?? Infinity);
// A newcomer has taken the place of each other node that has departed.
export const unreplaced = (answer) => (answer.departed ?? 0) - (answer.replaced ?? 0);
export const closeTime = (answer) => (answer.epoch + 1) * answer.epoch_seconds;
// startTime is when a window or a step began. A single epoch is dated by its close alone.
export const startTime = (answer) => (answer.window ? answer.window.first_epoch * answer.epoch_seconds : closeTime(answer));
// spanOf returns the seconds that one of an answer's metrics is over.
export function spanOf({ filled_epochs = 0 }, { window, epoch_seconds }) {
  const { epochs = 1, missing_epochs = 0 } = window ?? {};
  return (missing_epochs === epochs ? epochs : epochs - missing_epochs + filled_epochs) * epoch_seconds;
}

// lastingFigures reports whether asking again could bring nothing more, but for a write that is dated into a window. A window that lacks epochs is always asked for again.
export const lastingFigures = (answer) => hasFigures(answer) && answer.final && !answer.window?.missing_epochs;

// A choice names a metric as "kind/name".
export function split(choice) {
  const [kind, ...name] = choice.split("/");
  return { kind, name: name.join("/") };
}

// metric returns the chosen metric of an answer, a region or a catalog, if it has it. A name may be "constructor".
export function metric(holder, choice) {
  const { kind, name } = split(choice);
  const all = holder?.[kind] ?? {};
  return Object.hasOwn(all, name) ? all[name] : undefined;
}

export const isSet = (m) => m?.distinct !== undefined;
export const choosesSet = (choice) => split(choice).kind === "sets";

// reporters returns the nodes that reported a metric. For a window, that is the fewest of any epoch.
export const reporters = (m) => (m.quantiles || isSet(m) ? m.nodes : m.count);
// A window's fewest reporters and fewest nodes may be of different epochs. If the fleet's size changed, only coverage shows its thinnest epoch.
const isThinnerElsewhere = (m, holder) => m.coverage < (reporters(m) - (m.incomplete ?? 0)) / Math.max(holder.expected, reporters(m));
export const fewOfCounted = (m, holder) => reporters(m) < NEARLY_ALL * (m.counted ?? holder.counted);
// A node whose feeder has died is still counted, so an answer's status does not show this.
export const fewReport = (m, holder) => fewOfCounted(m, holder) || (isThinnerElsewhere(m, holder) && m.coverage < NEARLY_ALL);
export const thinnestWords = (m) => `as few as ${percent(m.coverage)} of the nodes then expected`;
export const isShort = (m, holder) => m.incomplete > 0 || fewReport(m, holder);

// counterOf returns a counter or a set that has a total. One that no node reported has none, which is not a total of 0.
export function counterOf(holder, choice) {
  const m = metric(holder, choice);
  return m?.count || m?.sum || m?.nodes || m?.high || m?.intermittent ? m : undefined;
}

// unfetched reports whether an epoch has an answer, but the page lacks its figures of the chosen metric.
export const unfetched = (answer, choice) => Boolean(answer.unfetched?.includes(choice));

// markVanished gives each answer, oldest first, the choices that no node reported in it although some had before. Such a metric is simply absent.
export function markVanished(answers, choices) {
  const seen = new Set();
  return answers.map((a) => {
    for (const choice of choices) if (metric(a, choice)) seen.add(choice);
    return { ...a, vanished: [...seen].filter((choice) => hasFigures(a) && !metric(a, choice) && !unfetched(a, choice)) };
  });
}

// isScarce reports whether under 90% of the nodes reported a chosen metric, which may be none.
export const isScarce = (answer, choice) => (metric(answer, choice) ? fewReport(metric(answer, choice), answer) : Boolean(answer.vanished?.includes(choice)));

// epochsOf returns those of the held answers that are in a window and have figures.
export const epochsOf = (answer, held) => held.filter((a) => a.epoch >= answer.window.first_epoch && a.epoch <= answer.epoch && hasFigures(a));

// thinnest returns the epoch of a window that covers the least share of its nodes, or else the answer itself.
// A window's own counts are of the epoch with the fewest nodes, which before a scale-out may be all of them.
// Only then do live answers say more than the window, which may have healed since.
export function thinnest(answer, held) {
  const share = (a) => covered(a) / a.expected;
  const unexplained = answer.window && answer.status === "partial" && covered(answer) >= answer.expected && !answer.window.missing_epochs;
  return (unexplained ? epochsOf(answer, held) : []).reduce((a, b) => (share(b) < share(a) ? b : a), answer);
}

export const groupName = (group, labels) => labels.map((label) => group.labels[label] || "(none)").join(" · ");
export const groupKey = (group) => JSON.stringify(group.labels);

// A figure is a value, or else the bounds that are known: {value} or {low, high}, with null for no bound.

// mayHaveReadings is true too if all that pass a filter may have lost their labels by folding.
export const mayHaveReadings = (spread) => Boolean(spread?.count || spread?.count_at_most);

export function quantile(spread, q) {
  return mayHaveReadings(spread) ? spread.quantiles.find((entry) => entry.q === q) : undefined;
}

// height ranks a group or a region by what its p99 is known to reach.
export function height(spread) {
  const at = quantile(spread, 0.99);
  return at?.value ?? at?.low ?? -Infinity;
}

export function perSecond(counter, answer) {
  if (!counter) return undefined;
  const [low, high] = [counter.sum / spanOf(counter, answer), counter.sum_at_most / spanOf(counter, answer)];
  return high > low ? { low, high } : { value: low };
}

// distinct gives only the bounds of a set that folding may have left short.
export const distinct = (set) => (set.short ? { low: set.low, high: set.high } : { value: set.distinct });

// amount is a counter's rate, or a set's different members, which have no rate.
export const amount = (m, answer) => (isSet(m) ? distinct(m) : perSecond(m, answer));
export const amountWords = (m, answer) => words(amount(m, answer), isSet(m) ? count : number);
export const amountTitle = (choice, unnamed) => (choosesSet(choice) ? `distinct ${split(choice).name}` : `${split(choice).name || unnamed} per second`);

export function setErrorWords(set) {
  if (set.short) return "known only within these bounds";
  return set.error ? `standard error ${errorBound(set.error)}` : "exact";
}

export function shareOf(spread) {
  const share = mayHaveReadings(spread) ? spread.shares?.[0] : undefined;
  return share && (share.low === share.high ? { value: share.share } : { low: share.low, high: share.high });
}

export function words(figure, format = number) {
  if (!figure) return NONE;
  return figure.value == null ? between(figure.low, figure.high, format) : format(figure.value);
}

export const shareWords = (spread) => words(shareOf(spread), percent);
export const tailWords = (spread) => words(spread.tail_share, percent);
export const countWords = (n, atMost) => (atMost > n ? between(n, atMost, count) : count(n));

// unlistedWords bounds the share of the tail that a group has which a metric does not list.
export function unlistedWords(spread, what) {
  const most = spread?.tail?.unlisted_at_most;
  if (!most) return "";
  return most < 1 ? `No other ${what} has over ${percent(most, "ceil")} of the tail.` : `Another ${what} may have any share of the tail.`;
}

// overWords says what a metric's quantiles are over.
export function overWords(spread, kind, answer) {
  const unit = kind !== "gauges" ? "observations" : spread.count === spread.nodes && !answer.window ? "nodes" : "readings";
  return spread.count_at_most ? `${countWords(spread.count, spread.count_at_most)} ${unit}` : several(spread.count, unit);
}

// shortfalls says how a metric falls short of the nodes that its answer or region counts.
export function shortfalls(m, holder) {
  const counted = m.counted ?? holder.counted;
  const reported = m.intermittent ? "reported by no node in some epochs" : `reported by only ${count(reporters(m))} of ${several(counted, "nodes")}`;
  return [
    reporters(m) < counted && reported,
    isThinnerElsewhere(m, holder) && `in some epoch perhaps from ${thinnestWords(m)}`,
    m.incomplete && `incomplete on ${several(m.incomplete, "nodes")}`,
    m.counted && `of ${count(m.counted)} nodes counted`,
  ].filter(Boolean);
}

// lackingEpochs says how many of a window's epochs a metric has nothing of. Dated writes fill those that had no answer.
export function lackingEpochs(answer, m = {}) {
  const lacking = answer.window && answer.window.epochs - Math.round(spanOf(m, answer) / answer.epoch_seconds);
  return lacking > 0 && `lacks ${count(lacking)} of ${several(answer.window.epochs, "epochs")}`;
}

export function errorWords(at) {
  if (at.value == null && at.low == null && at.high == null) return "with no known bounds";
  if (at.value == null) return "known only within these bounds";
  return at.rank_error ? `rank ±${errorBound(at.rank_error)}` : "exact";
}
