// The three charts, and the lines that the view asks of each.

import { amount, amountTitle, choosesSet, closeTime, counterOf, groupKey, groupName, hasFigures, height, metric, quantile, split, unfetched } from "./answer.js";
import { Chart } from "./chart.js";
import { colourOf, giveColours } from "./colours.js";
import { byId, say } from "./dom.js";
import { clock, percent } from "./format.js";
import { stepFor } from "./steps.js";
import { byLabels, goTo, slowestFirst, view } from "./view.js";

const [LINES, LEADERS] = [6, 3];

const choose = (point) => goTo(point);
const spreadChart = new Chart(byId("spread-chart"), { height: 200, choose });
const counterChart = new Chart(byId("counter-chart"), { height: 140, choose });
const coverageChart = new Chart(byId("coverage-chart"), { height: 140, choose, format: percent, ticks: [0, 0.5, 1] });

// chartedGroups returns the groups of a metric that get a line: those that weigh most over the whole range, or that reach the
// highest p99 in it. Old peaks must not hide a group that is slow now, so then the first few of the answer in view come before all.
function chartedGroups(range, shown, choice) {
  const byHeight = slowestFirst() && choice === view.spread;
  const groups = new Map();
  for (const a of range) {
    for (const g of metric(a, choice)?.groups ?? []) {
      const key = groupKey(g);
      if (!groups.has(key)) groups.set(key, { key, label: groupName(g, byLabels()), weight: 0, peak: -Infinity, byEpoch: new Map() });
      const group = groups.get(key);
      group.weight += g.quantiles ? g.count : (g.sum ?? g.distinct);
      if (byHeight) group.peak = Math.max(group.peak, height(g));
      group.byEpoch.set(a.epoch, g);
    }
  }
  const leaders = byHeight ? (metric(shown, choice)?.groups ?? []).slice(0, LEADERS).map(groupKey) : [];
  return [...groups.values()]
    .sort((a, b) => leaders.includes(b.key) - leaders.includes(a.key) || (byHeight && b.peak - a.peak) || b.weight - a.weight)
    .slice(0, LINES)
    .sort((a, b) => a.label.localeCompare(b.label));
}

const groupLines = (groups, figure) => groups.map(({ key, label, byEpoch }) => ({ label, colour: colourOf(key), figure: (a) => figure(byEpoch.get(a.epoch), a) }));

// showCharts draws a range of answers, and marks the epochs of the answer in the tiles unless that is the newest alone.
export function showCharts(range, shown) {
  const last = view.at ? Number(view.at) : shown?.window && shown.epoch;
  const marked = last ? { first: shown?.window?.first_epoch ?? last, last } : undefined;
  const by = byLabels().length ? ` by ${byLabels().join(", ")}` : "";
  const [spread, counter] = [split(view.spread), split(view.counter)];
  const [spreadGroups, counterGroups] = [view.spread, view.counter].map((choice) => chartedGroups(range, shown, choice));
  giveColours([...spreadGroups, ...counterGroups].map((g) => g.key));

  const at = (q) => (a) => quantile(metric(a, view.spread), q);
  const quantiles = [{ label: "p50", colour: "blue", figure: at(0.5) }, { label: "p99", colour: "violet", figure: at(0.99) }];
  spreadChart.show(range, by ? groupLines(spreadGroups, (g) => quantile(g, 0.99)) : quantiles, marked, view.spread);
  const over = spread.kind === "gauges" ? "nodes" : "observations";
  say(byId("over"), spread.name ? `${by ? "p99" : "Quantiles"} of ${spread.name}${by}, over ${over}` : "Quantiles");

  const rate = [{ label: choosesSet(view.counter) ? "distinct" : "per second", colour: "teal", figure: (a) => amount(counterOf(a, view.counter), a) }];
  counterChart.show(range, by ? groupLines(counterGroups, amount) : rate, marked, view.counter);
  say(byId("rate"), `${amountTitle(view.counter, "Total")}${choosesSet(view.counter) ? ` in each ${stepFor(Number(view.range)) ? "step" : "epoch"}` : ""}${by}`);

  const covering = view.spread || view.counter;
  const counted = (a) => (hasFigures(a) && a.expected ? { value: a.counted / a.expected } : undefined);
  const whole = (a) => (hasFigures(a) && !unfetched(a, covering) ? { value: metric(a, covering)?.coverage ?? 0 } : undefined);
  const coverage = [
    { label: "counted", colour: "good", figure: counted },
    { label: `with whole ${spread.name || counter.name || "readings"}`, colour: "blue", dash: [4, 6], figure: whole },
  ];
  coverageChart.show(range, coverage, marked);
  say(byId("charts-note"), sourceWords(range));
}

function sourceWords(range) {
  if (!stepFor(Number(view.range))) return "The charts show live answers. Those over more than an hour show what has healed since.";
  const last = range.at(-1);
  return last ? `The charts end at ${clock(closeTime(last))}${last.unfinished ? ", so their last step is shorter" : ""}. Incidents list the last hour by its live answers.` : "";
}
