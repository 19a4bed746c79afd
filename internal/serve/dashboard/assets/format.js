// Numbers and times, in words.

const PREFIXES = ["", "k", "M", "G", "T", "P", "E"];
const MAX_DIGITS = 15;

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const bound = new Intl.NumberFormat("en", { style: "percent", maximumSignificantDigits: 2, roundingMode: "ceil" });
const time = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const day = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });

export const NONE = "–";

// rounded gives so many significant digits, with an SI prefix from a million up and an exponent at the extremes.
export function rounded(v, digits) {
  const [mantissa, exponent] = v.toExponential(digits - 1).split("e").map(Number);
  if (v !== 0 && (exponent >= 3 * PREFIXES.length || exponent < -5)) return `${mantissa}e${exponent}`;
  const prefix = exponent >= 6 ? Math.floor(exponent / 3) : 0;
  const scaled = Number(`${mantissa}e${exponent - 3 * prefix}`) + 0;
  return scaled.toLocaleString("en", { maximumSignificantDigits: digits }) + PREFIXES[prefix];
}

// number gives four digits, or more where a fraction would pass for a whole number.
export function number(v) {
  if (v == null) return NONE;
  const size = Math.abs(v);
  if (size >= 1e3 && size < 1e6) return whole.format(v);
  const passesForWhole = (digits) => Number.isInteger(Number(v.toPrecision(digits))) && !Number.isInteger(Number(v.toPrecision(9)));
  let digits = 4;
  while (size < 1e3 && passesForWhole(digits)) digits++;
  return rounded(v, digits);
}

// parseNumber reads a number as this page writes one, such as 1,000.5, or returns undefined.
// A comma or a space may only set thousands apart, so 0,5 is not taken for 5, or for 0.
export function parseNumber(text) {
  const plain = text.trim().replace("−", "-").replace(/^[+-]?[1-9]\d{0,2}([,_'\s]\d{3})+(?=\.|$)/, (digits) => digits.replace(/[,_'\s]/g, ""));
  return /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i.test(plain) && Number.isFinite(Number(plain)) ? Number(plain) : undefined;
}

// tickLabels gives evenly spaced values the fewest digits that keep each true.
export function tickLabels(ticks) {
  const slack = Math.abs(ticks[1] - ticks[0]) / 100;
  let digits = 1;
  while (digits < MAX_DIGITS && ticks.some((v) => Math.abs(v.toPrecision(digits) - v) > slack)) digits++;
  return ticks.map((v) => rounded(v, digits));
}

// between words a bracket. A null end is unbounded.
export function between(low, high, format) {
  const [from, to] = [format(low), format(high, "ceil")];
  if (low == null) return high == null ? "unknown" : `≤ ${to}`;
  if (high == null) return `≥ ${from}`;
  return from === to ? from : `${from} to ${to}`;
}

// count gives every digit for as long as a JavaScript number holds them.
export const count = (n) => (Number.isSafeInteger(n) ? whole.format(n) : number(n));
export const several = (n, plural) => `${count(n)} ${n === 1 ? plural.slice(0, -1) : plural}`;

// A share rounds down and an error bound up, so that neither flatters. Near 0 and 1 it shows two digits of the difference.
export function percent(ratio, roundingMode = "floor") {
  if (ratio == null) return NONE;
  const gap = Math.min(ratio, 1 - ratio);
  const maximumFractionDigits = gap > 0 ? Math.min(Math.max(1, -1 - Math.floor(Math.log10(gap))), 8) : 0;
  return ratio.toLocaleString("en", { style: "percent", maximumFractionDigits, roundingMode });
}
export const errorBound = (ratio) => bound.format(ratio);

export const clock = (seconds) => (seconds == null ? NONE : dated(new Date(seconds * 1000)));

const shortDay = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });
// timeLabels words an axis's ticks: each day's first by its date, if they are hours apart.
export function timeLabels(ticks) {
  const [step, dayOf] = [ticks[1] - ticks[0], (seconds) => shortDay.format(seconds * 1000)];
  return ticks.map((t) => (step >= 3600 && dayOf(t) !== dayOf(t - step) ? dayOf(t) : time.format(t * 1000)));
}

// legible spells out the invisible characters that set the direction of text, since one in a name would reverse all that follows.
// A filter reads the spelling as the character.
export const legible = (text) => text.replace(/\p{Bidi_Control}/gu, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
export const dated = (date) => (day.format(date) === day.format() ? "" : `${day.format(date)}, `) + time.format(date);

// list names a few, and counts the rest.
export function list(names, most = 8) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${names.length - most} more` : "");
}
