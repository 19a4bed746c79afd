package recall

import (
	"fmt"
	"testing"
	"time"
)

// An ask that the datagram rate limit holds back has told the node nothing about its peer, and is no reason to ask another.
func TestSearchesOnAStarvedHostAskLittleMoreThanCanBeSent(t *testing.T) {
	g := newRig()
	sv := g.service
	for i := range 60 {
		region := []string{"fra", "gru", "syd", "nrt"}[i%4]
		sv.Contacts.Heard(peerAt(region, fmt.Sprint("n", i), fmt.Sprintf("10.0.1.%d:1", i+1)))
	}
	const fetches = 48
	ended := 0
	for i := range uint32(fetches) {
		s := newSample(t, sampleEpoch, i+1)
		sv.Fetch(Query{Total: s.total, Version: s.version}, func([][]byte, error) { ended++ })
	}
	const lateBy = 100 * time.Millisecond
	for range 30 * time.Second / lateBy {
		sv.Link.CallBy(g.now.Mono)
		g.step(lateBy)
	}
	if !sv.Link.Starved() || ended != fetches {
		t.Fatalf("starved: %v; %d fetches have ended", sv.Link.Starved(), ended)
	}
	if asks := sv.calls.lastID; asks > 16*fetches {
		t.Errorf("%d fetches made %d asks", fetches, asks)
	}
}
