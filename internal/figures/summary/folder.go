package summary

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"weak"

	"github.com/cespare/xxhash/v2"
)

// folder gives one metric's series new labels, so that fewer of them are distinct.
type folder struct {
	labels []Labels // changed in place
	weight func(series int) uint128
	// ceilings has each series' readings, if they have quantiles, and all is their sum.
	ceilings []ceiling
	all      ceiling
	folds    []fold

	cost    int      // of the distinct labels
	columns []column // in order of name, once the census is taken
	*census
}

// census lists the values of all labels. A flood folds again and again, so its room is reused.
type census struct {
	places  map[uint64]int32 // in values, by the pair's hash, or by the next free number after it
	values  []value
	members []member // series by series, and label by label
	shapes  []shape  // of each series
	// shared counts the series of each shape that has a folded value. No other shape belongs to several.
	shared map[shape]int32
	// room is how many places the map was made for.
	room int
}

// shape stands for a set of labels while its values are being folded, so that its text is written only once.
// Should two sets have one hash, the cost is too low by one series and no figure is affected.
type shape struct {
	hash   uint64 // the sum of its pairs' hashes
	length int
}

// column is one label's values.
type column struct {
	name string
	// kept are the places of those that are not folded: the next to go first, once any is.
	kept []int32
	// floor is that of the label's fold, once any is.
	floor   uint128
	folding bool
	// ceilings has the kept values' readings, by place. lost bounds what any value had lost before, and tail what it has by now.
	ceilings   map[int32]ceiling
	lost, tail ceiling
}

// value is one value of one label.
type value struct {
	pair   string
	hash   uint64
	weight uint128 // with lost added once its label is folding: the most that it can truly weigh
	lost   uint128
	last   int32 // its last member, plus one
	folded bool
}

// member is a series that has a value, and the value's member before it, plus one.
type member struct{ series, value, earlier int32 }

// spareCensus is the last one that was released, until the collector takes it. A sync.Pool would keep one for each core, and each may have 10 MB.
var spareCensus atomic.Pointer[weak.Pointer[census]]

func newCensus() *census {
	if spare := spareCensus.Swap(nil); spare != nil {
		if c := spare.Value(); c != nil {
			return c
		}
	}
	return &census{places: map[uint64]int32{}, shared: map[shape]int32{}}
}

// release gives the room back, without the labels that it would keep alive.
func (c *census) release() {
	clear(c.values)
	spareCensus.Store(new(weak.Make(c)))
}

// maxRounds bounds the work on series that have dozens of labels with many values each.
const maxRounds = 32

// foldLabels changes the distinct labels of a metric's series until what is left costs at
// most room, and returns the metric's new folds. The caller adds up the series that have become alike.
func foldLabels(labels []Labels, weight func(series int) uint128, ceilings []ceiling, folds []fold, room int) []fold {
	f := folder{labels: labels, weight: weight, ceilings: ceilings, all: sumCeilings(fine, ceilings...), folds: slices.Clone(folds), census: newCensus()}
	defer f.release()
	f.takeCensus()
	for round := 0; f.cost > room && round < maxRounds; round++ {
		widest, next := f.widest()
		if widest == nil {
			break
		}
		// Another label takes its turn once it has more values, or these have halved.
		f.foldValues(widest, min(next, len(widest.kept)/2), room)
	}
	f.writeLabels()
	f.writeFolds()
	if f.cost > room {
		f.collapse(room)
	}
	return f.folds
}

func (f *folder) takeCensus() {
	clear(f.places)
	clear(f.shared)
	// Growing by append would leave four times their size in garbage. Most series that fold have a value of their own.
	members := 0
	for _, l := range f.labels {
		members += l.count()
	}
	f.values, f.shapes = slices.Grow(f.values[:0], len(f.labels)*9/8), slices.Grow(f.shapes[:0], len(f.labels))
	f.members = slices.Grow(f.members[:0], members)
	if f.room < len(f.labels) {
		f.room, f.places = len(f.labels)*9/8, make(map[uint64]int32, len(f.labels)*9/8)
	}
	for i, l := range f.labels {
		s, folded := shape{length: len(l.text)}, false
		for pair := range l.pairs() {
			at := f.place(pair)
			v := &f.values[at]
			f.members = append(f.members, member{int32(i), at, v.last})
			v.weight, v.last = v.weight.plus(f.weight(i)), int32(len(f.members))
			s.hash, folded = s.hash+v.hash, folded || v.folded
		}
		f.shapes, f.cost = append(f.shapes, s), f.cost+l.cost()
		if folded {
			f.shared[s] = 1
		}
	}
	columns := map[string]int{}
	for at := range f.values {
		if f.values[at].folded {
			continue
		}
		name, _, _ := cutLabel(f.values[at].pair)
		i, known := columns[name]
		if !known {
			i = len(f.columns)
			columns[name], f.columns = i, append(f.columns, column{name: name})
		}
		f.columns[i].kept = append(f.columns[i].kept, int32(at))
	}
	slices.SortFunc(f.columns, func(a, b column) int { return strings.Compare(a.name, b.name) })
}

// place returns where a pair is among the values, to which it adds a new one.
func (c *census) place(pair string) int32 {
	at, hash, known := c.find(pair)
	if !known {
		_, text, _ := cutLabel(pair)
		at = int32(len(c.values))
		c.places[hash] = at
		c.values = append(c.values, value{pair: pair, hash: hash, folded: text == foldedValue})
	}
	return at
}

func (c *census) find(pair string) (at int32, hash uint64, known bool) {
	for hash = xxhash.Sum64String(pair); ; hash++ {
		at, known = c.places[hash]
		if !known || c.values[at].pair == pair {
			return at, hash, known
		}
	}
}

