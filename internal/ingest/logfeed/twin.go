package logfeed

// Two equal followers share an id. Each uses its numbers in turn, and the agent takes each number once. So one of them is refused before any line counts twice.

import (
	"context"
	"strings"

	"peerstat/api"
)

// givesWay reports whether another request has taken a parcel's number, and then halts the stream.
func (s *Stream) givesWay(p *parcel, receipt api.Receipt) bool {
	if !receipt.Duplicate || p.inDoubt && mayBeFirstTry(receipt.Feeder, p.named) {
		return false
	}
	if s.halt = errTwin; s.log != nil && s.custody.sequence == 0 { // The agent has since heard of this follower's predecessor.
		s.halt = &rewind{}
	}
	return true
}

// mayBeFirstTry reports whether the agent's latest request can be one that has been sent again. It may have lost that one's position.
func mayBeFirstTry(latest *api.Feeder, sent api.Feeder) bool {
	return latest == nil || latest.Sequence == sent.Sequence &&
		(latest.Position == sent.Position || latest.Position == "" || strings.HasPrefix(latest.Position, startMark))
}

// repeatLostBeat uses up the number of a beat that got no reply.
func (s *Stream) repeatLostBeat(ctx context.Context) error {
	if s.lostBeat == nil {
		return nil
	}
	receipt, err := s.agent.RecordJSON(ctx, toJSON(api.Readings{Feeder: &s.lostBeat.named}))
	if s.givesWay(s.lostBeat, receipt) {
		return s.halt
	}
	if err = Counted(receipt, err); mayPass(err) {
		return err
	}
	s.lostBeat = nil // Nobody can use a number that is refused.
	return nil
}
