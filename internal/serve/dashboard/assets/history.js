// The final answers to one query. The agent may have to fetch them from its peers, so what it
// cannot get is asked for again: after one epoch, then after two, four and so on.

import { hasFigures } from "./answer.js";
import { get } from "./api.js";

export class History {
  #params;
  #changed;
  #tries = new Map(); // by epoch: how many have failed, the epoch from which the next is due, and whether the last was out of reach
  #running;

  // those that have figures, by epoch
  answers = new Map();
  // why the last request left some out
  reason;

  constructor(params, changed) {
    [this.#params, this.#changed] = [params, changed];
  }

  get busy() {
    return Boolean(this.#running);
  }

  // tried reports whether a request for the epoch has ended without its figures.
  tried(epoch) {
    return this.#tries.has(epoch);
  }

  // outOfReach reports whether the epoch is lacking though the fleet may have had an answer for it.
  outOfReach(epoch) {
    return Boolean(this.#tries.get(epoch)?.outOfReach);
  }

  get anyOutOfReach() {
    return [...this.#tries.values()].some((tries) => tries.outOfReach);
  }

  // keepUp fetches the wanted epochs, which come oldest first, unless they are here or not yet due.
  // Each stage is an epoch: all that are due from there on are fetched before any of the next stage.
  keepUp(wanted, newest, stages = []) {
    if (this.#running) return;
    const due = wanted.filter((epoch) => !this.answers.has(epoch) && !(this.#tries.get(epoch)?.due > newest));
    const from = stages.find((stage) => stage <= due.at(-1)) ?? due[0];
    if (due.length > 0) this.#fetch(due.filter((epoch) => epoch >= from), newest);
  }

  // hurry gives up the request that is under way, and makes everything that is lacking due.
  hurry() {
    this.#running?.abort();
    this.#running = undefined;
    for (const tries of this.#tries.values()) Object.assign(tries, { failed: 0, due: 0 });
  }

  forget(before) {
    for (const held of [this.answers, this.#tries]) for (const epoch of held.keys()) if (epoch < before) held.delete(epoch);
  }

  async #fetch(epochs, newest) {
    const { signal } = (this.#running = new AbortController());
    let [answers, lacks, reason] = [[], [{ first_epoch: 0, last_epoch: Infinity }], undefined];
    try {
      ({ answers, lacks } = await get("v1/history", [...this.#params, ["after", Math.max(epochs[0] - 1, 0)]], signal));
      reason = answers.findLast((a) => !hasFigures(a))?.reason;
    } catch (error) {
      reason = error.message;
    }
    if (signal.aborted) return;
    for (const a of answers.filter(hasFigures)) this.answers.set(a.epoch, { ...a, receivedAt: Date.now() });
    for (const epoch of epochs) {
      const failed = this.#tries.get(epoch)?.failed ?? 0;
      const outOfReach = lacks?.some((span) => epoch >= span.first_epoch && epoch <= span.last_epoch);
      if (this.answers.has(epoch)) this.#tries.delete(epoch);
      else this.#tries.set(epoch, { failed: failed + 1, due: newest + 2 ** failed, outOfReach });
    }
    if (epochs.some((epoch) => !this.answers.has(epoch)) || this.#tries.size === 0) this.reason = reason;
    this.#running = undefined;
    this.#changed();
  }
}
