// Package state is what a sender knows of its alerts: how an evaluation changes that, how two senders' knowledge
// is merged, and how it is packed into the note of a lot. It has no clock, and all its times are epochs.
package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"peerstat/internal/figures/total"
)

// Key tells alerts apart.
type Key struct {
	Rule   uint32
	Labels uint64
}

// Alert is one series of one rule, from when the rule first held for it.
type Alert struct {
	Rule uint32
	// Lot is that of the senders who answer for it. Others inherit it when the rules are edited.
	Lot         uint64
	Labels      map[string]string
	Annotations map[string]string `json:",omitempty"`
	// The rule has held from Active to Seen. Fired and Resolved are 0 until then.
	Active, Seen    int64
	Fired, Resolved int64 `json:",omitzero"`
	// Lapsed is the first epoch after Seen in which the rule was evaluated, or 0.
	Lapsed int64 `json:",omitzero"`
	// Since takes the place of Active while several rules share a pending alert. It has an epoch for the "for" of each that holds.
	Since map[int64]int64 `json:",omitempty"`
	// Nodes and Missing are the Side's at Seen. While the rule has held, Nodes was at most MostNodes, and Cut at least LeastCut.
	Nodes, Missing, MostNodes, LeastCut int
	// Sight is the Side's at Seen, if any node was missing.
	Sight uint32 `json:",omitzero"`
	// Patchy is set if the figures have been so whenever the rule has held.
	Patchy bool `json:",omitzero"`
	// Writers is the most that it had at Seen, but rises only slowly, since some metrics come from other nodes in every epoch.
	Writers int `json:",omitzero"`
	// Silenced is set if some of them were silent when the rule was last evaluated, and it did not hold.
	Silenced bool `json:",omitzero"`
	// Group is the most writers that its own group of series had at Seen, and Groups the most that all groups have had together.
	// Lacking is how many of the first fell silent, and did not move to another group, as in a deploy. It does not rise, since those that follow may only be restarting.
	// Group falls to 0 once fewer are silent, since its writers then come and go, as those of a rare route do.
	Group, Groups, Lacking int `json:",omitzero"`
	// Receivers must be told what was so at Due. Told has the last epoch of which each was.
	Due  int64            `json:",omitzero"`
	Told map[uint32]int64 `json:",omitempty"`
	// Quiet is set while the alert is left to other senders, and so is not resolved. Nor is it repeated, unless it is Renewed:
	// those senders are out of sight and too few to have ended it, and Alertmanager would take silence for its end.
	Quiet, Renewed bool `json:"-"`
	// Heard is the epoch of the note from which this sender has the alert, if it has it from one.
	Heard int64 `json:"-"`
}

// Key returns what the alert is known by.
func (a *Alert) Key() Key { return Key{a.Rule, model.LabelsToSignature(a.Labels)} }

// Firing reports whether the alert has fired, and is not resolved.
func (a *Alert) Firing() bool { return a != nil && a.Fired != 0 && a.Resolved == 0 }

// NoLaterThan returns a firing alert with none of its epochs after one. It may have been raised by a clock that has been set back since.
func (a Alert) NoLaterThan(epoch int64) *Alert {
	for _, at := range []*int64{&a.Active, &a.Seen, &a.Fired, &a.Lapsed, &a.Due, &a.Heard} {
		*at = min(*at, epoch)
	}
	a.Told = maps.Clone(a.Told)
	for receiver, at := range a.Told {
		a.Told[receiver] = min(at, epoch)
	}
	return &a
}

// Tell notes that a receiver has been told of an epoch, and reports whether that is news.
func (a *Alert) Tell(receiver uint32, epoch int64) bool {
	if epoch <= a.Told[receiver] {
		return false
	}
	if a.Told == nil {
		a.Told = map[uint32]int64{}
	}
	a.Told[receiver] = epoch
	return true
}

// State is the alerts as they stood after an epoch.
type State struct {
	Epoch int64
	// Open alerts are pending or firing. Ended has the last resolved one of each key, for a while.
	Open, Ended map[Key]*Alert
	// Errors say what the sender could not evaluate or deliver.
	Errors []string
	// Omitted is how many firing alerts found no room in the note that this was read from, and Truncated whether any alert did not.
	Omitted   int
	Truncated bool
}

// New returns the state of a sender that knows nothing.
func New() *State { return &State{Open: map[Key]*Alert{}, Ended: map[Key]*Alert{}} }

