package series

import (
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
)

// The root has restarted, and has had its own outline back from a node that it gave it to.
func TestAPathThatIsACircleSoonLeadsToTheHolders(t *testing.T) {
	s := newStar(t, 2, 500, "a")
	root, reader := s.peers[0], s.peers[1]
	root.find(key{testEpoch, s.layer.Lane, s.layer.Digest, 0}).from = reader.self()
	for _, p := range s.peers {
		p.host.AskHolders = func(epoch int64, lane engine.Lane) {
			s.flying = append(s.flying, func() { p.Take(epoch, lane, [][]byte{s.layer.Encoded}) })
		}
	}
	if s.read([]*peer{reader}, 3*time.Second) != 1 {
		t.Error("the reader lacks figures that the holders have")
	}
}
