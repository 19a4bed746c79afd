// Limits: the keys that are throttled, or have used most of their quotas. Only an agent that has limits shows them.

import { Asked, get } from "./api.js";
import { byId, say, table } from "./dom.js";
import { count, dated, number, percent, several } from "./format.js";

const MOST_KEYS = 100;
// The fleet's list comes a moment after each answer, so it is asked for by the clock.
const RENEW_MS = 3000;

export class Limits {
  #asked;
  #wanted = false;
  #turn = 0;

  constructor() {
    this.#asked = new Asked(() => this.#draw());
    setInterval(() => {
      if (!document.hidden) this.#turn++;
      this.#draw();
    }, RENEW_MS);
  }

  // show takes the agent's status, while it is connected.
  show(node) {
    this.#wanted = Boolean(node?.limits);
    this.#draw();
  }

  #draw() {
    this.#asked.ask(this.#wanted ? "limits" : null, this.#turn, (signal) => get("v1/limits", [], signal));
    const { reply, error } = this.#asked;
    byId("limits").hidden = !this.#wanted;
    if (!this.#wanted) return;
    const limits = reply?.limits ?? [];
    const rates = limits.flatMap((l) => l.rates.map((k) => ({ l, k }))).toSorted((a, b) => a.k.pass - b.k.pass);
    const usedShare = (k) => (k.quota > 0 ? k.used / k.quota : 1);
    const quotas = limits.flatMap((l) => l.quotas.map((k) => ({ l, k }))).toSorted((a, b) => usedShare(b.k) - usedShare(a.k));
    const others = reply?.versions.filter((v) => v.version !== reply.version) ?? [];
    const total = (field) => limits.reduce((sum, l) => sum + (l[field] ?? 0), 0);
    const unlisted = total("more") + Math.max(rates.length - MOST_KEYS, 0) + Math.max(quotas.length - MOST_KEYS, 0);
    const notes = [
      error && `They cannot be shown: ${error.message}`,
      reply && !reply.epoch && "This node has no counts of the fleet yet, so it limits each key by itself.",
      reply?.partial && "Some nodes are out of reach, and the limits allow for their usual traffic.",
      ...others.map((v) => `Limits that differ from this node's are on ${several(v.nodes, "nodes")}, such as ${v.example}.`),
      reply?.omitted && `The fleet has no room for ${several(reply.omitted, "more keys")} near or over their limits.`,
      reply && rates.length + quotas.length === 0 && "No key is near its limit.",
      ...["throttled", "spent"].map((state) => total(state) > 0 && `${several(total(state), "keys")} ${total(state) === 1 ? "is" : "are"} ${state}.`),
      unlisted > 0 && `The tables leave out ${several(unlisted, "keys")}: see "peerstat limits".`,
    ];
    say(byId("limits-note"), notes.filter(Boolean).join(" "));
    const rateRow = ({ l, k }) => [l.name, k.key, k.pass < 1 ? "throttled" : "near", number(k.rate), number(k.demand), number(k.admitted), percent(k.pass)];
    table("rates", ["Limit", "Key", "State", "Rate /s", "Demand /s", "Admitted /s", "Passing"], rates.slice(0, MOST_KEYS).map(rateRow), 3);
    const state = (k) => (k.used >= k.quota ? "spent" : "near") + (k.estimated ? ", by estimate" : "");
    const quotaRow = ({ l, k }) => [l.name, k.key, state(k), dated(new Date(l.resets)), count(k.quota), count(Math.round(k.used))];
    table("quotas", ["Limit", "Key", "State", "Resets", "Quota", "Used"], quotas.slice(0, MOST_KEYS).map(quotaRow), 4);
  }
}
