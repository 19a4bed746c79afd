package member

import (
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

func TestAContactThatHasSaidGoodbyeIsDownUntilItsNextProcessIsHeard(t *testing.T) {
	c, _ := newCrowd(2, func(int) int { return 0 })
	j, stopping := c.members[0], link.Sender{Peer: c.members[1].link.Self(), Boot: 1}
	j.HeardFrom(stopping)
	testtool.Must(t, j.Handle(stopping, link.KindGoodbye, wire.AppendBool(nil, false)))
	c.now.Mono += time.Second
	if j.HeardFrom(stopping); j.LiveCount() != 0 {
		t.Error("a datagram after the goodbye has brought it back")
	}
	if j.Learn(Contact{Peer: stopping.Peer, Seen: c.now.Mono - time.Millisecond}); j.LiveCount() != 0 {
		t.Error("a peer that heard it after the goodbye has brought it back")
	}
	if j.HeardFrom(link.Sender{Peer: stopping.Peer, Boot: 2}); j.LiveCount() != 1 {
		t.Error("its next process is taken to be down")
	}
}
