// The figures of the answer in view, one to a tile.

import { countWords, errorWords, metric, overWords, perSecond, quantile, shareWords, spanOf, split, words } from "./answer.js";
import { byId, say } from "./dom.js";
import { NONE, clock, count, percent, several } from "./format.js";
import { limit, limitWords, view } from "./view.js";

function tile(id, title, value, note, doubtful) {
  const [heading, output, line] = byId(id).children;
  say(heading, title);
  say(output, value);
  say(line, note || "");
  // A long figure gets smaller type rather than a break.
  output.style.setProperty("--length", Math.max(value.length, 1));
  line.classList.toggle("doubt", Boolean(doubtful));
}

// caveats says how a metric falls short of the answer that it is in.
function caveats(m) {
  return (m.incomplete ? `; incomplete on ${several(m.incomplete, "nodes")}` : "") + (m.counted ? `; of ${count(m.counted)} nodes counted` : "");
}

// absence says why an answer has no figure for a picker, and no more than the page knows.
function absence(answer, choice, what, listedAt) {
  const m = metric(answer, choice);
  if (!answer) return "";
  if (m) return `no reading${view.match ? " matches the filter" : ""}${caveats(m)}`;
  if (!choice) return listedAt ? `no ${what} was listed at ${clock(listedAt)}; the page keeps looking` : `looking for a ${what}`;
  const { name } = split(choice);
  if (answer.dropped) return `${name} was not reported, or was left out`;
  return answer.labelled_counted ? `none of ${several(answer.labelled_counted, "nodes")} reported ${name}` : `no node reported ${name}`;
}

// sources says how many nodes a total is from. For a window the agent gives the fewest of any epoch.
function sources(counter, answer) {
  if (counter.intermittent) return "with none reported in some epochs";
  return `from ${answer.window ? "at least " : ""}${several(counter.count, "nodes")}${answer.window ? " in each epoch" : ""}`;
}

// showTiles takes no answer when there are no figures to show. The metrics were last listed at listedAt.
export function showTiles(answer, listedAt) {
  const { kind, name } = split(view.spread);
  const spread = metric(answer, view.spread);
  const spreadNote = (detail) => (spread?.count ? `over ${overWords(spread, kind, answer)}${detail()}${caveats(spread)}` : absence(answer, view.spread, "gauge or distribution", listedAt));
  for (const [id, q] of [["p50", 0.5], ["p99", 0.99]]) {
    const at = quantile(spread, q);
    tile(id, name ? `${id} of ${name}` : id, words(at), spreadNote(() => `, ${errorWords(at)}`), spread?.incomplete);
  }
  byId("share").hidden = !view.le;
  if (limit() === undefined) tile("share", "Share", NONE, `“${view.le}” is not a number. Write it without a unit, as in 300, 0.25 or 1,000.`, true);
  else tile("share", `${name || "Share"} up to ${limitWords()}`, shareWords(spread), spreadNote(() => ""), spread?.incomplete);

  const counterName = split(view.counter).name;
  const counter = metric(answer, view.counter);
  const note = counter
    ? `${countWords(counter.sum, counter.sum_at_most)} in ${count(spanOf(answer))} s ${sources(counter, answer)}${caveats(counter)}`
    : absence(answer, view.counter, "counter", listedAt);
  tile("total", `${counterName || "Total"} per second`, words(perSecond(counter, answer)), note, counter?.incomplete);

  const unfed = answer?.feeding < answer?.counted ? `; ${count(answer.counted - answer.feeding)} without readings` : "";
  const departed = answer?.departed ? `; ${count(answer.departed)} more departed` : "";
  const share = answer && `${percent(answer.counted / answer.expected)} of ${count(answer.expected)} expected${unfed}${departed}`;
  tile("counted", answer?.window ? "Fewest nodes counted" : "Nodes counted", answer ? count(answer.counted) : NONE, share);
}
