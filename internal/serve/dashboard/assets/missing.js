// Who: the nodes that are missing from the present answer, and those that have stopped or left.

import { Asked, get } from "./api.js";
import { byId, element, say, table } from "./dom.js";
import { clock, count, dated, several } from "./format.js";
import { view } from "./view.js";

const MOST_NODES = 200;
// While every expected node is counted, only the list of those that have gone can change, and it is renewed this often.
const QUIET_EPOCHS = 3;

export class Missing {
  #asked;
  #presses = 0;

  constructor(changed) {
    this.#asked = new Asked(changed);
    byId("ask-missing").onclick = () => {
      this.#presses++;
      changed();
    };
  }

  // show takes the present answer, if there is one.
  show(present) {
    const asked = this.#asked;
    const gap = present ? present.expected - present.counted : 0;
    // The list takes messages across the fleet, which a tab that nobody sees should not cause.
    const version = document.hidden || !present ? undefined : `${versionOf(present)} ${this.#presses}`;
    asked.ask(present ? "missing" : null, version, (signal) => askMissing(countsOf(present), signal));

    const { reply, error } = asked;
    // Those that nobody stopped on purpose come first.
    const gone = (n) => n.state === "stopped" || n.state === "left";
    const nodes = (reply?.nodes ?? []).toSorted((a, b) => gone(a) - gone(b));
    // A filter on regions narrows an answer's counts, and not the list.
    const where = /(^|[{,])\s*"?region"?\s*[=!]/.test(view.match) ? " of the chosen regions" : "";
    const notes = [
      present && (gap > 0 ? `Not counted now: ${several(gap, "nodes")}${where}.` : `Every expected node${where} is counted now.`),
      present?.departed && `Stopped in the last hour, and no longer expected: ${count(present.departed)}.`,
      error && `They cannot be named: ${error.message}`,
      reply && `The list is of ${clock(reply.at)}${reply.truncated ? ", and may lack some" : ""}.`,
      asked.busy && reply?.counts !== countsOf(present) && "Asking for a new list…",
      nodes.length > MOST_NODES && `These are the first ${MOST_NODES}; "peerstat missing" lists all.`,
    ];
    say(byId("missing-note"), notes.filter(Boolean).join(" "));
    const rows = nodes.slice(0, MOST_NODES).map((n) => [n.name, n.region, element("span", { title: n.reason ?? "" }, n.state), dated(new Date(n.last_seen))]);
    table("missing", ["Node", "Region", "State", "Last seen"], rows, 3);
  }
}

// One node can go as another returns, with no change in the counts. So while any is missing, each epoch has its own list.
const versionOf = (a) => `${a.counted < a.expected ? a.epoch : Math.floor(a.epoch / QUIET_EPOCHS)} ${countsOf(a)}`;
const countsOf = (a) => [a.counted, a.expected, a.departed].join();

const askMissing = async (counts, signal) => ({ ...(await get("v1/missing", [], signal)), counts, at: Date.now() / 1000 });
