package settle

import (
	"slices"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool/known"
)

// serveWithoutMarks answers a read with rows alone, and reports whether it was a fetch.
func (n *testNode) serveWithoutMarks(from link.Sender, body []byte) bool {
	s, r := n.service, wire.NewReader(body)
	id, form, stage, q := r.Uint16(), r.Byte(), Level(r.Byte()), readQuery(r)
	if form == fetches {
		s.read(q, stage, func(rows []Row, _ error) {
			s.replyNow(from.Peer, appendRows(append(s.replyHead(id), 0), slices.DeleteFunc(slices.Clone(rows), Row.IsAbsent)))
		})
	}
	return form == fetches
}

func TestDroppedHoursAreNotFinalBesideAReplicaOfAnEarlierRelease(t *testing.T) {
	for old := range 3 {
		f, whole := halfADayTooMuch(t, false)
		f.nodes[old].ignoresMarks = true
		for i, n := range f.nodes {
			if i == old {
				continue
			}
			if n.mayBeFinal(whole.Start, whole.End()) || !n.mayBeFinal(whole.End()-3*hourSeconds, whole.End()) {
				t.Errorf("#%d is old, and on #%d only the last hours may be final", old, i)
			}
			for _, q := range []Query{{Step: hourSeconds}, {Cuts: true}} {
				q.Shard, q.From, q.To = TopShard(0), whole.Start, whole.Start+2*hourSeconds
				if rows, err := n.read(q); err != nil || !slices.ContainsFunc(rows, Row.IsAbsent) {
					t.Errorf("#%d is old, and on #%d the first hours have %v (%v)", old, i, rows, err)
				}
			}
		}
	}
}

func TestANodeWithoutMarksLearnsOfDroppedHoursPastAnEarlierRelease(t *testing.T) {
	known.Bug(t, "During an upgrade, time that was dropped for room can pass for final", "may be final", func(t *testing.T) {
		f, whole := halfADayTooMuch(t, false)
		for range 21 {
			f.add(f.nodes[0].ID.Region)
		}
		f.run(2 * healsWithin)
		for _, n := range f.nodes {
			n.ignoresMarks = n.service.held(TopShard(0)).first
		}
		for i, n := range f.nodes {
			if n.mayBeFinal(whole.Start, whole.End()) {
				report := t.Errorf
				if len(n.store.Dropped().marks) > 0 {
					report = func(format string, args ...any) { known.Errorf(t, format, args...) }
				}
				report("on #%d the day may be final", i)
			}
		}
	})
}
