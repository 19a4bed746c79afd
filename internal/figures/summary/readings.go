package summary

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// Readings is what one node has taken in one epoch. The zero value is empty.
type Readings struct {
	// Roster has the names that always find room. It may be nil.
	Roster *Roster
	// Unlimited gives every name room. It is for writes that have been admitted once, as those in a log.
	Unlimited bool

	tallies       map[Key]*tally
	kinds         [knownKinds]usage
	lost, lostAny bool
	// refused are the first MaxDropped names that found no room.
	refused     []Key
	moreRefused bool
	// doubted are the first maxDoubted names of refused writes that had no tally.
	doubted map[Key]bool
	// marks has the lowest marks of each metric's senders, in order.
	marks map[Key][]uint64
	// fleet is the Roster's Fleet, from when it was first needed.
	fleet *Names
	// mostLabels is what the Roster's Epoch allows, or zero for any number.
	mostLabels int
	// memory is that of all the tallies, and foldedTo what the last fold for its sake has left.
	memory, foldedTo int
	// loose is that of their streams' readings that are not packed.
	loose int
}

const maxDoubted = 1 << 12

// labelsPerSecond bounds the labels of a node's exact series of one kind, counted series by series, for each second of an epoch.
// Each is encoded and decoded several times after the close, and more would cost their series shard's other metrics the live answer.
const labelsPerSecond = 150_000

// usage is what one kind's metrics take of the node's limits.
type usage struct {
	newcomers int // names that are not on the Roster
	extra     int // see demand
	sieves    int
	foldAbove int // of extra, once folding has begun
}

// step is a write and the tally that takes it, which is nil if its name found no room.
type step struct {
	*write
	batch *Batch
	tally *tally
	fresh bool
}

// optional reports whether the rest of a write may be taken when this step's name finds no room.
func (s *step) optional() bool { return s.batch.BestEffort || s.effect != adds && s.effect != absorbs }

// Add takes all the batches, or returns an error and takes nothing. The error is a
// *RefusedError, or wraps ErrLabel. A refusal for want of room shows in the summary.
// Add does not change a batch, and keeps nothing of it but its labels.
func (r *Readings) Add(batches ...*Batch) error {
	if r.Roster != nil {
		r.mostLabels = int(r.Roster.Epoch.Seconds() * labelsPerSecond)
	}
	var room [8]step
	steps, prepared := room[:0], 0
	for _, b := range batches {
		prepared += len(b.prepared)
	}
	steps = slices.Grow(steps, prepared)
	for _, b := range batches {
		writes, err := b.writes()
		if err != nil {
			return err
		}
		for i := range writes {
			steps = append(steps, step{write: &writes[i], batch: b})
		}
	}
	if err := r.reserve(steps); err != nil {
		return err
	}
	for _, s := range steps {
		switch {
		case s.tally != nil:
			s.tally.mostLoose = r.mostLoose(s.Kind)
			r.count(s.tally, -1)
			r.kinds[s.Kind].extra += s.tally.take(s.write, s.batch)
			r.count(s.tally, 1)
			s.tally.noteAge(s.write, s.batch)
		case s.effect == doubts:
			r.doubt(s.Key)
		default:
			r.refuse(s.Key)
		}
		if s.effect != absorbs { // What is condensed is bounded, so one fold at the end will do.
			r.keepWithinBudget(s.Kind)
		}
	}
	for kind := range knownKinds {
		r.keepWithinBudget(kind)
	}
	for _, b := range batches {
		r.lost, r.lostAny = r.lost || b.Lost || b.LostAny, r.lostAny || b.LostAny
		r.noteSenders(b.Senders)
	}
	return nil
}

// reserve finds each step its tally and counts its amount, or leaves all as it was.
func (r *Readings) reserve(steps []step) error {
	for i := range steps {
		s := &steps[i]
		if i > 0 && steps[i-1].Key == s.Key {
			s.tally = steps[i-1].tally
		} else {
			s.tally = r.tallies[s.Key]
		}
		if s.tally == nil && (s.effect != doubts || r.expects(s.Key)) {
			s.tally, s.fresh = r.admit(s.Key), true
		}
		if s.tally == nil {
			if s.optional() {
				continue
			}
			r.release(steps[:i])
			r.refuse(s.Key)
			r.flagRefused(steps)
			return tooMany(s.Key)
		}
		if err := s.checkRoom(s.tally.amount); err != nil {
			r.release(steps[:i])
			return err
		}
		s.tally.amount += s.amount
	}
	return nil
}

func (r *Readings) release(steps []step) {
	for _, s := range steps {
		if s.tally == nil {
			continue
		}
		if s.tally.amount -= s.amount; s.fresh {
			delete(r.tallies, s.Key)
			if !s.tally.established {
				r.kinds[s.Kind].newcomers--
			}
		}
	}
}

