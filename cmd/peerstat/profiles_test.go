package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestARevokedOperatorsTraceEnds(t *testing.T) {
	t.Parallel()
	operator := seal.NewKey()
	tokens := writeFile(t, operator)
	// The token may still read, which is not enough.
	p := newNetwork(t, 1, "--profiles", "--token-file", tokens, "--read-token-file", writeFile(t, operator)).nodes[0]
	r, err := http.NewRequest("GET", p.url+"/debug/pprof/trace?seconds=600", nil)
	testtool.Must(t, err)
	r.SetBasicAuth("", operator)
	reply, err := p.client.Do(r)
	testtool.Must(t, err)
	defer reply.Body.Close()
	testtool.Must(t, os.WriteFile(tokens, []byte(seal.NewKey()), 0o600))
	p.Signal(t, syscall.SIGHUP)
	if _, err := io.Copy(io.Discard, reply.Body); os.IsTimeout(err) || reply.StatusCode != 200 {
		t.Errorf("the trace got %d and %v", reply.StatusCode, err)
	}
}

func TestProfilesShowNoFlags(t *testing.T) {
	t.Parallel()
	target := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(target.Close)
	p := newNetwork(t, 1, "--profiles", "--scrape-gauge", "up", "--scrape", strings.Replace(target.URL, "//", "//user:hunter2@", 1)).nodes[0]
	if code, text := p.do("GET", "/debug/pprof/cmdline", ""); code != 200 || text != os.Args[0] {
		t.Errorf("got %d %q", code, text)
	}
}
