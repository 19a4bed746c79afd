package settle

import "time"

// After an outage of the whole fleet, one disk may have the only copy of the answers, and its node may be no volunteer.
// So a node with saved answers compares their weights with the replicas', unless a peer shows that there was no such outage.
// That is a read, which the nodes on its way share. While the replicas lack some and gain none, ever more nodes volunteer.

const (
	// compareGap is long enough for a peer to have replied, and for a volunteer's first rows to have reached the replicas.
	compareGap = 3 * beat
	// Each comparison that shows no gain makes moreVolunteers times as many.
	moreVolunteers = 4
	// weightsOnly is the Step of a Query for the answers' rows without their bodies. One more row comes first, whose Start is the oldest that is wanted.
	weightsOnly = -2
)

// saved is the state of the check that the replicas have the answers which the process found on its disk.
type saved struct {
	// Those answers end at the time to, and have no gap before unbrokenTo.
	unbrokenTo, to int64
	// kept is what the replicas' copies weighed at the last comparison.
	kept       uint64
	volunteers int
}

// watchSaved sees to it that the replicas get the rows which the node holds now. There must be some.
func (s *Service) watchSaved(rows []entry) {
	v := &saved{unbrokenTo: rows[0].Start, to: rows[len(rows)-1].End(), volunteers: volunteers}
	for _, e := range rows[1:] {
		if time.Duration(e.Start-v.unbrokenTo-1)*time.Second >= s.Epochs.Length {
			break
		}
		v.unbrokenTo = e.Start
	}
	s.after(compareGap, func() { s.compareSaved(v) })
}

func (s *Service) compareSaved(v *saved) {
	if s.answers.sharing || s.stopping || s.aPeerHasRunFor(s.Now.Wall-time.Duration(v.unbrokenTo)*time.Second) {
		return
	}
	s.Read(Query{Shard: AnswersShard, To: never, Step: weightsOnly}, func(theirs []Row, err error) {
		if err == nil && len(theirs) > 0 {
			kept, lacks := s.held(AnswersShard).compareWeights(theirs[1:], theirs[0].Start, v.to)
			if !lacks {
				return
			}
			if kept <= v.kept {
				v.volunteers = min(v.volunteers*moreVolunteers, max(s.Fleet(), volunteers))
				s.volunteer(v.volunteers)
			}
			v.kept = kept
		}
		s.after(compareGap, func() { s.compareSaved(v) })
	})
}

// compareWeights returns what a peer's copies of the shard's rows between two times weigh, and whether any is lighter or absent.
func (sh *shard) compareWeights(theirs []Row, from, to int64) (kept uint64, lacks bool) {
	weights := make(map[Key]uint64, len(theirs))
	for _, row := range theirs {
		weights[row.Key] = row.Weight
	}
	for _, e := range sh.rows {
		if e.Start >= from && e.End() <= to {
			kept, lacks = kept+weights[e.Key], lacks || weights[e.Key] < e.weight
		}
	}
	return kept, lacks
}

// answerWeights is the result of a Query for weightsOnly.
func (s *Service) answerWeights() []Row {
	rows := []Row{{Key: Key{Source: Source(AnswersShard), Period: Period{Start: s.answers.from, Span: Epoch}}, Weight: 1}}
	for _, e := range s.held(AnswersShard).rows {
		rows = append(rows, Row{Key: e.Key, Weight: e.weight})
	}
	return rows
}
