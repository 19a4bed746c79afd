// The charts' past beyond an hour. It comes from the settled view, so it has the writes that missed their live answers.

import { closeTime, hasFigures, metric, startTime } from "./answer.js";
import { Asked, get } from "./api.js";

export const HOUR = 3600;
const [MINUTE, DAY] = [60, 86400];
const EARLY_EPOCHS = 2;
export const LONGEST_RANGE = 35 * DAY;

// stepFor returns the seconds that one point stands for in a range, or nothing if each epoch has its own.
export function stepFor(range) {
  if (range <= HOUR) return undefined;
  if (range < 6 * HOUR) return MINUTE;
  return range <= 7 * DAY ? HOUR : 6 * HOUR;
}

export class Steps {
  #asked;
  #open; // the step that is under way
  #dueAt; // when the steps last had to be fetched
  #subject;
  #best = new Map(); // the fullest reply for each step of the subject, by its first epoch

  constructor(changed) {
    this.#asked = new Asked(changed);
    this.#open = new Asked(changed);
  }

  get loading() {
    return this.#asked.busy && !this.#asked.reply;
  }

  // why some steps could not be had
  get error() {
    return this.#asked.error?.message ?? this.#asked.reply?.truncated ?? this.#asked.reply?.reason ?? this.#open.error?.message;
  }

