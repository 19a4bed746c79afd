package recall

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// reference is a piece of a record that a root leaves to the child that brought it.
type reference struct {
	piece  int
	source link.Peer
	hash   uint64
}

// sourcesFor returns where a reader is to get each piece, or zero for those that this node sends.
// A source abroad is named only for a shard's long piece, and none if all that the reader lacks fits into a datagram.
func (sv *Service) sourcesFor(m read) []link.Peer {
	r := sv.store.records[m.key]
	if m.cause != collecting || r == nil {
		return nil
	}
	sources, lacking, known := slices.Clone(r.sources), 0, placesOf(m.known)
	for i, source := range sources {
		if source.ID.Region != sv.Self.ID.Region && (m.lane == engine.Headline || len(r.pieces[i]) <= cutAbove) {
			sources[i] = link.Peer{}
		}
		if _, found := known[xxhash.Sum64(r.pieces[i])]; !found {
			lacking += len(r.pieces[i])
		}
	}
	if lacking <= link.MaxBody {
		return nil
	}
	return sources
}

// collect asks each source for its pieces. The peer that named them sends those that do not come.
func (c *copying) collect() {
	references := c.elsewhere
	c.elsewhere = nil
	all := newGroup(func() {
		found := slices.DeleteFunc(slices.Clone(c.pieces), func(piece []byte) bool { return piece == nil })
		if len(found) == len(c.pieces) {
			c.proceed()
			return
		}
		c.cause = taking
		c.startWith(found)
	})
	for len(references) > 0 {
		source := references[0].source
		theirs := slices.DeleteFunc(slices.Clone(references), func(o reference) bool { return o.source != source })
		references = slices.DeleteFunc(references, func(o reference) bool { return o.source == source })
		all.add()
		c.collectFrom(source, theirs, all.finish)
	}
	all.finish()
}

func (c *copying) collectFrom(source link.Peer, references []reference, done func()) {
	hashes := make([]uint64, len(references))
	for i, o := range references {
		hashes[i] = o.hash
	}
	wait := patience
	if c.key.lane == engine.Headline {
		wait /= 2 // its root alone has the shares until they are here
	}
	sv := c.service
	sv.call(&call{op: opCollect, to: source, hasOther: func() bool { return true }, until: sv.Now.Mono + wait, done: func(r reply) {
		in, places := readPacked(r.Reader), placesOf(hashes)
		for in.Len() > 0 && in.Err() == nil {
			piece := in.Bytes(link.MaxMessage)
			if at, found := places[xxhash.Sum64(piece)]; found {
				c.pieces[references[at].piece] = bytes.Clone(piece)
				c.collected = append(c.collected, references[at])
			}
		}
		done()
	}}, appendHashes(c.key.append(nil), hashes))
}

// sources returns the peer from which each piece was collected, or zero.
func (c *copying) sources() []link.Peer {
	sources := make([]link.Peer, len(c.pieces))
	for _, o := range c.collected {
		if o.piece < len(sources) {
			sources[o.piece] = o.source
		}
	}
	return sources
}

// serveCollect sends those of the engine's parts that are asked for, as far as they fit into a page.
func (sv *Service) serveCollect(q request) {
	y, wanted := readKey(q.Reader), placesOf(readHashes(q.Reader))
	if q.Err() != nil {
		return
	}
	q.answerPage(y, taking, func() []byte {
		var page []byte
		for _, part := range sv.Parts(y.epoch, y.lane) {
			if _, found := wanted[xxhash.Sum64(part)]; found && len(page) < pageSize {
				page = wire.AppendBytes(page, part)
			}
		}
		return appendPacked(nil, page, len(page) > packAbove)
	})
}
