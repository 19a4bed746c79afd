package roster

import (
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

// The roster expects a node once some total has had it. A newcomer that is too slow to get into any is a stray:
// peers hear it, and nothing else says that it exists. So each offer carries the newcomers that its nodes have heard,
// less those in the rolls that it has passed. What is left at the maker comes down beside the total.

const (
	// maxSample is how many newcomers an offer lists. Of more, it lists those with the lowest hashes.
	maxSample = 256
	// A count from a sample is raised by sampleMargin standard deviations, so that it errs towards a partial answer.
	sampleMargin = 3
)

// sample is the hashes of a set of nodes, in rising order. The zero value is the empty set.
type sample struct {
	hashes []uint32
	// limit is the hash from which on nodes are left out, or zero if none is.
	limit uint32
}

func hashOf(region uint32, key roll.Key) uint32 {
	return uint32(ident.Mix(uint64(key|1), uint64(region), 0)) | 1
}

func (s *sample) covers(hash uint32) bool { return s.limit == 0 || hash < s.limit }

func (s *sample) add(hash uint32) {
	if at, found := slices.BinarySearch(s.hashes, hash); !found && s.covers(hash) {
		if s.hashes = slices.Insert(s.hashes, at, hash); len(s.hashes) > maxSample {
			s.hashes, s.limit = s.hashes[:maxSample], s.hashes[maxSample]
		}
	}
}

func (s *sample) join(other sample) {
	if other.limit != 0 && s.covers(other.limit) {
		at, _ := slices.BinarySearch(s.hashes, other.limit)
		s.hashes, s.limit = s.hashes[:at], other.limit
	}
	for _, hash := range other.hashes {
		s.add(hash)
	}
}

func (s *sample) remove(rolls roll.Book) {
	for _, page := range rolls {
		for i := 0; i < len(page.Roll) && len(s.hashes) > 0; i++ {
			if at, found := slices.BinarySearch(s.hashes, hashOf(page.Region, page.Roll[i])); found {
				s.hashes = slices.Delete(s.hashes, at, at+1)
			}
		}
	}
}

// atMost returns how many nodes the set has, or if some are left out, how many it may have.
func (s *sample) atMost() int { return s.estimate(sampleMargin) }

// estimate returns the set's size, off by so many standard deviations.
func (s *sample) estimate(deviations float64) int {
	n := float64(len(s.hashes))
	if s.limit == 0 {
		return int(n)
	}
	share := float64(s.limit) / (1 << 32)
	return int(min((n+deviations*math.Sqrt(n*(1-share)))/share, math.MaxInt32))
}

func (s *sample) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(b, int(s.limit)), len(s.hashes))
	last := uint32(0)
	for _, hash := range s.hashes {
		b, last = wire.AppendInt(b, int(hash-last)), hash
	}
	return b
}

func readSample(in *wire.Reader) (s sample) {
	s.limit = uint32(in.Uvarint())
	hash := uint32(0)
	for range in.Int(maxSample) {
		hash += uint32(in.Uvarint())
		s.add(hash)
	}
	return s
}

// strays is what a node has of one epoch's.
type strays struct {
	// heard are the newcomers that it has heard itself while the epoch was open, and offered those that its children have.
	heard, offered sample
	// rolls are those that it has passed on or seen in a total.
	rolls []roll.Book
	// A maker has found count of them beside a total of so many present nodes.
	count, present int
}

// HeardNewcomer takes a datagram from a process that the fleet may not expect yet.
func (r *Roster) HeardNewcomer(id ident.ID) {
	r.round(r.closed + 1).strays.heard.add(hashOf(id.Region, roll.KeyOf(id, true)))
}

// straysOf returns the newcomers that have been heard by an epoch's close, and are in no roll of it that the node has had.
// A slow one may be silent for a whole epoch, so those of the epoch before count too, unless its total has accounted for them.
func (r *Roster) straysOf(epoch int64) (s sample) {
	o, before := &r.round(epoch).strays, r.round(epoch-1)
	if before.total == nil || r.Strays(before.total) > 0 {
		s.join(before.strays.heard)
	}
	s.join(o.heard)
	s.join(o.offered)
	for _, rolls := range o.rolls {
		s.remove(rolls)
	}
	return s
}

func (o *strays) pass(rolls roll.Book) { o.rolls = append(o.rolls, slices.Clone(rolls)) }

// note takes a maker's count. That beside the largest total is the latest.
func (o *strays) note(count, present int) {
	if present >= o.present {
		o.count, o.present = count, present
	}
}

// countStrays is for the maker of a total with these rows. One that revises another's total may lack some of its rolls.
// Any node in those may seem a stray, so it then finds more than the total had only if the sample is sure to exceed them.
func (r *Roster) countStrays(epoch int64, rows []total.Region) {
	o, s := &r.round(epoch).strays, r.straysOf(epoch)
	count, present := s.atMost(), 0
	for _, row := range rows {
		present += row.Present()
	}
	if count > 0 {
		if unrolled := present - o.rolledNodes(); unrolled > 0 {
			count = max(s.estimate(-sampleMargin)-unrolled, min(count, o.count+o.present-present), 0)
		}
	}
	o.note(count, present)
}

func (o *strays) rolledNodes() (nodes int) {
	var all roll.Book
	for _, page := range slices.Concat(o.rolls...) {
		all.Add(page.Region, page.Roll.Nodes())
	}
	for _, page := range all {
		nodes += page.Roll.Counted()
	}
	return nodes
}

// Strays returns how many newcomers the fleet may have heard by a total's close, and that it neither counts nor has as idle.
func (r *Roster) Strays(t *total.Total) int {
	o := &r.round(t.Epoch).strays
	if o.count == 0 || t.Counted+t.Idle > o.present {
		return 0
	}
	return o.count + o.present - t.Counted - t.Idle
}
