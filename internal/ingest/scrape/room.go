package scrape

// This file bounds the selected series of all pages together. A target keeps the room that its last page took, so the same ones are refused in each epoch.

import (
	"fmt"
	"sync"
)

const (
	// maxAllSeries take an agent to about 380 MiB, with what is remembered of them.
	maxAllSeries = 250_000
	// Room is counted in buckets, of which so many take as much memory as a series.
	seriesBuckets = 4
)

var errNoRoom = fmt.Errorf("the selections match more than %d series on all pages together; narrow them with labels, or list fewer targets", maxAllSeries)

// renewRoom works out what the next pages may take beyond what their targets have.
func (s *Scraper) renewRoom() {
	s.free = &freeRoom{left: s.room}
	for _, t := range s.targets {
		s.free.left -= t.room
	}
}

// freeRoom is what no target has, and no page has drawn.
type freeRoom struct {
	mu   sync.Mutex
	left int64
}

// share is the room of a page that is being read.
type share struct {
	// kept is its target's, and drawn has been taken from what all pages may have.
	kept, drawn int64
	free        *freeRoom
}

// size is the room that the page takes so far.
func (p *page) size() int64 { return int64((seriesBuckets-1)*p.series + p.samples) }

// makeRoom draws what the page has grown by. If that is not to be had, it frees what it has drawn for the others.
func (p *page) makeRoom() error {
	more := p.size() - p.share.kept - p.share.drawn
	if more <= 0 {
		return nil
	}
	free := p.share.free
	free.mu.Lock()
	defer free.mu.Unlock()
	if more <= free.left {
		free.left, p.share.drawn = free.left-more, p.share.drawn+more
		return nil
	}
	free.left, p.share.drawn = free.left+p.share.drawn, 0
	if p.share.kept == 0 {
		p.Clear() // Its target has no room for identities either.
	}
	return errNoRoom
}
