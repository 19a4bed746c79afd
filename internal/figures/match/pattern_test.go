package match

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"runtime"
	"strings"
	"testing"
)

// memoryOf returns the bytes that f allocates, and how many of them stay in use.
func memoryOf(f func()) (made, kept int) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&before)
	f()
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc), int(after.HeapAlloc) - int(before.HeapAlloc)
}

func TestNoPatternTakesMoreThanItIsCharged(t *testing.T) {
	var optional strings.Builder
	for i := range 450 {
		fmt.Fprintf(&optional, "%c?", 0x400+2*i)
	}
	for name, pattern := range map[string]string{
		"Unicode classes":        strings.Repeat(`\pL`, 5000),
		"one class of many":      "[" + strings.Repeat(`\PL`, 5000) + "]",
		"negated classes":        strings.Repeat(`\S`, 1000),
		"repeats":                strings.Repeat("[a-z]{900}", 2),
		"nested groups":          strings.Repeat("(", 250) + `\pL` + strings.Repeat(")", 250),
		"groups that all match":  strings.Repeat("(.*)", 2500),
		"the most groups":        strings.Repeat("(.*)", 400),
		"many optional letters":  optional.String(),
		"the most Unicode names": strings.Repeat(`\p{Greek}`, maxWide),
	} {
		var set Set
		made, kept := memoryOf(func() {
			set, _ = Parse("a=~`" + pattern + "`")
			set.Matches(func(string) string { return strings.Repeat("a", 256) })
		})
		if made > 16<<20 || kept > set.Size()+64<<10 {
			t.Errorf("%s: %d bytes were allocated, and %d are kept for a charge of %d", name, made, kept, set.Size())
		}
	}
}

func TestCostlyClassesAreRefusedBeforeTheyAreParsed(t *testing.T) {
	for _, class := range []string{`\pL`, `\P{Han}`, "(?i)[B-\U0001e942]", `(?si:[B-\x{1e942}])`} {
		// A parser would stop at the parenthesis.
		if _, err := Parse("a=~`" + strings.Repeat(class, maxWide+1) + ")`"); err == nil || !strings.Contains(err.Error(), "Unicode classes") {
			t.Errorf("%s: got %v", class, err)
		}
		set, err := Parse("a=~`" + strings.Repeat(class, 2) + "`")
		if err != nil {
			t.Errorf("%s: got %v", class, err)
		}
		if _, err := set.With("a=~`" + strings.Repeat(class, maxWide-1) + ")`"); err == nil || !strings.Contains(err.Error(), "Unicode classes") {
			t.Errorf("%s, in two parts: got %v", class, err)
		}
	}
}

func TestPlainMatchersAreStepsThatCanBeStopped(t *testing.T) {
	set, err := Parse(strings.Repeat(`a!="b",`, 2000))
	done := make(chan struct{})
	close(done)
	if err != nil || set.Steps() != 2000 || set.Until(done).Matches(func(string) string { return "" }) {
		t.Errorf("got %d steps and %v", set.Steps(), err)
	}
}

// FuzzPatternsAreAnchoredAsInPrometheus compares with the way that Prometheus anchors, which is by the parsed form.
func FuzzPatternsAreAnchoredAsInPrometheus(f *testing.F) {
	for _, pattern := range []string{`\Qa`, `\\Qa`, `\Q\\Ea`, `\Qa\`, `\Qa\E\Qb`, `\Qa\E|b`, `(?i)A|B`, `(?m)a$`, `(?-s).`, ``, `a|`} {
		for _, value := range []string{"", "a", "ab", `\Qa`, `\a`, `a\`, "b", "a\n", "\n"} {
			f.Add(pattern, value)
		}
	}
	f.Fuzz(func(t *testing.T, pattern, value string) {
		parsed, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
		if err != nil || len(pattern) > 20 {
			return
		}
		m := Matcher{Op: "=~", Value: pattern}
		if err := m.compile(cost{}); err != nil {
			if !strings.Contains(err.Error(), "too large") {
				t.Error(err)
			}
		} else if want := regexp.MustCompile("^(?s:" + parsed.String() + ")$").MatchString(value); m.Matches(value) != want {
			t.Errorf("%q on %q: want %v", pattern, value, want)
		}
	})
}
