package series

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/protocol/engine"
)

// A reader passes on only what it has whole, so each hop of a long layer would take all its transfer time. Such a layer is
// fetched in chunks, which follow each other down the readers' tree. Each is asked for and served as a layer of its own.

// A chunk has up to chunkBytes, unless that takes over maxChunks.
const chunkBytes, maxChunks = 192 << 10, 32

// chunk is n+i for the i-th of n equal parts of a layer's bytes, where n is a power of two. Zero is the whole layer.
type chunk uint8

// count returns n.
func (c chunk) count() chunk { return 1 << (bits.Len8(uint8(c)) - 1) }

func (c chunk) of(encoded []byte) []byte {
	i, n := int(c-c.count()), int(c.count())
	return encoded[i*len(encoded)/n : (i+1)*len(encoded)/n]
}

// chunksFor returns in how many chunks to fetch an outline's i-th layer, which has at most so many bytes.
// Any number works, but readers can serve each other only if theirs is the same.
func chunksFor(o engine.Outline, i, most int) chunk {
	size := min(most, o.Largest)
	if i > 0 && most == o.Size {
		size = min(size, o.Size-o.Largest) // the first is usually the largest
	}
	return chunk(min(1<<bits.Len(uint(size/chunkBytes)), maxChunks))
}

// chunkOf returns a chunk of a layer, and makes a place for it if it is new.
func (s *Store) chunkOf(l *layer, c chunk) *layer {
	if at := slices.IndexFunc(l.chunks, func(part *layer) bool { return part.chunk == c }); at >= 0 {
		return l.chunks[at]
	}
	part := &layer{shard: l.shard, digest: l.digest, root: l.root, from: l.from, most: l.most / int(c.count()), whole: l, chunk: c}
	l.chunks = append(l.chunks, part)
	s.fillChunks(l)
	return part
}

func (s *Store) fetchChunks(l *layer, first mode, effort Effort) {
	for c := l.cutInto; c < 2*l.cutInto; c++ {
		if part := s.chunkOf(l, c); len(part.pieces) == 0 {
			s.fetch(part, everything, first, effort)
		}
	}
}

// fillChunks gives a layer's chunks their bytes, if the node has it whole.
func (s *Store) fillChunks(l *layer) {
	for _, part := range l.chunks {
		if p := l.piece(everything); p != nil && len(part.pieces) == 0 {
			s.hold(part, newPiece(part.key(), everything, part.chunk.of(p.encoded)))
		}
	}
}

// joinChunks holds a layer once all of its n chunks are here. If they do not match its digest, the next read fetches them again.
func (s *Store) joinChunks(l *layer, n chunk) {
	all, held := make([][]byte, n), chunk(0)
	for _, part := range l.chunks {
		if part.chunk.count() == n && len(part.pieces) > 0 {
			all[part.chunk-n], held = part.pieces[0].encoded, held+1
		}
	}
	if held < n || l.piece(everything) != nil {
		return
	}
	if encoded := slices.Concat(all...); xxhash.Sum64(encoded) == l.digest {
		s.hold(l, newPiece(l.key(), everything, encoded))
	} else {
		s.dropChunks(l)
	}
}

func (s *Store) dropChunks(l *layer) {
	for _, part := range l.chunks {
		s.drop(part, part.piece(everything))
	}
	l.chunks = nil
	s.fetches = slices.DeleteFunc(s.fetches, func(f *fetch) bool { return f.layer.whole == l })
}
