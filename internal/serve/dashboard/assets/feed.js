// The answers to one query: the agent's stream, and beside it the past.

import { hasFigures } from "./answer.js";
import { get, watch } from "./api.js";
import { Past } from "./past.js";

const HOUR = 3600;
const RETRY_MS = 2000;
// An agent sends a heartbeat every 5 s and something for every epoch, so a longer silence is a dead link.
const SILENCE_MS = 12000;
const SILENT_EPOCHS = 3;
// A browser has six connections to one agent for all its tabs, and each stream holds one. If the agent's status takes this long,
// the request may be waiting for one of those. The stream is then closed for as long again, which lets all that were waiting go first.
const GIVE_WAY_MS = 1000;

export class Feed {
  #live = new Map(); // the answers that came as the present, by epoch; at most an hour of them
  #fresh = new Set(); // the epochs of those that came on this stream. A stream does not replay, so others may have been replaced.
  #changed;
  #query;
  #choices;
  #link; // aborts the stream and whatever is fetched beside it
  #retry;
  #heardAt;

  past;
  // null while the first attempt for this query is under way
  connected = null;
  // why it is not connected
  failure;
  // the agent's newest account of itself
  node;
  // whether that account is current, as it may be while the agent refuses the query
  reachable = false;
  // the epochs' length before the agent came back with another
  formerLength;

