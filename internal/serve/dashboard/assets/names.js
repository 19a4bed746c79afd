// The metrics and labels on offer. Listing them makes the agent fetch every series of the fleet once, so the page
// asks when it opens and when a picker is used, and by itself only after new readings, while a picker has nothing to offer.

import { KINDS, metric } from "./answer.js";
import { get } from "./api.js";
import { HOUR } from "./steps.js";

const MOST_EPOCHS_APART = 30;

export class Names {
  #changed;
  #askedAt; // the epoch
  #lastFed; // the newest epoch that is known to have had readings
  #listedFed; // what that was when the last list was asked for
  #busy = false;
  #seconds = HOUR; // how far back the view reaches
  #listedSeconds = HOUR; // the furthest back that has been asked for
  // Every name that was ever listed stays, so that a silent metric's past stays in reach.
  #catalog = Object.fromEntries(Object.values(KINDS).flat().map((kind) => [kind, Object.create(null)]));

  // how many lists have come
  version = 0;
  // when the last one did, in seconds
  listedAt;
  error;

  constructor(changed) {
    this.#changed = changed;
  }

  choices(kinds) {
    return kinds.flatMap((kind) => Object.keys(this.#catalog[kind]).sort().map((name) => `${kind}/${name}`));
  }

  // first returns the metric to open on. Those without labels come first: every node holds their whole hour, even in a cut.
  first(kinds) {
    const choices = this.choices(kinds);
    return choices.find((choice) => this.labels(choice).length === 0) ?? choices[0];
  }

  labels(choice) {
    return metric(this.#catalog, choice) ?? [];
  }

  get empty() {
    return Object.values(this.#catalog).every((names) => Object.keys(names).length === 0);
  }

  // keepUp asks if the page has no list yet, and again if it lacks a metric and learns of readings, even past ones. Only labelled
  // metrics cost traffic to list, so it waits an epoch for each of those: looking then costs about as much as showing one.
  // A view that reaches further back than before may have other metrics.
  keepUp(epoch, lastFed, lacking, seconds) {
    [this.#lastFed, this.#seconds] = [lastFed, Math.max(seconds, HOUR)];
    if (lacking && !this.#busy && this.#seconds > this.#listedSeconds) this.ask(epoch);
    const looking = lacking && lastFed !== undefined && lastFed !== this.#listedFed;
    const labelled = this.choices(Object.keys(this.#catalog)).filter((choice) => this.labels(choice).length > 0).length;
    const due = Math.abs(epoch - this.#askedAt) >= Math.min(labelled, MOST_EPOCHS_APART);
    if (this.#askedAt === undefined || (due && (looking || this.error))) this.ask(epoch);
  }

  // ask lists the newest epoch's metrics, at most once an epoch, or those of the whole time in view.
  async ask(epoch, { whole = this.#seconds > this.#listedSeconds } = {}) {
    if (!whole && (this.#busy || epoch === this.#askedAt)) return;
    [this.#busy, this.#askedAt] = [true, epoch];
    if (whole) this.#listedSeconds = Math.max(this.#listedSeconds, this.#seconds);
    const fed = this.#lastFed;
    try {
      const catalog = await get("v1/names", whole ? [["window", `${this.#seconds}s`]] : []);
      for (const [kind, known] of Object.entries(this.#catalog)) {
        for (const [name, labels] of Object.entries(catalog[kind] ?? {})) known[name] = [...new Set([...(known[name] ?? []), ...labels])];
      }
      this.#listedFed = fed;
      this.version++;
      this.listedAt = Date.now() / 1000;
      this.error = undefined;
    } catch (error) {
      this.error = error;
    }
    this.#busy = false;
    this.#changed();
  }
}
