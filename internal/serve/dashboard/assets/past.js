// The epochs that the stream did not bring. Every agent holds their counts and plain metrics, but a labelled metric stays with a few
// peers, which a cut can put out of reach. So what the agent holds and each other metric are fetched apart, and none holds up another.

import { metric, missingRegions, split, unfetched } from "./answer.js";
import { History } from "./history.js";

// The newest part is fetched first, since labelled metrics come from peers, an epoch at a time.
const FIRST_EPOCHS = 30;
// An epoch is final, and so in the history, by the time that the answer so many later is there.
const FINAL_AFTER = 2;

export class Past {
  #held;
  #metrics; // by choice
  #present; // the newest answer with figures

  constructor(query, choices, changed) {
    const shared = query.filter(([key]) => key !== "metric");
    this.#held = new History([...query, ["held_only", true]], changed);
    this.#metrics = new Map(choices.map((choice) => [choice, new History([...shared, ["metric", split(choice).name]], changed)]));
  }

  get #all() {
    return [this.#held, ...this.#metrics.values()];
  }

  // whether the first counts are still to come
  get loading() {
    return this.#held.busy && this.#held.answers.size === 0;
  }

  // why the counts could not be had
  get error() {
    return this.#held.reason;
  }

  epochs() {
    return this.#held.answers.keys();
  }

  outOfReach(epoch) {
    return this.#held.outOfReach(epoch);
  }

  // answer puts an epoch's parts together. Its `unfetched` has the choices that are not here.
  answer(epoch) {
    const held = this.#held.answers.get(epoch);
    if (!held) return undefined;
    const whole = { ...held, unfetched: [] };
    for (const [choice, history] of this.#metrics) {
      const part = metric(held, choice) ? held : history.answers.get(epoch);
      if (!part) whole.unfetched.push(choice);
      if (part?.status === "partial") whole.status = part.status;
      if (part?.labelled_counted) whole.labelled_counted = Math.min(part.labelled_counted, whole.labelled_counted ?? Infinity);
      const { kind } = split(choice);
      whole[kind] = part?.[kind];
    }
    return whole;
  }

  // failures returns each metric that the agent could not get for some of these answers, with their number and the reason.
  failures(answers) {
    const failed = ([choice, history]) => ({
      name: split(choice).name,
      reason: history.reason,
      epochs: answers.filter((a) => unfetched(a, choice) && history.tried(a.epoch)).length,
    });
    return [...this.#metrics].map(failed).filter(({ epochs }) => epochs > 0);
  }

  // keepUp fetches what is lacking from one epoch to the newest. The present is the newest answer with figures, if there is one.
  keepUp({ oldest, newest, present, streamed }) {
    if (present && this.#present && reachesFurther(present, this.#present)) this.#hurryWhatPeersHave();
    this.#present = present ?? this.#present;
    const lacking = [];
    for (let epoch = oldest; epoch <= newest - FINAL_AFTER; epoch++) if (!streamed(epoch)) lacking.push(epoch);
    this.#held.keepUp(lacking, newest);

    const known = lacking.filter((epoch) => this.#held.answers.has(epoch));
    // The holders of an epoch that counts more regions than the present may be out of reach, and slow to give up on.
    const lastWider = known.findLast((epoch) => present && reachesFurther(this.#held.answers.get(epoch), present)) ?? 0;
    const stages = [Math.max(lastWider + 1, newest - FIRST_EPOCHS), lastWider + 1, newest - FIRST_EPOCHS].sort((a, b) => b - a);
    for (const [choice, history] of this.#metrics) {
      history.keepUp(known.filter((epoch) => !metric(this.#held.answers.get(epoch), choice)), newest, stages);
    }
  }

  hurry() {
    for (const history of this.#all) history.hurry();
  }

  // Epochs that had no answer are no reason to ask again for all that the agent holds.
  #hurryWhatPeersHave() {
    if (this.#held.anyOutOfReach) this.#held.hurry();
    for (const history of this.#metrics.values()) history.hurry();
  }

  forget(before) {
    for (const history of this.#all) history.forget(before);
  }
}

// reachesFurther reports whether an answer counts a region that another lacks, or a tenth more of the fleet.
function reachesFurther(a, other) {
  const lacked = missingRegions(a);
  return missingRegions(other).some((name) => !lacked.includes(name)) || a.counted - other.counted >= a.expected / 10;
}
