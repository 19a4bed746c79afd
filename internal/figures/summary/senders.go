package summary

// This file finds a process whose readings several nodes have taken, as happens behind a load balancer.
// No node can tell that by itself, so each says whose readings a metric holds, and a merge compares the lists.

import (
	"encoding/binary"
	"slices"
	"strings"

	"peerstat/internal/base/wire"
)

const (
	// A metric keeps its lowest marks: so many in a cluster, and fewer in the total, which every reader receives.
	clusterMarks, totalMarks = 64, 16
	// markSize makes a chance match rare: about one metric in 50,000 epochs, with four million senders.
	markSize = 6
)

// senders is a sample of the processes behind a metric. All nodes keep the lowest marks, so a process
// that is in one node's sample is in that of every other node that has it and has no more senders.
type senders struct {
	// marks are in rising order, markSize bytes each.
	marks string
	// shared is set once a merge has found a mark twice.
	shared bool
}

// HasSharedSender reports whether several nodes were found to have taken one process's readings of the metric.
// Its figures may then be too high, and at least those nodes are incomplete.
func (m *Metric) HasSharedSender() bool { return m.senders.shared }

// noteSenders keeps the lowest of each metric's marks.
func (r *Readings) noteSenders(marks map[Key][]uint64) {
	for key, more := range marks {
		if _, held := r.marks[key]; !held && len(r.marks) >= maxDoubted {
			continue // No node has room for so many metrics.
		}
		if r.marks == nil {
			r.marks = map[Key][]uint64{}
		}
		all := slices.Concat(r.marks[key], more)
		slices.Sort(all)
		all = slices.Compact(all)
		r.marks[key] = slices.Clone(all[:min(len(all), clusterMarks)])
	}
}

// sendersOf takes marks in rising order.
func sendersOf(marks []uint64) senders {
	var b []byte
	for i, mark := range marks {
		if i == 0 || (mark^marks[i-1])>>(64-8*markSize) != 0 {
			b = binary.BigEndian.AppendUint64(b, mark)[:len(b)+markSize]
		}
	}
	return senders{marks: string(b)}
}

// comparesSenders is false for a window, to which no other nodes are added. A period's marks differ from epoch to epoch.
func (p plan) comparesSenders() bool { return !p.window || p.period }

// compareSenders gives m the senders of its shares. Shares of different nodes that have the same sender are incomplete.
func (m *Metric) compareSenders(shares []*Metric, p plan) {
	type held struct {
		mark  string
		share int
	}
	var all []held
	for i, s := range shares {
		m.senders.shared = m.senders.shared || s.senders.shared
		for marks := s.senders.marks; marks != "" && p.comparesSenders(); marks = marks[markSize:] {
			all = append(all, held{marks[:markSize], i})
		}
	}
	if all == nil {
		return
	}
	slices.SortFunc(all, func(a, b held) int { return strings.Compare(a.mark, b.mark) })
	room := clusterMarks
	if p.fleet {
		room = totalMarks
	}
	var kept []byte
	sharing := map[int]bool{}
	for i, one := range all {
		if i > 0 && one.mark == all[i-1].mark {
			sharing[one.share], sharing[all[i-1].share] = true, true
		} else if len(kept) < room*markSize {
			kept = append(kept, one.mark...)
		}
	}
	m.senders = senders{string(kept), m.senders.shared || len(sharing) > 0}
	if p.period { // It counts its nodes apart.
		return
	}
	// Which of a share's nodes has the sender is not known, so one that is flagged already is taken for it.
	for i := range sharing {
		if s := shares[i]; s.Incomplete == 0 && s.whole > 0 {
			m.Incomplete, m.whole = m.Incomplete+1, m.whole-1
		}
	}
}

func (s *Summary) metricsWithSenders() (n int) {
	for i := range s.Metrics {
		n += oneIf(s.Metrics[i].senders != senders{})
	}
	return n
}

func (s *Summary) appendSenders(b []byte) []byte {
	b = wire.AppendInt(b, s.metricsWithSenders())
	for i := range s.Metrics {
		if of := s.Metrics[i].senders; of != (senders{}) {
			b = append(wire.AppendInt(wire.AppendInt(b, i), len(of.marks)/markSize<<1|oneIf(of.shared)), of.marks...)
		}
	}
	return b
}

func (s *Summary) readSenders(r *wire.Reader) {
	for range r.Int(len(s.Metrics)) {
		i, n := r.Int(len(s.Metrics)-1), r.Int(clusterMarks<<1|1)
		marks := string(r.Take(n >> 1 * markSize))
		for at := 2 * markSize; at <= len(marks); at += markSize {
			if marks[at-2*markSize:at-markSize] >= marks[at-markSize:at] {
				r.Fail("senders out of order")
			}
		}
		s.Metrics[i].senders = senders{marks, n&1 != 0}
	}
}
