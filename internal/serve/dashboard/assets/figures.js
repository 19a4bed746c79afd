// The figures of the answer in view, one to a tile.

import {
  amountTitle, amountWords, countWords, counterOf, errorWords, isSet, isShort, lackingEpochs, mayHaveReadings, metric, overWords, quantile,
  setErrorWords, shareWords, shortfalls, spanOf, split, thinnest, words,
} from "./answer.js";
import { byId, say } from "./dom.js";
import { NONE, clock, count, percent, several } from "./format.js";
import { limit, limitWords, view } from "./view.js";

function tile(id, title, value, note, doubt) {
  const [heading, output, line] = byId(id).children;
  say(heading, title);
  say(output, value);
  say(line, note || "");
  // A long figure gets smaller type rather than a break.
  output.style.setProperty("--length", Math.max(value.length, 1));
  line.classList.toggle("doubt", Boolean(doubt));
}

const caveats = (m, answer) => [...shortfalls(m, answer), lackingEpochs(answer, m)].filter(Boolean).map((text) => `; ${text}`).join("");
const doubtful = (m, answer) => m && (isShort(m, answer) || answer.status === "partial");

// absence says why an answer has no figure for a picker, and no more than the page knows.
function absence(answer, choice, what, listedAt) {
  const m = metric(answer, choice);
  if (!answer) return "";
  if (m) return `no reading${view.match ? " matches the filter" : ""}${caveats(m, answer)}`;
  if (!choice) return listedAt ? `no ${what} was listed at ${clock(listedAt)}; the page keeps looking` : `looking for a ${what}`;
  const { name } = split(choice);
  if (answer.dropped) return `${name} was not reported, or was left out`;
  return answer.labelled_counted ? `none of ${several(answer.labelled_counted, "nodes")} reported ${name}` : `no node reported ${name}`;
}

// sources says how many nodes a total is from. For a window the agent gives the fewest of any epoch.
function sources(counter, answer) {
  if (counter.intermittent || !answer.counted) return "";
  return ` from ${answer.window ? "at least " : ""}${several(counter.count ?? counter.nodes, "nodes")}${answer.window ? " in each epoch" : ""}`;
}

// showTiles takes no answer when there are no figures to show. The metrics were last listed at listedAt.
export function showTiles(answer, held, listedAt) {
  const { kind, name } = split(view.spread);
  const spread = metric(answer, view.spread);
  const spreadNote = (detail) =>
    mayHaveReadings(spread) ? `over ${overWords(spread, kind, answer)}${detail()}${caveats(spread, answer)}` : absence(answer, view.spread, "gauge or distribution", listedAt);
  for (const [id, q] of [["p50", 0.5], ["p99", 0.99]]) {
    const at = quantile(spread, q);
    tile(id, name ? `${id} of ${name}` : id, words(at), spreadNote(() => `, ${errorWords(at)}`), doubtful(spread, answer));
  }
  byId("share").hidden = !view.le;
  if (limit() === undefined) tile("share", "Share", NONE, `“${view.le}” is not a number. Write it without a unit, as in 300, 0.25 or 1,000.`, true);
  else tile("share", `${name || "Share"} up to ${limitWords()}`, shareWords(spread), spreadNote(() => ""), doubtful(spread, answer));

  const counter = counterOf(answer, view.counter);
  const note = counter
    ? `${isSet(counter) ? `${setErrorWords(counter)},` : countWords(counter.sum, counter.sum_at_most)} in ${count(spanOf(counter, answer))} s${sources(counter, answer)}${caveats(counter, answer)}`
    : absence(answer, view.counter, "counter", listedAt);
  tile("total", amountTitle(view.counter, "Total"), amountWords(counter, answer), note, doubtful(counter, answer));

  const unfed = answer?.feeding < answer?.counted ? `; ${count(answer.counted - answer.feeding)} without readings` : "";
  const departed = answer?.departed ? `; ${count(answer.departed)} more departed` : "";
  const worst = answer && thinnest(answer, held);
  const shareOfExpected = () => `${percent((worst.counted ?? 0) / worst.expected)} of ${count(worst.expected)} expected${worst === answer ? unfed : ""}${departed}`;
  const share = answer && (worst.expected ? shareOfExpected() : "these figures are of dated writes alone");
  const fewest = worst?.counted > answer?.counted ? "Nodes counted at worst" : "Fewest nodes counted";
  tile("counted", answer?.window ? fewest : "Nodes counted", worst?.expected ? count(worst.counted ?? 0) : NONE, share);
}
