// Where: the regions' counts, and their figures.

import { amountTitle, amountWords, closeTime, counterOf, covered, epochsOf, hasFigures, height, lackingEpochs, metric, missingRegions, quantile, shareWords, shortfalls, split, thinnest, words } from "./answer.js";
import { Asked, get } from "./api.js";
import { byId, element, fill, say, table } from "./dom.js";
import { clock, count, number, several } from "./format.js";
import { since } from "./incidents.js";
import { change, chosen, limit, limitWords, moment, query, view } from "./view.js";

// A window by region takes a fetch for each of its epochs, so it is renewed only when this share of it is new.
const WINDOW_STEP = 0.1;

const lacking = (answer) => [...(answer?.short_regions ?? []), ...(answer?.missing_regions ?? [])];

// showRegions shows the counts of the answer in view. Beside a window up to now it shows the present's, since an outage in the window may be over.
export function showRegions(inView, present, range) {
  const answer = inView?.window && !view.at ? present : inView;
  // An answer states a region's expected nodes only if they are more than it counts.
  const regions = new Map(Object.entries(answer?.region_counts ?? {}).map(([name, n]) => [name, { name, counted: n, expected: n }]));
  for (const r of lacking(answer)) regions.set(r.name, r);
  const short = (r) => r.counted < r.expected;
  const chip = (r) => {
    const tone = !short(r) ? "whole" : r.counted > 0 ? "partial" : "absent";
    const chip = element("li", { className: tone }, element("b", {}, r.name), element("span", {}, `${count(r.counted)} / ${count(r.expected)}`));
    const alike = (a) => (r.counted > 0 ? lacking(a) : a.missing_regions ?? []).some((other) => other.name === r.name);
    const lowest = answer !== inView && lacking(inView).find((other) => other.name === r.name);
    if (short(r) && !answer.window) chip.append(element("small", {}, since(range, answer, alike)));
    if (lowest && (!short(r) || lowest.counted < r.counted)) {
      chip.append(element("small", { className: "doubt" }, `${count(lowest.counted)} / ${count(lowest.expected)} earlier in the window`));
    }
    return chip;
  };
  const departed = (answer?.departed_regions ?? []).filter((name) => !regions.has(name));
  const gone = departed.map((name) => element("li", { className: "partial" }, element("b", {}, name), element("span", {}, "all stopped")));
  const named = [...regions.values()].sort((a, b) => short(b) - short(a) || a.name.localeCompare(b.name)).map(chip);
  const rest = answer?.unlisted_regions;
  const others = rest ? [element("li", { className: short(rest) ? "partial" : "whole" }, element("b", {}, "all others"), element("span", {}, `${count(rest.counted)} / ${count(rest.expected)}`))] : [];
  fill(byId("regions"), [...gone, ...named, ...others]);
  const when = answer && (view.at || view.window) ? `${answer.window ? ", at their fewest in the window up to" : " at"} ${clock(closeTime(answer))}` : "";
  say(byId("regions-note"), `counted / expected${when}`);
}

// Breakdown is the table of each region's figures. While it is open, it follows the answer in the tiles.
export class Breakdown {
  #asked;
  #retries = 0;
  #backoff = {};

  constructor(changed) {
    this.#asked = new Asked(changed);
    byId("break-down").onclick = () => change({ regions: view.regions ? "" : "1" });
  }

  // show takes the answer in view and the present one, if there are such, each epoch's, and the newest epoch.
  show(answer, present, held, newest) {
    const asked = this.#asked;
    const params = [...query({ grouped: false }), ["by", "region"]];
    const subject = view.regions && answer ? JSON.stringify([params, view.window, view.at]) : null;
    const failed = asked.error || (asked.reply && !hasFigures(asked.reply));
    this.#retryIfShort(answer, JSON.stringify([subject, document.hidden, present?.status, present && missingRegions(present)]), newest);
    // It takes messages across the fleet, which a tab that nobody sees should not cause.
    const version = document.hidden || !answer ? undefined : `${versionOf(answer)} ${failed ? newest : ""} ${this.#retries}`;
    asked.ask(subject, version, (signal) => get("v1/answer", [...params, ...moment(answer.epoch, answer.epoch_seconds, newest)], signal));
    byId("break-down").ariaPressed = String(Boolean(view.regions));

    const { reply, error } = asked;
    let note = "";
    if (error || (reply && !hasFigures(reply))) note = `No breakdown: ${error?.message ?? reply.reason}. The page will ask again.`;
    else if (reply) note = `The ${reply.status} ${reply.window ? "window up to" : "answer of"} ${clock(closeTime(reply))}, highest p99 first.${limitsOf(reply, held)}`;
    else if (asked.busy) note = "Asking the regions…";
    say(byId("breakdown-note"), note);
    showFigures(reply, held);
  }

