package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"peerstat/internal/testtool"
)

func protoField(id protowire.Number, value string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, id, protowire.BytesType), value))
}

// envoyDescriptor returns a call's field for one limit and key, with any further fields.
func envoyDescriptor(limit, key string, more ...string) string {
	return protoField(2, protoField(1, protoField(1, limit)+protoField(2, key))+strings.Join(more, ""))
}

func envoyHits(n uint64) string { return protoField(3, string(protowire.AppendVarint([]byte{8}, n))) }

func TestNothingInEnvoysCallGetsRoundALimit(t *testing.T) {
	t.Parallel()
	const ownLimit, negative = "\x12\x04\b\x63\x10\x04", "\x20\x01"
	config := "limits: [{name: blocked, rate: 0}"
	for _, name := range []string{"api", "export", "tokens"} {
		config += fmt.Sprintf(", {name: %s, quota: 10, per: day, tz: %s}", name, testtool.MiddayZone())
	}
	p := newNetwork(t, 1, "--config", writeFile(t, config+"]")).settle().nodes[0]
	// passed sends a call twenty times.
	passed := func(descriptors ...string) (n int) {
		t.Helper()
		for range 20 {
			if got := callEnvoy(t, p.url, "", strings.Join(descriptors, "")); strings.HasPrefix(got, envoyOK[:2]) {
				n++
			} else if !strings.HasPrefix(got, envoyOver[:2]) {
				t.Fatalf("the call fails: %s", got)
			}
		}
		return n
	}
	hasProblem := func() bool {
		_, status := p.do("GET", "/v1/status", "")
		return strings.Contains(status, "envoy_call_unsupported")
	}
	blocked, long := envoyDescriptor("blocked", "acme"), strings.Repeat("k", 60_000)
	for _, c := range []struct {
		name       string
		call       []string
		want       int
		isReported bool
	}{
		{"a long key beside a denial", []string{blocked, envoyDescriptor("api", long)}, 0, false},
		{"a long key", []string{envoyDescriptor("api", long)}, 10, false},
		{"another long key", []string{envoyDescriptor("api", long+"k")}, 10, false},
		{"an empty key", []string{envoyDescriptor("api", "")}, 10, false},
		{"a key that is no text", []string{envoyDescriptor("api", "\xff")}, 10, false},
		{"a huge cost", []string{envoyDescriptor("api", "huge", envoyHits(1<<63))}, 0, false},
		{"a descriptor twice", slices.Repeat([]string{envoyDescriptor("api", "twice")}, 2), 10, false},
		{"two limits", []string{envoyDescriptor("api", "both"), envoyDescriptor("export", "both", envoyHits(3))}, 3, false},
		{"what the denials have left of one", []string{envoyDescriptor("api", "both")}, 7, false},
		{"and of the other", []string{envoyDescriptor("export", "both")}, 1, false},
		{"a free request", []string{envoyDescriptor("export", "free", envoyHits(0))}, 20, false},
		{"then another key's, which is too large", []string{envoyDescriptor("export", "large", envoyHits(11))}, 0, false},
		{"and has spent nothing", []string{envoyDescriptor("export", "large")}, 10, false},
		{"the first key's, beside a denial", []string{blocked, envoyDescriptor("export", "free", envoyHits(3))}, 0, false},
		{"which has spent nothing either", []string{envoyDescriptor("export", "free")}, 10, false},
		{"a limit of its own", []string{envoyDescriptor("api", "own", ownLimit)}, 10, true},
		{"negative hits", []string{envoyDescriptor("api", "own", negative)}, 0, true},
		{"an unknown limit", []string{envoyDescriptor("apy", "acme"), blocked}, 0, true},
	} {
		if got := passed(c.call...); got != c.want || hasProblem() != c.isReported {
			t.Errorf("%s: %d pass, want %d; a problem is reported: %v", c.name, got, c.want, hasProblem())
		}
	}

	served := 0
	for ; served < 20 && callEnvoy(t, p.url, "", envoyDescriptor("tokens", "acme", envoyHits(0))) == envoyOK; served++ {
		callEnvoy(t, p.url, "", envoyDescriptor("tokens", "acme", envoyHits(3)))
	}
	if served != 4 {
		t.Errorf("a quota of 10 serves %d replies that are each charged 3 afterwards, want 4", served)
	}
}
