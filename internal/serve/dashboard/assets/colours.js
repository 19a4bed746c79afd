// A group has one colour in every chart and table, which no other group on show has.

// There is one for each line of the two charts.
const COLOURS = ["blue", "orange", "teal", "violet", "pink", "olive", "navy", "green", "brown", "sky", "gold", "slate"];

// The group that each colour was last given to. The colour that has been out of use for longest comes first.
const owners = new Map(COLOURS.map((colour) => [colour, undefined]));
let shown = new Map();

// giveColours takes the keys of all the groups that have lines. Each keeps the colour that it last had, if it can.
export function giveColours(keys) {
  shown = new Map([...owners].filter(([, key]) => keys.includes(key)).map(([colour, key]) => [key, colour]));
  const free = [...owners].filter(([, key]) => !shown.has(key)).map(([colour]) => colour);
  for (const key of keys) if (!shown.has(key)) shown.set(key, free.shift());
  for (const [key, colour] of shown) {
    owners.delete(colour);
    owners.set(colour, key);
  }
}

// colourOf returns the name of a colour in the style sheet, or undefined for a group that has no line.
export const colourOf = (key) => shown.get(key);
