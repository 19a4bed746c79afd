package statsd

import (
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
)

func TestAGaugeThatSeveralSendersSetIsFlagged(t *testing.T) {
	// A case is epochs of lines, each after the last byte of its address and its port.
	for name, c := range map[string]struct{ epochs, whole string }{
		"two hosts":                {"1:1>g:100|g 2:1>g:28|g / 1:1>g:100|g 2:1>g:28|g", "--"},
		"two containers":           {"1:1>g:100|g|c:aa 1:1>g:28|g|c:bb", "-"},
		"two sockets, in turn":     {"1:1>g:100|g 1:2>g:28|g 1:1>g:100|g", "-"},
		"workers, once an epoch":   {"1:1>g:1|g 1:2>g:2|g 1:3>g:3|g 1:4>g:4|g / 1:1>g:1|g 1:2>g:2|g 1:3>g:3|g 1:4>g:4|g", "+-"},
		"in alternate epochs":      {"1:1>g:1|g / 1:2>g:2|g / 1:1>g:1|g / 1:2>g:2|g", "++--"},
		"one has gone":             {"1:1>g:1|g 2:1>g:2|g / 1:1>g:1|g / 1:1>g:1|g", "--+"},
		"a script":                 {"1:1>g:1|g 1:2>g:2|g 1:3>g:3|g / 1:4>g:4|g 1:5>g:5|g", "++"},
		"a successor":              {"1:1>g:1|g|c:aa / 2:1>g:2|g|c:bb / 2:1>g:2|g|c:bb", "+++"},
		"changes from all":         {"1:1>g:0|g 2:1>g:+1|g 1:1>g:+1|g 2:1>g:-1|g", "+"},
		"a tag each":               {"1:1>g:1|g|#pod:a 2:1>g:2|g|#pod:b 1:1>g:1|g|#pod:a", "+"},
		"a change of a shared one": {"1:1>g:1|g 2:1>g:2|g / 1:1>g:+1|g", "--"},
	} {
		l, sink := newListener(t, time.Second)
		whole := ""
		for i, epoch := range strings.Split(c.epochs, " / ") {
			now := time.Unix(int64(1000+i), 0)
			for _, sent := range strings.Fields(epoch) {
				from, line, _ := strings.Cut(sent, ">")
				l.datagramFrom("127.0.0."+from, line, now, now)
			}
			m := sink.CloseEpoch().Metric(summary.Gauge, "g")
			whole += "-+"[m.Whole() : m.Whole()+1]
		}
		if whole != c.whole || strings.Contains(whole, "-") != strings.Contains(sink.Problems()[problemCode], "several senders") {
			t.Errorf("%s: got %s, want %s; problems: %v", name, whole, c.whole, sink.Problems())
		}
	}
}

func TestARepeatedTagThatIsDroppedCostsNothing(t *testing.T) {
	l, sink := newListener(t, time.Second, func(c *Config) { c.Rules.DropLabels = relabel.Patterns{"team"} })
	l.feed("deploys:3|c|#team:red,team:blue")
	if got := describe(sink.Peek()); got != "counter deploys=3" {
		t.Error(got)
	}
}
