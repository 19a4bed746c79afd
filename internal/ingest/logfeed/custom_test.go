package logfeed

// This file tests formats that are near a standard one, and logs whose format changes.

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

const served = stamp + `"GET / HTTP/1.1" 200 9`

func TestACustomFormatsWordsKeepTheirNumbersAndKeys(t *testing.T) {
	const state = ` ---- 1/1/0/0/0 0/0 "GET / HTTP/1.1" 30 9 1`
	for _, c := range []struct{ line, label, amount, want string }{
		{proxied + "200 5 HTTP/1.1" + state, "9", "16", "----:2x18"},
		{proxied + "200 5 - - HTTP/1.1" + state, "termination", "18", "----:2x18"},
		{proxied + "200 5 s=a - HTTP/1.1" + state, "10", "18", "HTTP/1.1:2x18"},
		{proxied + "200 5 cost=9 - -" + state, "8", "cost", "9:2x18"},
		{proxied + "200 5 - - cost=9" + state, "status", "cost", "200:2x18"},
		{proxied + "200 5 session=ann -" + state, "session", "17", "ann:2x18"},
		{proxied + "200  5 - -" + state, "status", "17", "200:2x18"},
		{proxied + `200 9 "a b" 7`, "8", "7", "a b:2x18"},
		{strings.Replace(proxied, "web", "site=web", 1) + "200 9 - -" + state, "site", "bytes", "web:2x18"},
		{"192.0.2.1  shop.example" + served, "8", "9", "200:2x18"},
		{"192.0.2.1 55846 - ann" + served, "user", "bytes", "ann:2x18"},
		{"192.0.2.1 - ann cost=9" + served, "status", "cost", "200:2x18"},
	} {
		if got := requestsIn(t, c.label, c.amount, c.line, c.line); got != c.want {
			t.Errorf("the fields %s and %s of %s give %s, want %s", c.label, c.amount, c.line, got, c.want)
		}
	}
}

func TestAChangeOfFormatMovesNoWordUnflagged(t *testing.T) {
	const old = "192.0.2.1 - -" + served
	for _, c := range []struct{ line, field, running string }{
		{"192.0.2.1 - - shop.example" + served, "11", "flagged"},
		{"192.0.2.1 - - cost=9" + served, "cost", "flagged"},
		{"192.0.2.1 - -" + stamp + `"shop.example" 200 9 1 2`, "8", ":1x9"},
	} {
		path := testtool.File(t, old+"\n"+old+"\n")
		s, read := followed(t, path, Metric{Sum: "n", Field: c.field})
		addLines(t, path, c.line+"\n")
		read()
		if taken, _ := s.lines.take(); s.skipped > 0 || decode(t, taken)[0].Counters["n"] != 9 {
			t.Errorf("a new follower makes %s of %s, and skips %d", taken, c.line, s.skipped)
		}
		r, err := NewReader(Config{Metrics: []Metric{{Sum: "n", Field: c.field}}})
		testtool.Must(t, err)
		_, _ = r.add([]byte(old)), r.add([]byte(old)) // They lack the field.
		r.take()
		err = r.add([]byte(c.line))
		if taken, _ := r.take(); (err != nil) != (c.running == "flagged") || err == nil && decode(t, taken)[0].Counters["n"] != 9 {
			t.Errorf("a running follower makes %s, %v of %s", taken, err, c.line)
		}
	}
}

func TestALogThatHasNoLineWithTheKeyIsFlagged(t *testing.T) {
	for line, field := range map[string]string{
		"Connect from 192.0.2.1:55846 to 192.0.2.2:80 (web/HTTP)":  "total_ms",
		"2027/01/10 19:11:43 [notice] 1#1: start worker processes": "cost",
	} {
		if got := requestsIn(t, "status", field, line); got != "flagged" {
			t.Errorf("%s gives %q", line, got)
		}
	}
}

func TestALineThatQuotesGzippedBytesCostsOnlyItself(t *testing.T) {
	var reply bytes.Buffer
	zipper := gzip.NewWriter(&reply)
	_, _ = zipper.Write([]byte(`{"error":"no such order"}`))
	testtool.Must(t, zipper.Close())
	const line = "msg=done cost=1\n"
	path := testtool.File(t, "")
	s, read := followed(t, path, Metric{Sum: "n", Field: "cost"})
	for _, text := range []string{line + "unexpected reply: " + reply.String() + "\n" + line, line, line} {
		addLines(t, path, text)
		read()
	}
	if s.lines.gathered != 4 || s.compression.isOn() {
		t.Errorf("%d lines of 4 count, and it is still flagged: %v", s.lines.gathered, s.compression.isOn())
	}
}

func TestACompressedLogIsFlaggedBeforeItHasALineEnd(t *testing.T) {
	const member = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03\x4b\xe4\x02\x00\x07\xa1\xea\xdd\x02\x00\x00\x00" // of "a\n"
	path := testtool.File(t, "")
	s, read := followed(t, path, Metric{CountLines: "n"})
	addLines(t, path, member)
	if read(); s.lines.gathered > 0 || !s.untold || s.missed != compressed {
		t.Errorf("%d lines count, flagged: %v, and it ends with %q", s.lines.gathered, s.untold, s.missed)
	}
}

func TestAUsersNameInTheFirstLineMovesNoWord(t *testing.T) {
	known.Bug(t, "A client can move the numbered words of a log's first lines", "gives x:1x200", func(t *testing.T) {
		if got := requestsIn(t, "4", "10", "192.0.2.1 - - x"+served); !strings.HasSuffix(got, "x9") && !strings.HasSuffix(got, "flagged") {
			t.Errorf("the user's name gives %s", got)
		}
	})
}
