package settle

import (
	"slices"

	"peerstat/internal/protocol/link"
)

// A stopping node leaves a shard to another replica only if that very process, asked after this stop began, has said that it stays and is Prompt.
// Its own stop then begins later. So replicas never rely on each other in a circle, and the last to go passes the shard on.

// holder is a process that has had a shard's rows, but for the newest.
type holder struct {
	link.Peer
	boot uint32
}

// askHolders finds each shard's holders, and asks whether they stay. One request stands for all a peer's shards.
func (s *Service) askHolders() {
	asked := map[holder]bool{}
	for _, sh := range s.shards {
		s.findHolders(sh)
		for _, h := range sh.holders {
			if !asked[h] {
				asked[h] = true
				s.call(h.Peer, link.KindRows, (&request{shard: sh.name}).append(nil, s.process()), 0, func(r *reply) {
					s.noteHolder(h, r != nil && r.boot == h.boot && r.flags&declines == 0 && readResponse(r.Reader).flags&prompt != 0)
				})
			}
		}
	}
}

// findHolders also marks as safe the rows that all of them have, since any may be the one that stays.
func (s *Service) findHolders(sh *shard) {
	settled, bits := s.compared(sh.name)-Minute.Seconds(), uint8(0)
	for _, t := range sh.ties {
		lacks := func(e entry) bool { return e.End() <= settled && (e.unsent|e.unsure)&t.bit != 0 }
		if sh.name.copies() > 1 && t.checked && s.passed[t.Peer] == nil && !slices.ContainsFunc(sh.rows, lacks) {
			sh.holders, bits = append(sh.holders, holder{t.Peer, t.boot}), bits|t.bit
		}
		t.checked = false // The replica may have gone since.
	}
	for i := range sh.rows {
		e := &sh.rows[i]
		e.safe = e.safe || bits != 0 && e.unproven == 0 && (e.unsent|e.unsure)&bits == 0
	}
}

func (s *Service) noteHolder(h holder, stays bool) {
	for _, sh := range s.shards {
		switch at := slices.Index(sh.holders, h); {
		case at < 0:
		case stays:
			sh.handed, sh.vouched = true, true
		default:
			sh.holders, s.beatAt = slices.Delete(sh.holders, at, at+1), s.Now.Mono
		}
	}
}
