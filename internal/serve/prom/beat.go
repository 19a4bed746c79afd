package prom

import (
	"encoding/binary"

	"peerstat/internal/base/wire"
)

const (
	// beatsToReceive is how many scrapes in a row must have had a page before one is taken to have received it.
	// Up to so many servers may take even turns behind one address, or all but one of the pages be lost.
	beatsToReceive = 3
	// offBeatFor is how long a host is distrusted after a scrape out of turn: two of the slowest server's, since a restart may turn one away.
	offBeatFor = 2 * moment(goneAfter)
)

// A beat is the timing of a host that opens a new connection for each scrape of a page, as many proxies do. No connection
// shows what it has received, nor how many servers it stands for. But a slower server would break the others' rhythm.
type beat struct {
	// earlier are the scrapes before its last, the newest first, and gap the time between the last two, or zero.
	earlier [beatsToReceive - 1]moment
	gap     moment
	// trustedFrom is when its last scrape out of turn is forgotten.
	trustedFrom moment
}

func offBeat(at moment) beat { return beat{trustedFrom: at + offBeatFor} }

// follow makes s the next scrape of a host whose last came on a connection that has closed.
func (s *scraper) follow(last scraper) {
	b, gap := last.beat, s.sent-last.sent
	restarted := last.sent <= lastProcess // Scrapes may have been turned away.
	if b.gap != 0 && (3*gap < 2*b.gap || 2*gap > 3*b.gap && !restarted) {
		b.trustedFrom = s.sent + offBeatFor
	}
	if s.sent >= b.trustedFrom {
		s.received = max(b.earlier[len(b.earlier)-1], never)
	}
	copy(b.earlier[1:], b.earlier[:])
	if b.earlier[0] = last.sent; !restarted {
		b.gap = gap
	}
	s.beat = b
}

// appendBeats needs the mutex.
func (ss *scrapers) appendBeats(b []byte) []byte {
	for _, one := range ss.known {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(one.gap)), int64(max(one.trustedFrom-ss.last, 0)))
	}
	return b
}

// readBeats gives an earlier process's scrapers their beats, if it saved any.
func readBeats(r *wire.Reader, known []scraper) {
	for i := range known {
		if known[i].beat = offBeat(never); r.Len() > 0 {
			known[i].beat = beat{gap: moment(r.Varint()), trustedFrom: moment(r.Varint())}
		}
	}
}