// admit returns a new tally for the metric, or nil if there is no room.
func (r *Readings) admit(key Key) *tally {
	established := r.Roster.has(key)
	if u := &r.kinds[key.Kind]; !established {
		if u.newcomers >= key.Kind.NodeLimit() && !r.Unlimited && !r.fleetNames().Has(key) {
			return nil
		}
		u.newcomers++
	}
	if r.tallies == nil {
		r.tallies = map[Key]*tally{}
	}
	t := &tally{Key: Key{key.Kind, strings.Clone(key.Name)}, established: established, incomplete: r.doubted[key]}
	r.tallies[t.Key] = t
	return t
}

// expects reports whether a name is established, on this node or in the fleet.
func (r *Readings) expects(key Key) bool { return r.Roster.has(key) || r.fleetNames().Has(key) }

// doubt has a metric flagged if it comes to have a tally.
func (r *Readings) doubt(key Key) {
	if r.doubted == nil {
		r.doubted = map[Key]bool{}
	}
	if len(r.doubted) < maxDoubted {
		r.doubted[Key{key.Kind, strings.Clone(key.Name)}] = true
	}
}

func (r *Readings) fleetNames() Names {
	if r.fleet == nil {
		if r.fleet = new(Names); r.Roster != nil && r.Roster.Fleet != nil {
			*r.fleet = r.Roster.Fleet()
		}
	}
	return *r.fleet
}

// refuse notes that some of a metric's input was not taken.
func (r *Readings) refuse(key Key) {
	switch {
	case r.moreRefused || slices.Contains(r.refused, key):
	case len(r.refused) == MaxDropped:
		r.moreRefused = true
	default:
		r.refused = append(r.refused, Key{key.Kind, strings.Clone(key.Name)})
	}
}

// flagRefused notes every metric of a refused write. Names that are new take no room for that.
func (r *Readings) flagRefused(steps []step) {
	for _, s := range steps {
		t := r.tallies[s.Key]
		if t == nil && r.expects(s.Key) {
			t = r.admit(s.Key)
		}
		if t == nil {
			r.refuse(s.Key)
		} else {
			t.incomplete = true
		}
	}
}

// maxGaugeSeries is how many a node holds until the close. They cannot fold before it,
// since a later write replaces an earlier one.
const maxGaugeSeries = 1 << 16

// usualLabels is about the most that a series has. Fewer series than the budget for labels allows of those are not looked at before the close.
const usualLabels = 16

// maxFoldGap is the most series that come between two folds, so that a flood's tables stay small.
const maxFoldGap = 5000

// keepWithinBudget folds whenever a budget's worth of series has been added, so that
// the work for each is constant.
func (r *Readings) keepWithinBudget(kind Kind) {
	u := &r.kinds[kind]
	switch {
	case kind != Gauge && u.extra > max(cmp.Or(u.foldAbove, min(kind.nodeSeries().exact, cmp.Or(r.mostLabels/usualLabels, math.MaxInt))), 2*kind.nodeSeries().folded):
		r.fold(kind)
	case kind == Gauge:
		for u.extra > maxGaugeSeries {
			largest := slices.MaxFunc(r.sorted(kind), func(a, b *tally) int { return a.extra() - b.extra() })
			u.extra -= largest.extra()
			largest.giveUp()
		}
	}
	r.foldToMemory()
}

// foldAll brings the kinds that can fold before the close within their budgets.
func (r *Readings) foldAll() {
	for kind := Counter; kind < knownKinds; kind++ {
		if r.kinds[kind].extra > kind.nodeSeries().folded {
			r.fold(kind)
		}
	}
}

func (r *Readings) fold(kind Kind) {
	tallies := r.sorted(kind)
	demands := make([]demand, 0, len(tallies))
	for i, t := range tallies {
		if !t.neverFolds {
			demands = append(demands, demand{i, t.extra(), t.folds != nil, t.established, t.labels})
		}
	}
	u, b := &r.kinds[kind], kind.nodeSeries()
	b.labels = r.mostLabels
	for _, d := range allot(demands, b) {
		r.foldTally(tallies[d.metric], 1+d.extra)
	}
	u.foldAbove = u.extra + min(kind.nodeSeries().exact, maxFoldGap)
}

func (r *Readings) foldTally(t *tally, room int) {
	u := &r.kinds[t.Kind]
	u.extra -= t.extra()
	r.count(t, -1)
	t.fold(room, &u.sieves)
	r.count(t, 1)
	u.extra += t.extra()
}

// sorted returns the tallies of some kinds, in order of key.
func (r *Readings) sorted(kinds ...Kind) []*tally {
	tallies := make([]*tally, 0, len(r.tallies))
	for key, t := range r.tallies {
		if slices.Contains(kinds, key.Kind) {
			tallies = append(tallies, t)
		}
	}
	slices.SortFunc(tallies, func(a, b *tally) int { return a.compare(b.Key) })
	return tallies
}