  // over returns a window for every step of a range, oldest first, or nothing if the range has no steps. Any of them
  // may still heal, so all are fetched again in each minute, unless the tab is hidden. Now is the newest close, if one is known.
  over(range, query, now) {
    const step = stepFor(range);
    const params = [...query, ["step", `${step}s`], ["window", `${range}s`]];
    const newest = this.#asked.reply?.answers?.at(-1);
    // A step's last epochs come a little after its end. It is asked for in each epoch meanwhile, and at first not drawn, as it would dip.
    const short = newest && !newest.final && (newest.window.missing_epochs > 0 || newest.window.owed > 0);
    if (now && (Math.floor(now / MINUTE) !== Math.floor(this.#dueAt / MINUTE) || (short && now - closeTime(newest) < MINUTE))) this.#dueAt = now;
    const version = document.hidden || !now ? undefined : this.#dueAt;
    const early = short && this.#asked.reply.askedAt - closeTime(newest) < EARLY_EPOCHS * newest.epoch_seconds;
    this.#asked.ask(step ? JSON.stringify(params) : null, version, async (signal) => ({ ...(await get("v1/history", params, signal)), askedAt: now || Infinity }));
    const whole = this.#asked.reply?.answers?.slice(0, early ? -1 : undefined) ?? [];
    const open = this.#openStep(step, query, now, version);
    return step && withHoles(withBackfills(this.#fullest(params, [...open, ...whole], now ? now - range : 0)), step);
  }

  // #fullest returns the steps that end after a time, oldest first. A cut can put the history out of the agent's reach,
  // so a step that the page has is kept until a reply has as much of it.
  #fullest(params, replies, after) {
    const subject = JSON.stringify([params, replies[0]?.epoch_seconds ?? this.#best.values().next().value?.epoch_seconds]);
    if (subject !== this.#subject) this.#best.clear();
    this.#subject = subject;
    const answered = ({ window }) => window.epochs - (window.missing_epochs ?? 0);
    const isThinner = (a, held) => a.epoch < held.epoch || answered(a) < answered(held) || (a.epoch === held.epoch && a.window.unsettled && !held.window.unsettled);
    for (const [first, a] of this.#best) if (closeTime(a) <= after) this.#best.delete(first);
    for (const a of replies.filter(hasFigures)) {
      const held = this.#best.get(a.window.first_epoch);
      if (!held || !isThinner(a, held)) this.#best.set(a.window.first_epoch, a);
    }
    return [...this.#best.values()].sort((a, b) => a.epoch - b.epoch);
  }

  // openStep returns a window of the whole minutes that the step under way has had, if it has any figures.
  #openStep(step, query, now, version) {
    const fetchWindow = async (signal) => {
      // The minute that has only just ended may lack its last epoch.
      const [start, end] = [Math.floor(now / step) * step, (Math.ceil(now / MINUTE) - 1) * MINUTE];
      return end > start ? { ...(await get("v1/answer", [...query, ["end", end], ["window", `${end - start}s`]], signal)), seconds: end - start } : undefined;
    };
    this.#open.ask(step > MINUTE && now ? JSON.stringify([query, step]) : null, version, fetchWindow);
    const { reply } = this.#open;
    return reply && hasFigures(reply) ? [{ ...reply, unfinished: true }] : [];
  }
}

// FittedSteps is Steps, but turns to shorter ones where a fleet is so young that its whole history is a point or two.
export class FittedSteps {
  #levels;
  #shown;

  constructor(changed) {
    this.#levels = [new Steps(changed), new Steps(changed), new Steps(changed)];
    this.#shown = this.#levels[0];
  }

  get loading() {
    return this.#shown.loading;
  }

  get error() {
    return this.#shown.error;
  }

  over(range, query, now) {
    let points;
    for (const level of this.#levels) {
      const found = level.over(range, query, now);
      if (level === this.#levels[0] || found?.length) [points, this.#shown] = [found, level];
      const step = stepFor(range);
      const isYoung = now && step > MINUTE && !level.loading && !level.error && found.length > 0 && startTime(found[0]) >= now - 2 * step;
      range = isYoung ? 2 * step : 0;
    }
    return points;
  }
}

// Lead is the part of a step that lies before the last hour's live answers. The whole step would tell of their troubles again.
export class Lead {
  #asked;
  #held; // the last reply that had figures, which outlasts a cut

  constructor(changed) {
    this.#asked = new Asked(changed);
  }

  // before returns the steps up to the first whole minute of the live answers, the last of them cut off there.
  before(steps, lately, query) {
    const end = lately.length ? Math.ceil((lately[0].epoch * lately[0].epoch_seconds) / MINUTE) * MINUTE : Infinity;
    // A window ends with a whole epoch.
    const endsInTime = (a) => closeTime(a) < end + a.epoch_seconds;
    const cut = steps.find((a) => startTime(a) + a.epoch_seconds <= end && !endsInTime(a));
    const start = cut && Math.round(startTime(cut) / MINUTE) * MINUTE;
    const fetchPart = (signal) => get("v1/answer", [...query, ["end", end], ["window", `${end - start}s`]], signal);
    const subject = cut ? JSON.stringify([query, start]) : null;
    this.#asked.ask(subject, document.hidden ? undefined : end, fetchPart);
    const { reply, error } = this.#asked;
    if (reply && hasFigures(reply)) this.#held = { subject, reply };
    const held = this.#held?.subject === subject ? this.#held.reply : undefined;
    const part = held && { counted: 0, expected: 0, vanished: cut.vanished, ...held, seconds: Math.round((closeTime(held) - start) / MINUTE) * MINUTE };
    // The whole step stands in for a part that is refused, and one with no figures has none in any part.
    const lead = part ?? ((error || (cut && !hasFigures(cut))) && cut);
    return [...steps.filter(endsInTime), ...(lead ? [lead] : [])];
  }
}

// withBackfills spreads a counter over all of the step that is under way if the steps just before it have only dated writes
// of that counter. The agent does so for the steps of a history, but this one is asked for alone.
function withBackfills(steps) {
  const [open, before] = [steps.at(-1), steps.slice(0, -1)];
  if (!open?.unfinished) return steps;
  const dated = before.slice(before.findLastIndex(({ window }) => window.missing_epochs !== window.epochs) + 1);
  const fill = (c) => ({ ...c, filled_epochs: open.window.missing_epochs, groups: c.groups?.map(fill) });
  const counters = Object.entries(open.counters ?? {}).map(([name, c]) => [name, dated.some((a) => metric(a, `counters/${name}`)) ? fill(c) : c]);
  return [...before, { ...open, counters: Object.fromEntries(counters) }];
}

// withHoles fills in the steps that have no figures, so that no line bridges them. Each step gets its length in seconds.
function withHoles(windows, step) {
  return windows.flatMap((a, i) => {
    const epochs = step / a.epoch_seconds;
    const absent = i + 1 < windows.length ? Math.round((windows[i + 1].window.first_epoch - 1 - a.epoch) / epochs) : 0;
    const hole = (_, n) => ({
      epoch: Math.round(a.epoch + (n + 1) * epochs), epoch_seconds: a.epoch_seconds, seconds: step, status: "not converged",
      window: { first_epoch: Math.round(a.epoch + n * epochs) + 1, epochs },
    });
    // A step that has only dated writes counts no node.
    return [{ counted: 0, expected: 0, seconds: step, ...a }, ...Array.from({ length: absent }, hole)];
  });
}
