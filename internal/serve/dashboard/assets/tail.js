// Who makes up the tail of the metric in view: its regions, its nodes, and the values of each of its labels.

import { closeTime, countWords, hasFigures, metric, quantile, split, tailWords, unlistedWords, words } from "./answer.js";
import { Asked, get } from "./api.js";
import { byId, control, element, fill, say, tableParts } from "./dom.js";
import { clock, list, number } from "./format.js";
import { limitsOf, versionOf } from "./regions.js";
import { change, moment, narrow, quoted, view } from "./view.js";

const ROWS = 5;
const MOST_LABELS = 8;

export class Tail {
  #asked;
  #names;

  constructor(changed, names) {
    this.#asked = new Asked(changed);
    this.#names = names;
    byId("who").onclick = () => change({ tail: view.tail ? "" : "1" });
  }

  // show takes the answer in view, if there is one, each epoch's, and the newest epoch.
  show(answer, held, newest) {
    const asked = this.#asked;
    const labels = this.#names.labels(view.spread);
    // A node's figures are of all its series, so only a filter on regions leaves them.
    const byNode = /^\{?(\s*region\s*[=!][=~]?\s*"([^"\\]|\\.)*"\s*,?)*\}?$/.test(view.match);
    const ways = [...new Set(["region", ...(byNode ? ["node"] : []), ...labels.slice(0, MOST_LABELS)])];
    const subject = view.tail && view.spread && answer ? JSON.stringify([view.spread, view.match, view.window, view.at, ways]) : null;
    const failed = asked.reply?.some(({ reply }) => !hasFigures(reply));
    // It takes messages across the fleet, which a tab that nobody sees should not cause.
    const version = document.hidden || !answer ? undefined : `${versionOf(answer)} ${failed ? newest : ""}`;
    asked.ask(subject, version, (signal) => fetchAll(ways, moment(answer.epoch, answer.epoch_seconds, newest), signal));

    byId("who").ariaExpanded = String(Boolean(view.tail));
    byId("who").hidden = !view.spread;
    byId("tail").hidden = !(view.tail && view.spread);
    const skipped = [
      byNode || labels.includes("node") ? "" : " Nodes are listed only with no filter on labels.",
      labels.length > MOST_LABELS ? ` For ${list(labels.slice(MOST_LABELS))}, use Group by.` : "",
    ];
    say(byId("tail-note"), asked.reply ? about(asked.reply, held) + skipped.join("") : asked.busy ? "Asking the regions…" : "");
    fill(byId("tail-tables"), (asked.reply ?? []).map(breakdown));
  }
}

// fetchAll asks for one breakdown after another, since a browser has few connections. One that fails spoils no other.
async function fetchAll(ways, when, signal) {
  const params = [["metric", split(view.spread).name], ["q", "0.99"], ["sort", "tail"], ...(view.match ? [["match", view.match]] : []), ...when];
  const replies = [];
  for (const by of ways) {
    const reply = get("v1/answer", [...params, ["by", quoted(by)], ...(by === "region" ? [] : [["top", ROWS]])], signal);
    replies.push({ by, reply: await reply.catch((error) => ({ status: "not converged", reason: error.message })) });
  }
  return replies;
}

function about(replies, held) {
  const { reply } = replies.find(({ reply }) => metric(reply, view.spread)?.tail) ?? {};
  if (!reply) return replies.some(({ reply }) => hasFigures(reply)) ? "There are no readings." : "";
  const { kind, name } = split(view.spread);
  const { from } = metric(reply, view.spread).tail;
  const where = from == null ? "in any bucket" : kind === "histograms" ? `above ${number(from)}` : `from ${number(from)} up`;
  const which = `${reply.status} ${reply.window ? "window up to" : "answer of"} ${clock(closeTime(reply))}`;
  return `The readings of ${name} ${where}, in the ${which}.${limitsOf(reply, held)}`;
}

function breakdown({ by, reply }) {
  const m = metric(reply, view.spread);
  const groups = by === "region" ? (reply.regions ?? []).map((r) => ({ ...metric(r, view.spread), labels: { region: r.name } })) : (m?.groups ?? []);
  const rows = groups.filter((g) => g.tail_share?.share > 0).slice(0, ROWS);
  const cells = (g) => [nameOf(g, by), tailWords(g), words(quantile(g, 0.99)), countWords(g.count, g.count_at_most)];
  const note = hasFigures(reply) ? unlistedWords(m, by) : `No breakdown by ${by}: ${reply.reason}. The page will ask again.`;
  const parts = tableParts([by, "Of the tail", "p99", "Count"], rows.map(cells));
  return element("div", {}, element("table", { hidden: rows.length === 0 }, ...parts), element("p", { className: "note" }, note));
}

// nameOf gives a button that filters by the group, unless that is a node with no label to filter by.
function nameOf({ labels }, by) {
  if (by === "node" && labels.region) return `${labels.node} in ${labels.region}`;
  return control(JSON.stringify(labels), labels[by] || "(none)", () => narrow(labels));
}