// All returns the open and the ended alerts.
func (s *State) All() []*Alert {
	return slices.AppendSeq(slices.Collect(maps.Values(s.Open)), maps.Values(s.Ended))
}

// Side is whom an answer covers.
type Side struct {
	Lot             uint64
	Nodes, Expected int
	// Missing is how many of the expected nodes are not counted. Cut are those of them in regions of which none is.
	Missing, Cut int
	// Lost returns the most nodes that any answer lacks from the epoch lacking on, and that one may have had since the epoch counted.
	Lost func(counted, lacking int64) int
	// Sight returns a hash of whom this node's answer of an epoch counts, or 0 if it has none.
	Sight func(epoch int64) uint32
	// Memory is for how many epochs its senders remember that an alert has ended.
	// DoubtFor is for how many an alert goes on firing while what raised it may be out of sight.
	Memory, DoubtFor int64
}

// Outcome is the result of one rule in the state's epoch. Its spans are in epochs.
type Outcome struct {
	// Holds has the labels and annotations of each series for which the rule holds.
	Holds              []*Alert
	For, KeepFiringFor int64
	// Every is the rule's interval, and Reach how far back it looks.
	Every, Reach int64
	// With any of these the rule may hold for more series. Short says that its figures may lack readings, Blind that they are
	// withheld or out of reach now, and Failed that it has no result.
	Short, Blind, Failed bool
	// Patchy says that some of the counted nodes have lost input. In some fleets that is always so.
	Patchy bool
	// Writers, unless it is nil, counts those of an alert with some labels. If the rule groups by its writers' labels,
	// OwnGroup counts those of the alert's group, and AllGroups adds up those of each.
	Writers, OwnGroup, AllGroups func(labels map[string]string) Writers
}

// Writers adds up the nodes that reported each of so many metrics, apart from counters: in the newest epoch that a rule
// has read, and in the one that had the most.
type Writers struct{ Metrics, Newest, Most int }

func (w *Writers) add(count func(map[string]string) Writers, a *Alert) {
	if count != nil {
		more := count(a.Labels)
		*w = Writers{w.Metrics + more.Metrics, w.Newest + more.Newest, w.Most + more.Most}
	}
}

func writersOf(a *Alert, outcomes []Outcome) (all, group, groups Writers) {
	for _, o := range outcomes {
		all.add(o.Writers, a)
		group.add(o.OwnGroup, a)
		groups.add(o.AllGroups, a)
	}
	return all, group, groups
}

// scaled returns how many writers there should be of those that an alert had, if the nodes that have come or gone are like the rest.
func (a *Alert) scaled(had, nodes int) int { return had + (nodes-a.Nodes)*had/max(a.Nodes, 1) }

// silentOf returns how many are silent of the writers that an alert had, now that so many nodes are counted. Under a hundredth count as none.
func (a *Alert) silentOf(had int, w Writers, nodes int) int {
	want := had
	if joined := nodes - a.Nodes; joined < 0 && !a.Silenced { // Nodes that have gone count as lost, unless they were retired.
		want += joined * max(w.Metrics, 1)
	} else if a.Silenced || a.Lapsed == 0 { // Nodes that come or go neither stand in for the silent nor explain them.
		want = a.scaled(had, nodes)
	}
	if 100*(want-w.Newest) < min(had, a.Nodes) {
		return 0
	}
	return want - w.Newest
}

// countWriters takes those of an evaluation in which the rule did not hold.
func (a *Alert) countWriters(outcomes []Outcome, nodes int) {
	all, group, groups := writersOf(a, outcomes)
	if a.Lacking == 0 {
		a.Lacking = min(a.silentOf(a.Group, group, nodes), max(a.Groups+min(nodes-a.Nodes, 0)-groups.Newest, 0))
	} else if most := max(nodes, a.Nodes); min(a.silentOf(a.Group, group, most), a.scaled(a.Groups, most)-groups.Newest) < a.Lacking { // A node that goes brings no writer back.
		a.Group, a.Lacking = 0, 0
	}
	a.Silenced = a.Lacking > 0 || a.silentOf(a.Writers, all, nodes) > 0
}