  // changed is called whenever there is news.
  constructor(changed) {
    this.#changed = changed;
    setInterval(() => {
      const limit = Math.min(SILENCE_MS, 1000 * SILENT_EPOCHS * (this.node?.epoch_seconds ?? Infinity));
      if (this.#link && Date.now() - this.#heardAt > limit) this.#lost(new Error("the agent is silent"));
    }, 500);
  }

  // follow turns to a query for the chosen metrics, and fetches what is lacking of so many seconds of its past.
  follow(query, choices, seconds) {
    if (JSON.stringify([query, choices]) !== JSON.stringify([this.#query, this.#choices])) {
      [this.#query, this.#choices] = [query, choices];
      this.connected = null;
      this.#clear();
      this.#connect();
    }
    if (!this.connected) return;
    const newest = this.newestEpoch();
    this.past.keepUp({
      oldest: newest - Math.ceil(Math.min(seconds, HOUR) / this.node.epoch_seconds),
      newest,
      present: this.#liveAnswers().findLast(hasFigures),
      streamed: (epoch) => this.#fresh.has(epoch) && hasFigures(this.#live.get(epoch)),
    });
  }

  newestEpoch() {
    return Math.max(0, ...this.#live.keys());
  }

  // answers returns the fullest that is held for each epoch, oldest first.
  answers() {
    const epochs = [...new Set([...this.past.epochs(), ...this.#live.keys()])].sort((a, b) => a - b);
    return epochs.map((epoch) => {
      const [live, past] = [this.#live.get(epoch), this.past.answer(epoch)];
      if (past?.unfetched.length === 0) return past;
      return live && hasFigures(live) ? live : (past ?? live);
    });
  }

  // current returns the newest answer with figures unless it is stale, and else one that says why not.
  current() {
    const all = this.#liveAnswers();
    const best = all.findLast(hasFigures);
    if (best && age(best) <= 2 * best.epoch_seconds) return best;
    return { status: "not converged", reason: all.at(-1)?.reason ?? "no answer has come for the last two epochs" };
  }

  #liveAnswers() {
    return [...this.#live.values()].sort((a, b) => a.epoch - b.epoch);
  }

  #clear() {
    this.#live.clear();
    this.#fresh.clear();
    this.past?.hurry();
    this.past = new Past(this.#query, this.#choices, this.#changed);
  }

  async #connect() {
    clearTimeout(this.#retry);
    this.#link?.abort();
    const { signal } = (this.#link = new AbortController());
    this.#heardAt = Date.now();
    while (!signal.aborted) {
      await this.#takeTurn(signal);
      await new Promise((resume) => setTimeout(resume, GIVE_WAY_MS));
    }
  }

  // #takeTurn follows one stream until the link is lost, or the stream gives way.
  async #takeTurn(signal) {
    const turn = new AbortController();
    const over = AbortSignal.any([signal, turn.signal]);
    const fail = (error) => {
      if (!signal.aborted) this.#lost(error);
    };
    const params = [...this.#query, ["region_counts", true]];
    let catchingUp;
    this.#fresh.clear();
    try {
      for await (const answer of watch(params, over)) {
        if (over.aborted) return;
        this.#heardAt = Date.now();
        catchingUp ??= this.#catchUp(params, signal, turn).catch(fail);
        if (!answer) continue;
        if (!this.#live.has(answer.epoch) && this.connected) this.#askStatus(signal, turn).then(this.#changed, fail);
        this.#put(answer);
        this.#fresh.add(answer.epoch);
        this.#changed();
      }
      fail(new Error("the agent ended the stream"));
    } catch (error) {
      if (!over.aborted) fail(error);
    }
  }

  async #askStatus(signal, turn) {
    const giveWay = setTimeout(() => turn.abort(), GIVE_WAY_MS);
    this.#putStatus(await get("v1/status", [], signal).finally(() => clearTimeout(giveWay)));
    this.#heardAt = Date.now();
  }

  // #followStatus keeps the status, and so the alerts, current for as long as the agent refuses the query.
  async #followStatus(refusal) {
    while (this.failure === refusal) {
      const node = await get("v1/status", [], AbortSignal.timeout(SILENCE_MS)).catch(() => undefined);
      if (this.failure !== refusal) return;
      if (node) this.#putStatus(node);
      else this.reachable = false;
      this.#changed();
      await new Promise((resume) => setTimeout(resume, RETRY_MS));
    }
  }

  #putStatus(node) {
    if (this.node && this.node.epoch_seconds !== node.epoch_seconds) this.formerLength = this.node.epoch_seconds;
    Object.assign(this, { node, reachable: true });
  }

  // #catchUp fetches the epochs that may not be final yet, and so not in the history.
  async #catchUp(params, signal, turn) {
    const take = (a) => {
      // An agent that has restarted may have no figures for an epoch that had some.
      if (this.#fresh.has(a.epoch) || (!hasFigures(a) && this.#live.has(a.epoch))) return;
      this.#put(a);
      if (!turn.signal.aborted) this.#fresh.add(a.epoch);
    };
    const [latest] = await Promise.all([get("v1/answer", params, signal), this.#askStatus(signal, turn)]);
    take(latest);
    Object.assign(this, { connected: true, failure: undefined });
    this.#changed();
    if (!hasFigures(latest)) return;
    // If this fails, the history brings that epoch once it is final.
    const before = await get("v1/answer", [...params, ["epoch", latest.epoch - 1]], signal).catch(() => undefined);
    if (before && !signal.aborted) take(before);
    this.#changed();
  }

  #lost(failure) {
    this.#link.abort();
    this.#link = null;
    this.past.hurry();
    Object.assign(this, { connected: false, failure });
    if (failure.byAgent) this.#followStatus(failure);
    else this.reachable = false;
    // The same bad query would be refused again.
    if (failure.status !== 400) this.#retry = setTimeout(() => this.#connect(), RETRY_MS);
    this.#changed();
  }

  #put(answer) {
    answer.receivedAt = Date.now();
    // The numbers of epochs of another length mean other times.
    const held = this.#live.values().next().value;
    if (held && held.epoch_seconds !== answer.epoch_seconds) this.#clear();
    this.#live.set(answer.epoch, answer);
    const oldest = answer.epoch - HOUR / answer.epoch_seconds;
    for (const kept of [this.#live, this.#fresh]) for (const epoch of kept.keys()) if (epoch < oldest) kept.delete(epoch);
    this.past.forget(oldest);
  }
}

// age does not depend on whether the browser's clock agrees with the agent's.
export const age = (answer) => answer.age_seconds + (Date.now() - answer.receivedAt) / 1000;
