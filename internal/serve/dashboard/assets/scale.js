// The charts' ticks.

const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, ...[1, 2, 3, 6, 12, 24, 48, 120, 240].map((hours) => hours * 3600)];
// Values that differ by less than this share of their size would be one flat line above zero.
const FLAT = 0.02;

// valueTicks returns round values that enclose the given ones, and zero unless that would hide their shape.
export function valueTicks(values) {
  let [low, high] = [Infinity, -Infinity];
  for (const v of values) [low, high] = [Math.min(low, v), Math.max(high, v)];
  const size = Math.max(Math.abs(low), Math.abs(high));
  if (!(size > 1e-300 && size < Infinity)) return [0, 0.5, 1];
  const spread = high / size - low / size;
  if (spread >= FLAT || spread < 1e-12) [low, high] = [Math.min(low, 0), Math.max(high, 0)];

  const rough = high / 4 - low / 4; // which cannot overflow
  const exponent = Math.floor(Math.log10(rough));
  const times = (n) => Math.min(Math.max(Number(`${n}e${exponent}`), -Number.MAX_VALUE), Number.MAX_VALUE);
  const step = [1, 2, 5, 10].find((n) => times(n) >= rough) ?? 10;
  const [first, last] = [Math.floor(low / times(step)), Math.ceil(high / times(step))];
  return Array.from({ length: last - first + 1 }, (_, i) => times((first + i) * step));
}

// place returns where a value lies, from 0 at the first tick to 1 at the last.
export const place = (ticks, v) => (v / 2 - ticks[0] / 2) / (ticks.at(-1) / 2 - ticks[0] / 2);

// timeTicks returns at most so many round times, and at least one.
export function timeTicks(from, to, most) {
  const step = TIME_STEPS.find((s) => (to - from) / s <= most) ?? TIME_STEPS.at(-1);
  const ticks = [];
  const zone = new Date(to * 1000).getTimezoneOffset() * 60; // so that days begin at the reader's midnight
  for (let t = Math.ceil((from - zone) / step) * step + zone; t <= to; t += step) ticks.push(t);
  return ticks.length ? ticks : [to];
}