// Apply takes the outcomes of all the rules that have one id. Their alerts go on while any of them would keep them.
func (s *State) Apply(rule uint32, side Side, outcomes ...Outcome) {
	var all Outcome
	holding := map[Key]map[int64]int64{}
	for _, o := range outcomes {
		all.For, all.KeepFiringFor, all.Reach = max(all.For, o.For), max(all.KeepFiringFor, o.KeepFiringFor), max(all.Reach, o.Reach)
		all.Short, all.Blind, all.Failed = all.Short || o.Short, all.Blind || o.Blind, all.Failed || o.Failed
		all.Patchy = all.Patchy || o.Patchy
		for _, found := range o.Holds {
			found.Rule, found.Active, found.LeastCut, found.Patchy = rule, s.Epoch, side.Cut, true
			key := found.Key()
			a := cmp.Or(s.Open[key], found)
			if s.Open[key] = a; holding[key] == nil {
				holding[key] = map[int64]int64{}
			}
			a.Annotations, holding[key][o.For] = found.Annotations, s.hold(a, o, side)
		}
	}
	for key, a := range s.Open {
		if holding[key] != nil {
			w, group, groups := writersOf(a, outcomes)
			a.Writers, a.Silenced = min(w.Most, cmp.Or(a.Writers, w.Most)+1+w.Most/100), false
			a.Group, a.Groups, a.Lacking = group.Most, max(a.Groups, groups.Newest), 0
		}
		switch {
		case holding[key] != nil && a.Fired == 0 && len(outcomes) > 1:
			a.Since = holding[key]
		case holding[key] != nil:
			a.Since = nil
		case a.Rule == rule && !all.Failed:
			a.countWriters(outcomes, side.Nodes)
			s.lapse(key, a, all, side)
		}
	}
}

// hold notes that a rule holds for an alert, and returns since when it has.
func (s *State) hold(a *Alert, o Outcome, side Side) (since int64) {
	if since = a.Active; a.Since != nil {
		since = cmp.Or(a.Since[o.For], s.Epoch)
	}
	// Others may have resolved it, beyond a cut that has come or gone, or so long ago that they have forgotten.
	otherSide := max(side.Nodes, a.Nodes) >= 2*min(side.Nodes, a.Nodes) || total.Majority(side.Nodes, side.Expected) && !total.Majority(a.Nodes, side.Expected)
	stale := s.Epoch-a.Seen > side.Memory && s.Epoch/o.Every-a.Seen/o.Every > 1
	switch {
	case a.Fired == 0 && s.Epoch-since >= o.For:
		a.Fired, a.Due = s.Epoch, s.Epoch
	case a.Fired != 0 && (otherSide || stale):
		a.Due = s.Epoch
	}
	a.Lot, a.Seen, a.Lapsed, a.Quiet, a.Patchy = side.Lot, s.Epoch, 0, false, a.Patchy && o.Patchy
	a.Nodes, a.Missing, a.MostNodes, a.LeastCut = side.Nodes, side.Missing, max(a.MostNodes, side.Nodes), min(a.LeastCut, side.Cut)
	if a.Sight = 0; side.Missing > 0 {
		a.Sight = side.Sight(s.Epoch)
	}
	return since
}

// lapse notes that no rule holds for an alert, and ends it if that is evidence enough.
func (s *State) lapse(key Key, a *Alert, o Outcome, side Side) {
	// A few nodes that have lost the rest know nothing of an alert that the rest raised.
	a.Quiet = a.Lot != side.Lot || !total.Majority(side.Nodes, min(a.MostNodes, side.Expected))
	if a.Lapsed = cmp.Or(a.Lapsed, s.Epoch); a.Lot == side.Lot {
		a.Renewed = s.IsUnopposed(a, side)
	}
	switch since := s.Epoch - a.Seen; {
	case a.Fired == 0 && (!o.Blind || since > o.For):
		delete(s.Open, key)
	case a.Fired != 0 && !a.Quiet && s.Epoch-a.Lapsed >= o.KeepFiringFor && (since > side.DoubtFor || !s.inDoubt(a, o, side)):
		a.Resolved, a.Due, a.Told, s.Ended[key] = s.Epoch, s.Epoch, nil, a
		delete(s.Open, key)
	}
}

// IsUnopposed reports whether an alert is within its hold, and the nodes that a side lacks are too few to resolve it.
func (s *State) IsUnopposed(a *Alert, side Side) bool {
	fleet := min(a.MostNodes, side.Expected)
	return s.Epoch-a.Seen <= side.DoubtFor && !total.Majority(fleet-side.Nodes, fleet)
}