// widest returns the label that keeps the most values, or nil if none keeps any, and the next label's number.
func (f *folder) widest() (widest *column, next int) {
	most := 0
	for i := range f.columns {
		n := len(f.columns[i].kept)
		if n > most {
			widest, most, next = &f.columns[i], n, most
		} else {
			next = max(next, n)
		}
	}
	return widest, next
}

// foldValues folds a label's values in turn, until the series fit or only keep values are left.
func (f *folder) foldValues(c *column, keep, room int) {
	if !c.folding {
		f.startFolding(c)
	}
	marker := pairOf(c.name, foldedValue)
	markerHash := xxhash.Sum64String(marker)
	for ; len(c.kept) > keep && f.cost > room; c.kept = c.kept[1:] {
		v := &f.values[c.kept[0]]
		v.folded = true
		if v.weight.compare(c.floor) > 0 {
			c.floor = v.weight
		}
		if f.ceilings != nil {
			c.loseTail(c.kept[0], v.lost.lo)
		}
		for i := v.last; i > 0; i = f.members[i-1].earlier {
			s := &f.shapes[f.members[i-1].series]
			f.leave(*s)
			s.hash, s.length = s.hash-v.hash+markerHash, s.length-len(v.pair)+len(marker)
			f.join(*s)
		}
	}
}

// startFolding sorts a label's values by the most that they can weigh.
// Equal ones are in the order of their series, which is the same on every node of a merge.
func (f *folder) startFolding(c *column) {
	var old fold
	at, found := findFold(f.folds, c.name)
	if found {
		old = f.folds[at]
	}
	c.floor, c.folding = old.floor, true
	for _, at := range c.kept {
		f.values[at].lost = old.floor
	}
	for _, each := range old.credits {
		at, _, known := f.find(each.pair)
		if known {
			f.values[at].lost = old.floor.minus(each.amount)
		}
	}
	for _, at := range c.kept {
		v := &f.values[at]
		v.weight = v.weight.plus(v.lost)
	}
	slices.SortFunc(c.kept, func(i, j int32) int {
		a, b := &f.values[i], &f.values[j]
		if a.weight != b.weight {
			return a.weight.compare(b.weight)
		}
		return int(a.last - b.last)
	})
	if f.ceilings != nil {
		c.lost, c.tail = old.ceiling(), old.ceiling()
		f.spareTheTail(c)
	}
}

// leave accounts for a series that gives up a shape.
func (f *folder) leave(s shape) {
	if f.shared[s] > 1 {
		f.shared[s]--
		return
	}
	delete(f.shared, s)
	f.cost -= costOf(s.length)
}

// join accounts for a series that takes a shape with a folded value.
func (f *folder) join(s shape) {
	before := len(f.shared)
	f.shared[s]++
	if len(f.shared) > before {
		f.cost += costOf(s.length)
	}
}

// writeLabels gives each series the labels that folding has left it. Equal ones share their text.
func (f *folder) writeLabels() {
	written := make(map[shape]Labels, len(f.shared))
	var text []byte
	members := f.members
	for i, s := range f.shapes {
		text = text[:0]
		for ; len(members) > 0 && members[0].series == int32(i); members = members[1:] {
			v := &f.values[members[0].value]
			if v.folded {
				name, _, _ := cutLabel(v.pair)
				text = appendLabel(text, name, foldedValue)
			} else {
				text = append(text, v.pair...)
			}
		}
		if f.labels[i].text == string(text) {
			continue
		}
		if written[s].text != string(text) {
			written[s] = Labels{string(text)}
		}
		f.labels[i] = written[s]
	}
}

// writeFolds states what the values of each label that was folded may have lost.
func (f *folder) writeFolds() {
	for _, c := range f.columns {
		if !c.folding {
			continue
		}
		now := fold{label: strings.Clone(c.name), floor: c.floor, tail: c.stairs()}
		for _, at := range c.kept {
			v := &f.values[at]
			if v.lost != c.floor {
				now.credits = append(slices.Grow(now.credits, len(c.kept)-len(now.credits)), credit{v.pair, c.floor.minus(v.lost)})
			}
		}
		slices.SortFunc(now.credits, func(a, b credit) int { return strings.Compare(a.pair, b.pair) })
		at, found := findFold(f.folds, c.name)
		if found {
			f.folds[at] = now
		} else {
			f.folds = slices.Insert(f.folds, at, now)
		}
	}
}

// collapse takes all labels from the lightest series. It is for when folding values is not
// enough, as when a client invents the labels' names. Any group may have lost all of these.
func (f *folder) collapse(room int) {
	weights := make(map[Labels]uint128, len(f.labels))
	for i, l := range f.labels {
		weights[l] = weights[l].plus(f.weight(i))
	}
	kept, pairs := map[Labels]bool{}, map[string]bool{}
	for _, l := range slices.SortedFunc(maps.Keys(weights), func(a, b Labels) int {
		return cmp.Or(weights[b].compare(weights[a]), strings.Compare(a.text, b.text))
	}) {
		if room -= l.cost(); room < collapsed.cost() {
			break
		}
		kept[l] = true
		for pair := range l.pairs() {
			pairs[pair] = true
		}
	}
	for i, l := range f.labels {
		if !kept[l] {
			f.labels[i] = collapsed
		}
	}
	f.folds = slices.DeleteFunc(f.folds, func(each fold) bool { return !pairs[pairOf(each.label, foldedValue)] })
	for i := range f.folds {
		f.folds[i].credits = slices.DeleteFunc(slices.Clone(f.folds[i].credits), func(c credit) bool { return !pairs[c.pair] })
	}
}
