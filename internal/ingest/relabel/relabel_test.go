package relabel

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"peerstat/internal/figures/summary"
)

func TestRules(t *testing.T) {
	var r Rules
	if !r.KeepsMetric("a") || !r.KeepsLabel("a", "b") {
		t.Error("no rules drop something")
	}
	for flag, list := range map[*Patterns]string{&r.Keep: "api.*, load", &r.Drop: "*.debug.*", &r.DropLabels: "user_*,job:rate:*:pod"} {
		if err := flag.Set(list); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]bool{"api.a/b": true, "load": true, "load1": false, "api.debug.x": false, "xapi.a": false} {
		if r.KeepsMetric(name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
	if r.KeepsLabel("a", "user_id") || !r.KeepsLabel("a", "pod") || r.KeepsLabel("job:rate:5m", "pod") {
		t.Error("the wrong labels are dropped")
	}
}

func TestWhatIsNoPatternIsRefused(t *testing.T) {
	for _, list := range []string{"", " , ", "^api", "(a|b)", "api.+", "route=a", "requests:"} {
		if new(Patterns).Set(list) == nil {
			t.Errorf("%q was taken", list)
		}
	}
}

func FuzzMatch(f *testing.F) {
	f.Add("a*b*b", "abb")
	f.Add("a*a", "a")
	f.Fuzz(func(t *testing.T, pattern, name string) {
		same, err := regexp.Compile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + `$`)
		if err == nil && utf8.ValidString(name) && match(pattern, name) != same.MatchString(name) {
			t.Errorf("%q on %q", pattern, name)
		}
	})
}

func TestValuesThatAreNotTextStayApart(t *testing.T) {
	for _, before := range []string{"caf", strings.Repeat("é\xff", 300)} {
		a, b := Value(before+"\xe9"), Value(before+"\xe8")
		if _, err := summary.NewLabels(map[string]string{"a": a, "b": b}); a == b || err != nil {
			t.Errorf("%q and %q: %v", a, b, err)
		}
	}
}
