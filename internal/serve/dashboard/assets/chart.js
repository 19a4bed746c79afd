// A time chart of answers, shaded where they lacked a region, were partial or absent, or lack the chart's metric or part of it.
// uPlot is given every value as a share of the axis, so that no magnitude is beyond it.

import { closeTime, startTime, words } from "./answer.js";
import { clock, legible, number, tickLabels, timeLabels } from "./format.js";
import { toneOf } from "./incidents.js";
import { place, timeTicks, valueTicks } from "./scale.js";

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const SHADES = { lost: "lost-wash", partial: "warn-wash", absent: "bad-wash", unfetched: "grey-wash" };
const FONT = "12px Inter, system-ui, sans-serif";
const [DIGIT_PX, TIME_LABEL_PX] = [7.5, 76];

export class Chart {
  #holder;
  #options;
  #plot;
  #lines = [];
  #answers = [];
  #figures = []; // by line, and then by answer
  #ticks;
  #labels;
  #marked;
  #choice;

  // format words a value, ticks fixes the axis, and choose is called with the answer that is clicked.
  constructor(holder, options) {
    [this.#holder, this.#options] = [holder, { format: number, ...options }];
    new ResizeObserver(() => this.#plot?.setSize({ width: holder.clientWidth, height: options.height })).observe(holder);
  }

  // show takes one answer for every epoch or step, oldest first, and lines of {label, colour, dash, figure(answer)}.
  // The span from marked.first to marked.last, in epochs, is outlined. The choice is the metric that the lines are of, if they are of one.
  show(answers, lines, marked, choice = "") {
    const look = (all) => JSON.stringify(all);
    const same = this.#plot && look(lines) === look(this.#lines);
    [this.#answers, this.#lines, this.#marked, this.#choice] = [answers, lines, marked, choice];
    this.#figures = lines.map((line) => answers.map(line.figure));
    const { ticks, format } = this.#options;
    const ends = this.#figures.flat().flatMap((f) => (f?.value == null ? [f?.low, f?.high] : [f.value]));
    this.#ticks = ticks ?? valueTicks(ends.filter(Number.isFinite));
    this.#labels = ticks ? ticks.map((v) => format(v)) : tickLabels(this.#ticks);
    const data = [answers.map(middle), ...this.#figures.map((line) => line.map((f) => (f?.value == null ? null : place(this.#ticks, f.value))))];
    if (!same) return this.#build(data);
    this.#plot.setData(data);
    // uPlot's own scale never changes, so it must be told that the ticks may have.
    this.#plot.redraw(false, true);
  }

  #build(data) {
    const { height, format, choose } = this.#options;
    const axis = { stroke: () => colour("soft"), font: FONT, space: 1, grid: { stroke: () => colour("line"), width: 1 }, ticks: { show: false } };
    // The legend shows the values under the cursor, or else those of the marked or the newest epoch.
    const resting = () => (this.#marked ? this.#answers.findIndex((a) => a.epoch === this.#marked.last) : this.#answers.length - 1);
    this.#plot?.destroy();
    const options = {
      width: this.#holder.clientWidth,
      height,
      padding: [10, 26, 0, 0],
      // By default uPlot takes a click during which the mouse moved for a drag, and swallows it.
      cursor: { y: false, drag: { x: false, click: () => {} }, sync: { key: "time" } },
      scales: { x: { time: false, range: () => span(this.#answers) }, y: { range: () => [0, 1.04] } },
      axes: [
        {
          ...axis,
          size: 26,
          splits: (plot, _, from, to) => timeTicks(from, to, plot.bbox.width / devicePixelRatio / TIME_LABEL_PX),
          values: (_, ticks) => timeLabels(ticks),
        },
        {
          ...axis,
          size: () => 14 + DIGIT_PX * Math.max(...this.#labels.map((label) => label.length)),
          splits: () => this.#ticks.map((v) => place(this.#ticks, v)),
          values: () => this.#labels,
        },
      ],
      series: [
        { label: "time", value: (_, __, ___, i) => timeWords(this.#answers[i ?? resting()]) },
        ...this.#lines.map((line, l) => ({
          label: legible(line.label),
          stroke: () => colour(line.colour),
          width: 2,
          dash: line.dash,
          // A point with no neighbour would otherwise be invisible.
          points: { show: false, size: 4, fill: () => colour(line.colour), filter: (plot, s) => lonely(plot.data[s]) },
          value: (_, __, ___, i) => words(this.#figures[l][i ?? resting()], format),
        })),
      ],
      hooks: { drawClear: [(plot) => this.#paint(plot)] },
    };
    const plot = (this.#plot = new uPlot(options, data, this.#holder));
    plot.over.onclick = (event) => {
      const time = plot.posToVal(event.offsetX, "x");
      if (this.#answers.length) choose(this.#answers.find((a) => time <= extent(a)[1]) ?? this.#answers.at(-1));
    };
  }

  // paint draws what lies behind the lines: shades, brackets that have no value, and the marked span.
  #paint(plot) {
    const { ctx, bbox } = plot;
    const x = (t) => Math.round(Math.min(Math.max(plot.valToPos(t, "x", true), bbox.left), bbox.left + bbox.width));
    const y = (v, unbounded) => (v == null ? unbounded : plot.valToPos(place(this.#ticks, v), "y", true));
    const column = (a, top = bbox.top, bottom = bbox.top + bbox.height) => {
      const [from, to] = extent(a).map(x);
      ctx.fillRect(from, top, Math.max(to - from, 1), Math.max(bottom - top, 2));
    };
    ctx.save();
    for (const [tone, name] of Object.entries(SHADES)) {
      ctx.fillStyle = colour(name);
      for (const a of this.#answers) if (toneOf(a, this.#choice) === tone) column(a);
    }
    ctx.globalAlpha = 0.3;
    this.#figures.forEach((figures, l) => {
      if (!plot.series[l + 1].show) return;
      ctx.fillStyle = colour(this.#lines[l].colour);
      figures.forEach((f, i) => f && f.value == null && column(this.#answers[i], y(f.high), y(f.low)));
    });
    const marked = this.#answers.filter((a) => a.epoch >= this.#marked?.first && a.epoch <= this.#marked?.last);
    if (marked.length) {
      const [from, to] = [x(startTime(marked[0])), x(closeTime(marked.at(-1)))];
      Object.assign(ctx, { globalAlpha: 0.6, strokeStyle: colour("text"), lineWidth: devicePixelRatio });
      ctx.setLineDash([4, 4]);
      ctx.strokeRect(from, bbox.top, to - from, bbox.height);
    }
    ctx.restore();
  }
}

// A step is drawn over the time that it covers, and a single epoch around its close.
const middle = (a) => (startTime(a) + closeTime(a)) / 2;
const extent = (a) => (a.window ? [startTime(a), closeTime(a)] : [closeTime(a) - a.epoch_seconds / 2, closeTime(a) + a.epoch_seconds / 2]);
const timeWords = (a) => (a?.window ? `${clock(startTime(a))} to ${clock(closeTime(a))}` : clock(a && closeTime(a)));

function span(answers) {
  const to = answers.length ? closeTime(answers.at(-1)) : Date.now() / 1000;
  const from = answers.length ? startTime(answers[0]) : to;
  return [from < to ? from : to - 30, to];
}

function lonely(values) {
  return values.flatMap((v, i) => (v != null && values[i - 1] == null && values[i + 1] == null ? [i] : []));
}
