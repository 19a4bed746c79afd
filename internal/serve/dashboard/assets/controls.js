// The pickers and fields, which show the view and change it.

import { KINDS, closeTime, split } from "./answer.js";
import { byId, control, element, fill } from "./dom.js";
import { clock } from "./format.js";
import { byLabels, change, goTo, view } from "./view.js";

const MORE = "more";
const ORDERS = ["slowest", "heaviest"];
const MOST_LABELS = 40;

export class Controls {
  #names;
  #offered = {}; // what each picker was last filled for
  #points = []; // those of the charts
  #typed = {}; // what each field was last set to

  // epoch returns the newest one's number.
  constructor(names, epoch) {
    this.#names = names;
    for (const id of ["match", "le", "window", "range"]) byId(id).onchange = ({ target }) => change({ [id]: target.value.trim() });
    for (const id of Object.keys(KINDS)) {
      byId(id).onfocus = byId(id).onpointerdown = () => names.ask(epoch());
      byId(id).onchange = ({ target }) => {
        if (target.value !== MORE) return change({ [id]: target.value });
        target.value = view[id];
        names.ask(epoch(), { whole: true });
      };
    }
    // A drag is one step for the browser's Back.
    byId("at").onchange = ({ target }) => {
      const options = { replace: Boolean(view.at) };
      if (target.value === target.max) change({ at: "" }, options);
      else goTo(this.#points[Math.round((target.value - target.min) / target.step)], options);
    };
    for (const order of ORDERS) byId(order).onclick = () => change({ order });
    byId("now").onclick = () => change({ at: "" });
  }

  show(range) {
    for (const id of Object.keys(KINDS)) this.#showPicker(id);
    for (const id of ["match", "le", "window", "range"]) {
      if (this.#typed[id] === view[id]) continue; // or an answer would undo what is being typed
      const field = byId(id);
      if (field.options && ![...field.options].some((o) => o.value === view[id])) field.add(new Option(view[id] + (id === "range" ? " s" : ""), view[id]));
      field.value = this.#typed[id] = view[id];
    }
    for (const order of ORDERS) byId(order).ariaPressed = String(view.order === order);
    this.#showLabels();
    if (!byId("at").matches(":active")) this.#points = range;
    showMoment(range);
  }

  #showPicker(id) {
    const state = `${this.#names.version} ${view[id]}`;
    if (this.#offered[id] === state) return;
    this.#offered[id] = state;
    const choices = [...new Set([...this.#names.choices(KINDS[id]), view[id]])];
    const groups = KINDS[id].map((kind) => {
      const group = element("optgroup", { label: kind });
      for (const choice of choices) if (split(choice).kind === kind) group.append(element("option", { value: choice }, split(choice).name));
      return group;
    });
    const none = view[id] ? [] : [new Option("None yet", "")];
    fill(byId(id), [...none, ...groups.filter((group) => group.children.length), new Option("List all of that time…", MORE)]);
    byId(id).value = view[id];
  }

  #showLabels() {
    const chosen = byLabels();
    const known = [...this.#names.labels(view.spread), ...this.#names.labels(view.counter)].sort().slice(0, MOST_LABELS);
    const labels = [...new Set([...known, ...chosen])].sort();
    const toggle = (label) => () => {
      const now = byLabels();
      change({ by: (now.includes(label) ? now.filter((other) => other !== label) : [...now, label]).join(" ") });
    };
    fill(byId("by"), labels.map((label) => control(label, label, toggle(label), { ariaPressed: String(chosen.includes(label)) })));
    byId("grouping").hidden = labels.length === 0;
  }
}

function showMoment(range) {
  const slider = byId("at");
  byId("now").classList.toggle("idle", !view.at);
  if (range.length === 0 || slider.matches(":active")) return;
  const [first, last] = [range[0], range.at(-1)];
  // The slider has a notch for each point. The newest epoch is the present, but the last step is not, so steps get one more.
  const [step, now] = first.window ? [first.window.epochs, range.length] : [1, range.length - 1];
  const notch = view.at ? range.findIndex((a) => a.epoch >= Number(view.at)) : -1;
  Object.assign(slider, { min: first.epoch, max: first.epoch + now * step, step, value: first.epoch + (notch < 0 ? now : notch) * step });
  slider.ariaValueText = view.at ? clock(closeTime({ ...last, epoch: Math.min(Number(view.at), last.epoch) })) : "now";
}
