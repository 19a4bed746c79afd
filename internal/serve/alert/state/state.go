// Package state is what a sender knows of its alerts: how an evaluation changes that, how two senders' knowledge
// is merged, and how it is packed into the note of a lot. It has no clock, and all its times are epochs.
package state

import (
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
	// Nodes and Missing are the Side's at Seen. While the rule has held, Nodes was at most MostNodes, and Cut at least LeastCut.
	Nodes, Missing, MostNodes, LeastCut int
	// Receivers must be told what was so at Due. Told has the last epoch of which each was.
	Due  int64            `json:",omitzero"`
	Told map[uint32]int64 `json:",omitempty"`
	// Quiet is set while the alert is left to other senders, and so is neither repeated nor resolved.
	Quiet bool `json:"-"`
	// Heard is the epoch of the note from which this sender has the alert, if it has it from one.
	Heard int64 `json:"-"`
}

// Key returns what the alert is known by.
func (a *Alert) Key() Key { return Key{a.Rule, model.LabelsToSignature(a.Labels)} }

// Firing reports whether the alert has fired, and is not resolved.
func (a *Alert) Firing() bool { return a != nil && a.Fired != 0 && a.Resolved == 0 }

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
}

// Outcome is the result of one rule in the state's epoch. Its spans are in epochs.
type Outcome struct {
	Rule uint32
	// Holds has the labels and annotations of each series for which the rule holds.
	Holds              []*Alert
	For, KeepFiringFor int64
	// Blind is set if the rule reads figures that are withheld or out of reach. It may then hold for more series.
	Blind bool
	// DoubtFor is how long an alert goes on firing while what raised it may be out of sight.
	DoubtFor int64
}

// Apply takes a rule's outcome.
func (s *State) Apply(o Outcome, side Side) {
	holding := map[Key]bool{}
	for _, found := range o.Holds {
		found.Rule, found.Active, found.LeastCut = o.Rule, s.Epoch, side.Cut
		key := found.Key()
		if s.Open[key] == nil {
			s.Open[key] = found
		}
		a := s.Open[key]
		switch {
		case a.Fired == 0 && s.Epoch-a.Active >= o.For:
			a.Fired, a.Due = s.Epoch, s.Epoch
		case a.Fired != 0 && max(side.Nodes, a.Nodes) >= 2*min(side.Nodes, a.Nodes):
			a.Due = s.Epoch // A cut has come or gone, and the other side may have resolved it.
		}
		a.Lot, a.Seen, a.Annotations, a.Quiet, holding[key] = side.Lot, s.Epoch, found.Annotations, false, true
		a.Nodes, a.Missing, a.MostNodes, a.LeastCut = side.Nodes, side.Missing, max(a.MostNodes, side.Nodes), min(a.LeastCut, side.Cut)
	}
	for key, a := range s.Open {
		if a.Rule != o.Rule || holding[key] {
			continue
		}
		// A few nodes that have lost the rest know nothing of an alert that the rest raised.
		a.Quiet = a.Lot != side.Lot || !total.Majority(side.Nodes, min(a.MostNodes, side.Expected))
		// Its cause may have gone with some nodes, and a hundredth of them decides p99.
		inDoubt := o.Blind || 100*max(side.Missing-a.Missing, side.Cut-a.LeastCut) >= side.Expected
		switch since := s.Epoch - a.Seen; {
		case a.Fired == 0 && (!o.Blind || since > o.For):
			delete(s.Open, key)
		case a.Fired != 0 && !a.Quiet && since > o.KeepFiringFor && (!inDoubt || since > o.DoubtFor):
			a.Resolved, a.Due, a.Told, s.Ended[key] = s.Epoch, s.Epoch, nil, a
			delete(s.Open, key)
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
				mine.Seen, mine.Nodes, mine.Missing = theirs.Seen, theirs.Nodes, theirs.Missing
			}
			mine.Due, mine.MostNodes = max(mine.Due, theirs.Due), max(mine.MostNodes, theirs.MostNodes)
			mine.hear(theirs)
		}
	}
	s.Epoch = max(s.Epoch, other.Epoch)

	for key, a := range s.Open {
		if ended := s.Ended[key]; ended != nil && a.Firing() {
			for _, told := range ended.Told {
				a.Due = max(a.Due, told+1) // A receiver's last word must be that it fires.
			}
		}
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
