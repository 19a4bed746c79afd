package series

import (
	"bytes"
	"testing"
	"time"
)

// newLongStar has a layer that its readers fetch in several chunks.
func newLongStar(t *testing.T, peers int) *star {
	s := newStar(t, peers, 16_000, "a", "b")
	if n := s.layerOn(s.peers[1]).cutInto; n < 4 {
		t.Fatalf("a layer of %d bytes has %d chunks", len(s.layer.Encoded), n)
	}
	return s
}

func (s *star) layerOn(p *peer) *layer {
	return p.find(key{epoch: testEpoch, lane: s.layer.Lane, digest: s.layer.Digest})
}

func TestALongLayerIsPassedOnWhileItComes(t *testing.T) {
	took := func(chunked bool) time.Duration {
		s := newLongStar(t, 32)
		for _, p := range s.peers {
			if !chunked {
				s.layerOn(p).cutInto = 1
			}
		}
		s.peers[0].Layered(s.layer)
		for s.read(s.peers[1:], 20*time.Millisecond) < 31 {
			if s.now.Mono > 5*time.Second {
				t.Fatal("some readers never get the layer")
			}
		}
		return s.now.Mono
	}
	if chunked, whole := took(true), took(false); chunked >= whole {
		t.Errorf("it takes %v in chunks, and %v whole", chunked, whole)
	}
}

func TestReadersThatCutALayerDifferentlyAllGetIt(t *testing.T) {
	s := newLongStar(t, 13)
	for i, p := range s.peers {
		s.layerOn(p).cutInto = 1 << (i % 6)
	}
	s.peers[0].Layered(s.layer)
	if n := s.read(s.peers[1:12], 3*time.Second) + s.read(s.peers[12:], time.Second, "b"); n != 12 {
		t.Errorf("%d of 12 readers have their metrics", n)
	}
}

func TestAWrongChunkIsDroppedAndFetchedAgain(t *testing.T) {
	s := newLongStar(t, 2)
	s.peers[0].Layered(s.layer)
	reader := s.peers[1]
	l := s.layerOn(reader)
	part := reader.chunkOf(l, l.cutInto+1)
	wrong := bytes.Clone(part.chunk.of(s.layer.Encoded))
	wrong[len(wrong)/2]++
	reader.takePiece(newPiece(part.key(), everything, wrong))
	if s.read(s.peers[1:], time.Second) != 0 {
		t.Error("the reader has figures from a wrong chunk")
	}
	if s.read(s.peers[1:], time.Second) != 1 {
		t.Error("the next read did not fetch the layer again")
	}
	reader.Step(testEpoch + decodedEpochs + 1)
	if held := l.shard.epoch.held; held != len(l.piece(everything).message) {
		t.Errorf("an old epoch holds %d bytes, for a layer of %d", held, len(s.layer.Encoded))
	}
}