  // A window that lacks more epochs than the tiles do is asked for again at once, and then after one epoch, two, four and so on.
  // That starts afresh in other circumstances, such as the end of a cut.
  #retryIfShort(answer, circumstances, newest) {
    if (circumstances !== this.#backoff.circumstances) this.#backoff = { circumstances, tries: 0, due: newest };
    const short = this.#asked.reply?.window?.missing_epochs > answer?.window?.missing_epochs;
    if (!short || this.#asked.busy || newest < this.#backoff.due) return;
    this.#backoff.due = newest + 2 ** this.#backoff.tries++;
    this.#retries++;
  }
}

// limitsOf says how a breakdown falls short, which may be further than the tiles do.
export function limitsOf(reply, held) {
  const worst = thinnest(reply, held);
  const limits = [lackingEpochs(reply), covered(worst) < worst.expected && `covers ${reply.window ? "as few as " : ""}${count(covered(worst))} of ${count(worst.expected)} nodes`].filter(Boolean);
  return limits.length ? ` It ${limits.join(", and ")}.` : "";
}

// versionOf changes when a breakdown of an earlier answer will no longer do for this one.
export function versionOf(answer) {
  const { epoch, window, fingerprint, labelled_counted, final, status, missing_regions } = answer;
  // A past window grows as it heals, and by dated writes.
  const sizes = view.at && window && [window.owed, chosen().map((choice) => metric(answer, choice)).map((m) => [m?.count, m?.sum, m?.distinct])];
  const part = window ? Math.floor(epoch / Math.ceil(window.epochs * WINDOW_STEP)) : [epoch, fingerprint, labelled_counted];
  return `${part} ${status} ${missing_regions?.length} ${view.at && final} ${sizes}`;
}

function caveatsOf(region, choice) {
  const m = metric(region, choice);
  return (m ? shortfalls(m, region) : []).map((text) => `${split(choice).name}: ${text}`);
}

// outageOf says that a region's figures over a window lack some epochs or nodes. Its rate is still over all the window's seconds.
function outageOf(region, reply, held) {
  if (!reply.window || region.counted >= region.expected) return [];
  const rows = epochsOf(reply, held).flatMap(lacking).filter((r) => r.name === region.name);
  const absent = rows.filter((r) => r.counted === 0).length;
  const of = `of ${several(reply.window.epochs, "epochs")}`;
  const parts = [absent > 0 && `nothing counted in ${count(absent)} ${of}`, rows.length > absent && `nodes missing in ${count(rows.length - absent)} ${of}`].filter(Boolean);
  if (parts.length === 0) parts.push(`${region.counted ? "nodes missing" : "nothing counted"} in some epochs`);
  return parts.length ? [`${parts.join(" and ")}, so its rate is too low`] : [];
}

function showFigures(reply, held) {
  const spread = (region) => metric(region, view.spread);
  const ifShare = (cell) => (limit() === undefined ? [] : [cell]);
  const caveats = (region) => [...outageOf(region, reply, held), ...chosen().flatMap((choice) => caveatsOf(region, choice))].join("; ");
  const anyCaveat = reply?.regions?.some(caveats);
  const ifCaveats = (cell) => (anyCaveat ? [cell] : []);
  table(
    "by-region",
    ["Region", reply?.window ? "Fewest counted" : "Counted", "p50", "p99", ...ifShare(`≤ ${limitWords()}`), amountTitle(view.counter, "total"), ...ifCaveats("Lacks")],
    (reply?.regions ?? []).toSorted((a, b) => height(spread(b)) - height(spread(a)) || 0).map((r) => [
      r.name,
      `${count(r.counted)} / ${count(r.expected)}`,
      words(quantile(spread(r), 0.5)),
      words(quantile(spread(r), 0.99)),
      ...ifShare(shareWords(spread(r))),
      amountWords(counterOf(r, view.counter), reply),
      ...ifCaveats(element("span", { className: "doubt" }, caveats(r))),
    ]),
  );
  const top = spread(reply)?.top ?? [];
  table("top", ["Highest nodes", "Region", split(view.spread).name], top.map((n) => [n.name, n.region, number(n.value)]), 2);
}
