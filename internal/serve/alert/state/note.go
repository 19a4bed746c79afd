package state

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/json"
	"io"
	"slices"
	"sort"
	"strings"
	"sync"

	"peerstat/internal/figures/summary"
)

const (
	// maxUnpacked and maxInNote bound the work on one note.
	maxUnpacked = 1 << 20
	maxInNote   = 512
	// The low bits of a note's rank choose among those of one epoch.
	precedenceBits = 3
)

// A deflater takes a megabyte.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return w
}}

// note is a State as it travels: deflated JSON, or nothing if there is nothing to say.
type note struct {
	Alerts    []*Alert `json:",omitempty"`
	Errors    []string `json:",omitempty"`
	Omitted   int      `json:",omitzero"`
	Truncated bool     `json:",omitzero"`
}

// Rank orders the notes of a lot: the latest wins, then one whose sender knew more than the last note, then the best place's.
func (s *State) Rank(knewMore bool, place int) uint64 {
	rank := uint64(s.Epoch)<<precedenceBits | uint64(summary.Winners-place)
	if knewMore {
		rank |= 1 << (precedenceBits - 1)
	}
	return rank
}

// Note packs as much of the state as fits into so many bytes. Annotations go first, then ended alerts, then pending ones.
func (s *State) Note(room int) string {
	all := s.All()
	if len(all)+len(s.Errors) == 0 {
		return ""
	}
	// The senders must agree on what to leave out, and the alerts that they have shared should stay.
	slices.SortFunc(all, func(a, b *Alert) int {
		if by := cmp.Or(cmp.Compare(a.stage(), b.stage()), cmp.Compare(b.Resolved, a.Resolved), cmp.Compare(a.Active, b.Active), cmp.Compare(a.Rule, b.Rule)); by != 0 {
			return by
		}
		return cmp.Compare(a.Key().Labels, b.Key().Labels)
	})
	firing := sort.Search(len(all), func(i int) bool { return !all[i].Firing() })

	var packed bytes.Buffer
	deflater := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(deflater)
	fits := func(n int) bool { // Nothing in it can fail.
		packed.Reset()
		deflater.Reset(&packed)
		text, _ := json.Marshal(note{all[:n], s.Errors, max(firing-n, 0), n < len(all)})
		_, _ = deflater.Write(text)
		_ = deflater.Close()
		return packed.Len() <= room && len(text) <= maxUnpacked
	}
	if len(all) <= maxInNote && fits(len(all)) {
		return packed.String()
	}
	for i, a := range all {
		all[i] = new(*a)
		all[i].Annotations = nil
	}
	if !fits(sort.Search(min(len(all), maxInNote), func(n int) bool { return !fits(n + 1) })) {
		return ""
	}
	return packed.String()
}

func (a *Alert) stage() int {
	switch {
	case a.Firing():
		return 0
	case a.Fired == 0:
		return 1
	}
	return 2
}

// Read returns the state in a lot's note. With no note, or one that cannot be read, it is that of no epoch.
func Read(lot summary.Lot) *State {
	var n note
	s := New()
	if lot.Note != "" && json.NewDecoder(io.LimitReader(flate.NewReader(strings.NewReader(lot.Note)), maxUnpacked)).Decode(&n) != nil {
		return s
	}
	s.Epoch, s.Errors, s.Omitted, s.Truncated = int64(lot.Rank>>precedenceBits), n.Errors, n.Omitted, n.Truncated
	for _, a := range n.Alerts {
		switch {
		case a == nil:
		case a.Resolved == 0:
			s.Open[a.Key()], a.Heard = a, s.Epoch
		default:
			s.Ended[a.Key()], a.Heard = a, s.Epoch
		}
	}
	return s
}

// Newest returns the state in the newest note of each lot that some totals have.
func Newest(totals []summary.Lots) map[uint64]*State {
	best := map[uint64]summary.Lot{}
	for _, lots := range totals {
		for _, lot := range lots.All() {
			if lot.Rank > best[lot.ID].Rank {
				best[lot.ID] = lot
			}
		}
	}
	states := map[uint64]*State{}
	for id, lot := range best {
		states[id] = Read(lot)
	}
	return states
}
