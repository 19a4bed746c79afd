// Since when: the stretches of time in which something was wrong.

import { closeTime, covered, hasFigures, isScarce, metric, missingRegions, split, startTime, unfetched, unreplaced } from "./answer.js";
import { byId, control, element, say, table } from "./dom.js";
import { clock, count, list, several } from "./format.js";
import { change, chosen, goTo } from "./view.js";

const MOST_ROWS = 50;

// toneOf returns the shade of an epoch in the chart of a chosen metric, or in one of no metric.
export function toneOf(answer, choice) {
  if (unfetched(answer, choice)) return "unfetched";
  if (!hasFigures(answer)) return answer.outOfReach ? "unfetched" : "absent";
  if (answer.status === "partial") return "partial";
  if (answer.missing_regions) return "lost";
  return metric(answer, choice)?.incomplete || isScarce(answer, choice) ? "partial" : "good";
}

// everyEpoch returns the last seconds of answers, with each hole filled so that no line bridges it.
export function everyEpoch(answers, seconds, past) {
  const first = answers.find(hasFigures);
  if (!first) return [];
  const { epoch: last, epoch_seconds } = answers.at(-1);
  const held = new Map(answers.map((a) => [a.epoch, a]));
  const range = [];
  for (let epoch = Math.max(first.epoch, last - Math.floor(seconds / epoch_seconds)); epoch <= last; epoch++) {
    range.push(held.get(epoch) ?? { epoch, epoch_seconds, status: "not converged", outOfReach: past.outOfReach(epoch) });
  }
  return range;
}

// since words when the run of answers that pass a test, and end with this one, began. Epochs without figures do not break it.
export function since(range, answer, test) {
  const before = range.filter((a) => a.epoch <= answer.epoch && hasFigures(a));
  if (before.at(-1)?.epoch !== answer.epoch || !test(before.at(-1))) return "";
  const start = before.findLastIndex((a) => !test(a)) + 1;
  return `since ${clock(startTime(before[start]))}${start === 0 ? " or earlier" : ""}`;
}

// givenUp returns how many nodes that were missing from one answer are no longer expected in the next, and had not stopped cleanly.
function givenUp(before, a) {
  if (!before?.expected || !a.expected) return 0;
  const missing = (b) => b.expected - b.counted - (b.restarting ?? 0);
  const stopped = Math.max((a.departed ?? 0) - (before.departed ?? 0), 0);
  return Math.min(missing(before) - missing(a), before.expected - a.expected) - stopped;
}

// troubles lists what is wrong with an answer, given the last one that had figures. A trouble lasts while its key stays, and its words are given all of its answers.
function troubles(a, before) {
  const plain = (key) => ({ key, words: () => key });
  if (!hasFigures(a)) return [plain(a.outOfReach ? "Not fetched" : "No answer")];
  const missing = missingRegions(a);
  const ofMetrics = (what, test) => chosen().filter(test).map((choice) => ({ ...plain(`${what}: ${split(choice).name}`), choice }));
  const short = a.expected - a.counted > (a.restarting ?? 0) ? "Nodes missing" : "Nodes restarting";
  const shortRegions = (run) => [...new Set(run.flatMap((b) => b.short_regions.map((r) => r.name)))].sort();
  const lost = givenUp(before, a);
  return [
    lost > 0 && plain(`${several(lost, "nodes")} never came back, and ${lost === 1 ? "is" : "are"} no longer expected`),
    a.status === "partial" && plain("Partial answer"),
    missing.length && plain(`Nothing counted from ${list(missing, 4)}`),
    a.short_regions && { key: short, words: (run) => `${short} in ${list(shortRegions(run), 4)}` },
    unreplaced(a) && { key: "departed", words: (run) => `${several(Math.max(...run.map(unreplaced)), "nodes")} stopped and not replaced` },
    ...ofMetrics("Incomplete", (choice) => metric(a, choice)?.incomplete),
    ...ofMetrics("Reported by under 90% of nodes", (choice) => isScarce(a, choice)),
    a.incomplete && plain("Nodes lost input"),
    a.feeding === 0 && plain("No readings"),
  ].filter(Boolean);
}

// runsOf returns each trouble's unbroken stretches in order of their start. They overlap, so a lasting trouble buries no other.
// Only an epoch that shows a trouble to be over ends it. One with no figures does not, nor one that lacks those of its metric.
function runsOf(range) {
  const runs = [];
  let open = new Map();
  let previous;
  for (const a of range) {
    const before = open;
    open = new Map([...before].filter(([, run]) => hasFigures(run.answers[0]) && (!hasFigures(a) || unfetched(a, run.choice))));
    for (const { key, words, choice } of troubles(a, previous)) {
      if (!before.has(key)) runs.push({ words, choice, answers: [] });
      open.set(key, before.get(key) ?? runs.at(-1));
      open.get(key).answers.push(a);
    }
    if (hasFigures(a)) previous = a;
  }
  for (const run of open.values()) run.lasts = true;
  return runs;
}

// sinceFounding leaves out the time before the first node was counted, to which a backfill gives steps. It is no outage, even in the first step with nodes.
function sinceFounding(steps) {
  const first = steps.find((a) => a.counted > 0);
  if (!first) return [];
  const lacksOnlyEpochs = first.window.missing_epochs > 0 && covered(first) >= first.expected;
  return [lacksOnlyEpochs ? { ...first, status: "converged" } : first, ...steps.slice(steps.indexOf(first) + 1)];
}

// showIncidents is given the last hour's epochs, which show outages that have healed since, and in a longer view the steps before them.
export function showIncidents(steps, lately, loading) {
  const earlier = sinceFounding(steps ?? []);
  const range = [...earlier, ...lately.filter((a) => !(a.epoch <= earlier.at(-1)?.epoch))];
  const runs = runsOf(range);
  const link = (key, a, text) => control(`${key} ${a.epoch}`, text, () => (steps && lately.includes(a) ? change({ at: String(a.epoch), window: "" }) : goTo(a)));
  const rows = runs.slice(-MOST_ROWS).reverse().map(({ words, answers, lasts }) => {
    const [first, last, what] = [answers[0], answers.at(-1), words(answers)];
    const worst = answers.reduce((a, b) => (covered(b) < covered(a) ? b : a));
    return [
      link(what, first, clock(startTime(first))),
      element("span", { className: "time" }, lasts ? "now" : clock(closeTime(last))),
      what,
      hasFigures(worst) ? link(`fewest of ${what}`, worst, `${count(covered(worst))} / ${count(worst.expected)}`) : "",
    ];
  });
  table("incidents", ["From", "To", "What", "Fewest"], rows, 3);
  let note = "";
  if (loading) note = "Loading the history…";
  else if (runs.length > MOST_ROWS) note = `These are the newest ${MOST_ROWS} of ${count(runs.length)}.`;
  else if (range.length > 0 && runs.length === 0) note = `None since ${clock(startTime(range[0]))}.`;
  say(byId("incidents-note"), note);
}