// inDoubt reports whether the figures that a rule has now may lack the cause of its alert.
// That may have gone with some of the nodes whose readings it had when it last held, and a hundredth of them decides p99.
func (s *State) inDoubt(a *Alert, o Outcome, side Side) bool {
	counted := a.Seen - o.Reach
	if a.Sight == 0 || a.Sight != side.Sight(a.Seen) { // This node's answers do not say whom that evaluation lacked.
		counted = 0
	}
	lost := side.Lost(counted, s.Epoch-o.Reach)
	return o.Blind || o.Short || o.Patchy && !a.Patchy || a.Silenced ||
		100*max(lost, side.Missing-a.Missing, side.Cut-a.LeastCut) >= side.Expected
}

// Adopt takes a firing alert that its own senders can no longer answer for, unless the state knows better.
func (s *State) Adopt(a *Alert) {
	if key := a.Key(); !s.Open[key].Firing() && !s.hasEnded(key, a) {
		s.Open[key] = a
	}
}

// Outlast makes firing alerts due again if a state has told that they are resolved. A receiver's last word must be that they fire.
func (s *State) Outlast(other *State) {
	told := map[uint64]int64{}
	for key, ended := range other.Ended {
		for _, epoch := range ended.Told {
			told[key.Labels] = max(told[key.Labels], epoch)
		}
	}
	for key, a := range s.Open {
		if a.Firing() {
			a.Due = max(a.Due, told[key.Labels]+1)
		}
	}
}

// Merge adds what another sender knows, and takes its alerts for its own. It reports whether s knew more.
func (s *State) Merge(other *State) (knewMore bool) {
	for key, theirs := range other.Ended {
		if mine := s.Ended[key]; mine == nil || mine.Resolved < theirs.Fired {
			s.Ended[key] = theirs
		} else if theirs.Resolved >= mine.Fired {
			mine.Resolved, mine.Due = min(mine.Resolved, theirs.Resolved), min(mine.Due, theirs.Due)
			mine.hear(theirs)
		}
	}
	// Only the later of the two knows whether a pending alert has held without a break.
	maps.DeleteFunc(s.Open, func(key Key, a *Alert) bool {
		return s.hasEnded(key, a) || a.Fired == 0 && s.Epoch < other.Epoch
	})
	for key, theirs := range other.Open {
		switch mine := s.Open[key]; {
		case s.hasEnded(key, theirs) || theirs.Fired == 0 && other.Epoch < s.Epoch:
		case mine == nil || mine.Fired == 0 && theirs.Fired != 0:
			s.Open[key] = theirs
		case mine.Firing() == theirs.Firing():
			mine.Active, mine.Fired, mine.LeastCut = min(mine.Active, theirs.Active), min(mine.Fired, theirs.Fired), min(mine.LeastCut, theirs.LeastCut)
			if theirs.Seen > mine.Seen {
				mine.Seen, mine.Lapsed, mine.Nodes, mine.Missing, mine.Sight = theirs.Seen, theirs.Lapsed, theirs.Nodes, theirs.Missing, theirs.Sight
				mine.Writers, mine.Silenced, mine.Group, mine.Lacking = theirs.Writers, theirs.Silenced, theirs.Group, theirs.Lacking
			} else if theirs.Seen == mine.Seen && other.Epoch > s.Epoch {
				mine.Silenced, mine.Group, mine.Lacking = theirs.Silenced, theirs.Group, theirs.Lacking
			}
			mine.Due, mine.MostNodes, mine.Groups = max(mine.Due, theirs.Due), max(mine.MostNodes, theirs.MostNodes), max(mine.Groups, theirs.Groups)
			mine.Patchy = mine.Patchy && theirs.Patchy
			mine.hear(theirs)
		}
	}
	s.Epoch = max(s.Epoch, other.Epoch)

	s.Outlast(s)
	for key, a := range s.Open {
		knewMore = knewMore || a.isNewsTo(other.Open[key])
	}
	for key, a := range s.Ended {
		knewMore = knewMore || a.isNewsTo(other.Ended[key])
	}
	return knewMore
}

func (s *State) hasEnded(key Key, a *Alert) bool {
	ended := s.Ended[key]
	return ended != nil && ended.Resolved > a.Seen
}

func (a *Alert) hear(other *Alert) {
	for receiver, epoch := range other.Told {
		a.Tell(receiver, epoch)
	}
}

func (a *Alert) isNewsTo(other *Alert) bool {
	if other == nil || a.Fired != other.Fired && (a.Resolved == 0 || a.Fired > other.Resolved) || a.Fired == 0 && a.Active < other.Active {
		return true
	}
	for receiver, epoch := range a.Told {
		if epoch > other.Told[receiver] {
			return true
		}
	}
	return false
}
