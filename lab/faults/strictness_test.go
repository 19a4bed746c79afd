package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
)

// failures collects what a test reports.
type failures struct {
	testing.TB
	lines []string
}

func (f *failures) Error(args ...any)                 { f.lines = append(f.lines, fmt.Sprint(args...)) }
func (f *failures) Errorf(format string, args ...any) { f.Error(fmt.Sprintf(format, args...)) }

func TestAKnownBugCannotExcuseADoubleCountBesideLateAnswers(t *testing.T) {
	late := slices.Repeat([]check.Violation{{Rule: check.Convergence}}, 20)
	for name, c := range map[string]struct {
		violations []check.Violation
		unexcused  bool
	}{
		"late answers":            {late, false},
		"and then a double count": {append(slices.Clone(late), check.Violation{Rule: check.ExactlyOnce}), true},
	} {
		reported := &failures{TB: t}
		failOn(reported, c.violations)
		if output := strings.Join(reported.lines, "\n"); output == "" || known.IsUnexcused(output) != c.unexcused {
			t.Errorf("%s: the report is %q", name, output)
		}
	}
}
