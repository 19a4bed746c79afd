package httpapi

import (
	"net"
	"net/http"
	"testing"
)

// endless is a client that always has more to send.
type endless struct{ net.Conn }

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestWhatHTTP2BuffersIsChargedUntilItsLastStreamEnds(t *testing.T) {
	owner := new(conns)
	c := &conn{Conn: endless{}, owner: owner}
	c.move(&owner.others, connBytes)
	call := &http.Request{ProtoMajor: 2, ContentLength: -1}
	first, second := c.feed(call), c.feed(call)
	for range 2 * maxStreams {
		_, _ = c.Read(make([]byte, streamWindow))
	}
	c.rest(0) // a call that was refused
	if c.rest(first); owner.feeders.bytes != connBytes+second+maxStreams*streamWindow {
		t.Errorf("with one stream left the charge is %d", owner.feeders.bytes)
	}
	if c.rest(second); owner.feeders.bytes != connBytes {
		t.Errorf("at rest the charge is %d", owner.feeders.bytes)
	}
}

func TestARequestEndsWhenItsConnectionMakesRoom(t *testing.T) {
	owner := &conns{evicted: func() {}}
	socket, _ := net.Pipe()
	oldest, newest := &conn{Conn: socket, owner: owner}, &conn{owner: owner}
	evicted, kept := withConn(t.Context(), oldest), withConn(t.Context(), newest)
	for _, c := range []*conn{oldest, newest} {
		owner.change(func() { c.move(&owner.feeders, maxConnBytes) })
	}
	if evicted.Err() == nil || kept.Err() != nil {
		t.Errorf("the oldest has %v, and the newest %v", evicted.Err(), kept.Err())
	}
}
