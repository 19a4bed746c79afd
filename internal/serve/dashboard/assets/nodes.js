// Nodes: how far a rollout has got, and what is wrong on which node, as the nodes say themselves.

import { Asked, get } from "./api.js";
import { byId, control, element, say, table } from "./dom.js";
import { clock, count, NONE, percent, several } from "./format.js";

const MOST_NODES = 100;
// Each request reaches every node of the fleet, so it is repeated only this often.
const RENEW_EPOCHS = 3;

export class Nodes {
  #changed;
  #troubled;
  #listed;
  #presses = 0;
  // The release whose nodes are listed, "" for all nodes, or null for those with problems.
  #release = null;

  constructor(changed) {
    this.#changed = changed;
    [this.#troubled, this.#listed] = [new Asked(changed), new Asked(changed)];
    byId("troubled-nodes").onclick = () => this.#choose(null);
    byId("all-nodes").onclick = () => this.#choose("");
    byId("health").onclick = () => {
      this.#choose(null);
      byId("fleet").scrollIntoView();
    };
  }

  #choose(release) {
    this.#release = release;
    this.#presses++;
    this.#changed();
  }

  // show takes the present answer, if there is one.
  show(present) {
    const version = document.hidden || !present ? undefined : `${Math.floor(present.epoch / RENEW_EPOCHS)} ${this.#presses}`;
    const release = this.#release;
    this.#troubled.ask(present ? "problems" : null, version, (signal) => askMembers([["problems", true]], signal));
    this.#listed.ask(present ? release : null, version, (signal) => askMembers([["health", true], ["version", release]], signal));
    byId("troubled-nodes").ariaPressed = release === null;
    byId("all-nodes").ariaPressed = release === "";

    const health = this.#troubled.reply?.health;
    showHeadline(health);
    this.#showVersions(health);
    const { reply, error } = release === null ? this.#troubled : this.#listed;
    const notes = [
      !present && "The nodes cannot be asked while there is no answer.",
      error && `The nodes cannot be asked: ${error.message}`,
      ...(health ? healthWords(health, this.#troubled.reply.at) : []),
      reply?.next && `These are the first ${count(reply.members.length)}; "peerstat members" lists more.`,
      release !== null && reply?.truncated && "The list may lack some.",
    ];
    say(byId("fleet-note"), notes.filter(Boolean).join(" "));
    const problems = (m) => (m.problems ?? []).map((p) => element("div", {}, element("b", {}, p.code), " ", p.message));
    // Unless the nodes that did not answer are the silent ones, any may be among them.
    const mayBeUnheard = health?.unheard > (reply?.members ?? []).filter((m) => m.state === "silent").length;
    const row = (m) => [m.name || "?", m.region, m.version || "?", m.state, element("div", {}, ...(m.problems ? problems(m) : [m.state === "silent" || mayBeUnheard ? "?" : NONE]))];
    table("nodes", ["Node", "Region", "Version", "State", "Problems"], (reply?.members ?? []).map(row), 5);
  }

  #showVersions(health) {
    const { versions = [], heard = 0, unheard = 0 } = health ?? {};
    const name = (v) => (v ? control(`version ${v}`, v, () => this.#choose(v), { ariaPressed: v === this.#release }) : "not reported");
    const others = heard - versions.reduce((sum, v) => sum + v.nodes, 0);
    const rows = [...versions.map((v) => [name(v.version), v.nodes]), ["others", others], ["unknown: no answer", unheard]];
    const cells = ([what, nodes]) => [what, count(nodes), percent(nodes / (heard + unheard))];
    table("versions", ["Version", "Nodes", "Share"], rows.filter(([, nodes]) => nodes > 0).map(cells), 1);
  }
}

function showHeadline(health) {
  const parts = [
    health?.with_problems && `problems on ${several(health.with_problems, "nodes")}`,
    health?.other_format ? "mixed versions" : health?.versions.length > 1 && several(health.versions.length, "versions"),
  ].filter(Boolean);
  byId("health").hidden = parts.length === 0;
  say(byId("health"), parts.join(", "));
}

function healthWords(health, at) {
  const codes = health.problems.map((p) => `${p.code} on ${count(p.nodes)}`).join(", ");
  return [
    health.with_problems
      ? `Problems on ${several(health.with_problems, "nodes")} at ${clock(at)}: ${codes}.`
      : `No problems on the ${several(health.heard, "nodes")} that answered at ${clock(at)}.`,
    health.unheard && `${several(health.unheard, "expected nodes")} did not answer, and may have problems that are not listed.`,
    health.other_format && "Some agents are of a release with another datagram format. They cannot be asked for their version or problems.",
  ];
}

const askMembers = async (params, signal) => ({ ...(await get("v1/members", [...params, ["limit", MOST_NODES]], signal)), at: Date.now() / 1000 });
