// The tables of groups of the answer in view.

import { amountWords, countWords, groupKey, groupName, isSet, metric, perSecond, quantile, setErrorWords, shareWords, split, tailWords, unlistedWords, words } from "./answer.js";
import { colourOf } from "./colours.js";
import { byId, control, element, say, table } from "./dom.js";
import { NONE, percent, several } from "./format.js";
import { byLabels, limit, limitWords, narrow, slowestFirst, view } from "./view.js";

function groupButton(g) {
  const button = control(groupKey(g), groupName(g, byLabels()), () => {
    narrow(g.labels);
    byId("match").focus({ preventScroll: true });
  });
  const swatch = element("span", { className: "swatch" });
  if (colourOf(groupKey(g))) swatch.style.background = `var(--${colourOf(groupKey(g))})`;
  button.prepend(swatch);
  return button;
}

// groupTable lists a metric's groups and the rest. Each column is a heading and how to word a group.
function groupTable(id, choice, answer, columns) {
  const m = metric(answer, choice);
  const row = (head, g) => [head, ...columns.map(([, word]) => word(g, m))];
  const rows = (m?.groups ?? []).map((g) => row(groupButton(g), g));
  if (m?.other) rows.push(row("(other)", m.other));
  table(id, [`${split(choice).name} by ${byLabels().join(" · ")}`, ...columns.map(([head]) => head)], rows);
}

// otherWords says what a distribution's last row holds, and so what it may hide.
function otherWords(spread) {
  const other = spread?.other;
  if (!other) return "";
  const folded = other.folded ?? 0;
  const unlisted = slowestFirst()
    ? "(other) holds the groups past these, which rank lower by p99."
    : "(other) holds the groups with fewer readings. A slow one may be among them: choose Highest p99 to see it.";
  const hidden = `${several(folded, "readings")} in (other) lost their labels, because the fleet has too many series. ` +
    `That befalls groups that are neither heavy nor much of the tail, so a slow one may be missing from this table. ${unlistedWords(spread, "group")}`;
  return [other.count > folded && unlisted, folded > 0 && hidden].filter(Boolean).join(" ");
}

// showGroups leaves the buttons in place while there are no figures, since one of them may have the focus.
export function showGroups(answer) {
  const [spread, counter] = [metric(answer, view.spread), metric(answer, view.counter)];
  byId("groups").hidden = !view.by;
  byId("orders").hidden = !view.spread;
  groupTable("spread-groups", view.spread, answer, [
    ["Count", (g) => countWords(g.count, g.count_at_most)],
    ["p50", (g) => words(quantile(g, 0.5))],
    ["p99", (g) => words(quantile(g, 0.99))],
    ...(limit() === undefined ? [] : [[`≤ ${limitWords()}`, shareWords]]),
    ["Of the tail", tailWords],
  ]);
  say(byId("spread-other"), otherWords(spread));
  groupTable("counter-groups", view.counter, answer, isSet(counter) ? [["Distinct", (g) => amountWords(g, answer)], ["Error", setErrorWords]] : [
    ["Total", (g) => countWords(g.sum, g.sum_at_most)],
    ["Per second", (g) => words(perSecond(g, answer))],
    ["Share", (g, m) => (m.sum ? (g.sum_at_most || m.sum_at_most ? "≥ " : "") + percent(g.sum / (m.sum_at_most ?? m.sum)) : NONE)],
  ]);
  say(byId("counter-other"), counter?.other ? "(other) holds the smaller totals, and any that lost their labels because the fleet has too many series." : "");
}
