// The charts' past beyond an hour. It comes from the settled view, so it has the writes that missed their live answers.

import { Asked, get } from "./api.js";

const [MINUTE, HOUR, DAY] = [60, 3600, 86400];
export const LONGEST_RANGE = 35 * DAY;

// stepFor returns the seconds that one point stands for in a range, or nothing if each epoch has its own.
export function stepFor(range) {
  if (range <= HOUR) return undefined;
  if (range < 6 * HOUR) return MINUTE;
  return range <= 7 * DAY ? HOUR : 6 * HOUR;
}

export class Steps {
  #asked;

  constructor(changed) {
    this.#asked = new Asked(changed);
  }

  get loading() {
    return this.#asked.busy && !this.#asked.reply;
  }

  // why some steps could not be had
  get error() {
    return this.#asked.error?.message ?? this.#asked.reply?.truncated ?? this.#asked.reply?.reason;
  }

  // over returns a window for every step of a range, oldest first, or nothing if the range has no steps. Any of them
  // may still heal, so all are fetched again in each minute, unless the tab is hidden. Now is the newest close, if one is known.
  over(range, query, now) {
    const step = stepFor(range);
    const params = [...query, ["step", `${step}s`], ["window", `${range}s`]];
    const version = document.hidden || !now ? undefined : Math.floor(now / MINUTE);
    this.#asked.ask(step ? JSON.stringify(params) : null, version, (signal) => get("v1/history", params, signal));
    return step && withHoles(this.#asked.reply?.answers ?? [], step);
  }
}

// withHoles fills in the steps that have no figures, so that no line bridges them.
function withHoles(windows, step) {
  return windows.flatMap((a, i) => {
    const epochs = step / a.epoch_seconds;
    const absent = Math.round(((windows[i + 1] ?? a).epoch - a.epoch) / epochs) - 1;
    const hole = (_, n) => ({ epoch: Math.round(a.epoch + (n + 1) * epochs), epoch_seconds: a.epoch_seconds, window: { epochs }, status: "not converged" });
    // A step that has only dated writes counts no node.
    return [{ counted: 0, expected: 0, ...a }, ...Array.from({ length: absent }, hole)];
  });
}
