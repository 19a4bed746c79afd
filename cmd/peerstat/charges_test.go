package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// send starts a GET on a connection of its own, which is read only when its status is asked for.
func (p *process) send(path string) (status func() int) {
	p.t.Helper()
	return p.sendHead("GET " + path + " HTTP/1.1")
}

// sendHead is send for any request line and headers.
func (p *process) sendHead(head string) (status func() int) {
	p.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
	testtool.Must(p.t, err)
	p.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "%s\r\nHost: localhost\r\n\r\n", head)
	testtool.Must(p.t, err)
	return func() int {
		p.t.Helper()
		testtool.Must(p.t, conn.SetReadDeadline(time.Now().Add(patience)))
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testtool.Must(p.t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
}

// wantWithinCeiling requires the agent to have stayed within its memory.
func (p *process) wantWithinCeiling() {
	p.t.Helper()
	peak := p.peakMB()
	p.t.Logf("the peak is %.0f MB", peak)
	if peak > memoryCeiling && !raceDetector() {
		p.t.Errorf("the agent took %.0f MB", peak)
	}
}

func TestCostlyPatternsExhaustNothing(t *testing.T) {
	p := newNetwork(t, 1).settle().nodes[0] // not in parallel, since it is busy
	var replies []func() int
	for _, route := range []string{"/v1/answer", "/metrics/fleet"} {
		for range 32 {
			replies = append(replies,
				p.send(route+"?match=a=~`"+strings.Repeat(`\pL`, 5000)+"`"),
				p.send(route+"?match="+url.QueryEscape("a=~`"+strings.Repeat(`x{990}`, 25)+"`")))
		}
	}
	for _, status := range replies {
		if code := status(); code != 400 && code != 429 {
			t.Errorf("a read got %d", code)
		}
	}
	p.wantWithinCeiling()
}

func TestScrapesAreChargedForTheirPatterns(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	large := "match=" + url.QueryEscape("a=~`[a-z]{1000}[a-z]{1000}`")
	for streams := 0; ; streams++ {
		reply, err := p.client.Get(p.url + "/v1/watch?" + large)
		testtool.Must(t, err)
		defer reply.Body.Close()
		if reply.StatusCode == 429 {
			break
		}
		if streams == 100 {
			t.Fatal("streams are not charged")
		}
	}
	if code, text := p.do("GET", "/metrics/fleet?"+large, ""); code != 429 {
		t.Errorf("a scrape for which there is no room got %d %.80s", code, text)
	}
}
