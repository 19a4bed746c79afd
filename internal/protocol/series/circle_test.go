package series

import (
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
)

// The root has restarted, and has had its own outline back from a node that it gave it to.
func TestAPathThatIsACircleSoonLeadsToTheReplicas(t *testing.T) {
	s := newStar(t, 2, 500, "a")
	root, reader := s.peers[0], s.peers[1]
	root.find(key{testEpoch, s.layer.Lane, s.layer.Digest, 0}).from = reader.self()
	for _, p := range s.peers {
		p.host.AskReplicas = func(epoch int64, lane engine.Lane) {
			s.flying = append(s.flying, func() { p.Take(epoch, lane, [][]byte{s.layer.Encoded}) })
		}
	}
	if s.read([]*peer{reader}, 3*time.Second) != 1 {
		t.Error("the reader lacks figures that the replicas have")
	}
}

func TestALayerThatARevisionBringsBackIsAskedForAgainAtOnce(t *testing.T) {
	s := newStar(t, 2, 3, "a")
	first := s.peers[0].Outline(testEpoch, s.layer.Lane)
	other := first
	other.Layers = []uint64{1}
	for _, outline := range []engine.Outline{other, first} {
		s.read(s.peers[1:], 10*time.Millisecond)
		for _, p := range s.peers {
			p.Outlined(outline)
		}
	}
	if s.peers[0].Layered(s.layer); s.read(s.peers[1:], 10*time.Millisecond) != 1 {
		t.Error("the reader still waits for a promise that has been dropped")
	}
}

// The root has passed the reader's request on, in vain. The reader has then turned to the node that gave it the outline.
func TestASwampedRootDoesNotSendANodeToAReaderThatWaitsForIt(t *testing.T) {
	s := newStar(t, 4, 500, "a")
	root, served, reader, relay := s.peers[0], s.peers[1].self(), s.peers[2].self(), s.peers[3].self()
	reader.ID.Region = relay.ID.Region
	l := root.find(key{testEpoch, s.layer.Lane, s.layer.Digest, 0})
	l.sharing = new(sharing)
	l.remember(request{reader: served, mask: everything}, true)
	l.remember(request{reader: reader, mask: everything}, false)
	if to, _ := l.readerOf(request{reader: relay, mask: everything, mode: through}, relay); to != served {
		t.Errorf("the request goes to %v, and not to %v", to, served)
	}
}
