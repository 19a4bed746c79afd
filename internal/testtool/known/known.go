// Package known runs the tests that are expected to fail, each of which shows one of the issues in docs/known-issues.md.
//
// Package testing cannot take a failure back, so the test's body runs in a second process of the same test program.
// To see it fail by itself, set PEERSTAT_KNOWN_ISSUE to the test's full name.
package known

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// direct names the test whose body this process runs.
const direct = "PEERSTAT_KNOWN_ISSUE"

// Bug runs a body that always fails, and prints something that matches the pattern symptom. The issue is the title of its entry there.
// The test fails once the body passes, or fails in another way.
func Bug(t *testing.T, issue, symptom string, body func(*testing.T)) {
	t.Helper()
	run(t, issue, symptom, body, t.Errorf)
}

// Limit is Bug for a behaviour that no design avoids, or that is within a stated tolerance. The title is that of its entry in docs/limits.md.
// The test fails if the behaviour gets worse, or if the entry is no longer true.
func Limit(t *testing.T, title, symptom string, body func(*testing.T)) {
	t.Helper()
	run(t, title, symptom, body, t.Errorf)
}

// IsPlaying reports whether this process runs the body of Bug or Limit.
func IsPlaying() bool { return os.Getenv(direct) != "" }

// unexcused marks a failure that no known issue covers.
const unexcused = "no known issue excuses this"

// Errorf is t.Errorf for a failure that must fail the test even beside the symptom in the body of Bug, such as a figure that is too high.
func Errorf(t testing.TB, format string, args ...any) {
	t.Helper()
	t.Errorf(unexcused+": "+format, args...)
}

// IsUnexcused reports whether a test's output has a failure of Errorf.
func IsUnexcused(output string) bool { return strings.Contains(output, unexcused) }

func run(t *testing.T, issue, symptom string, body func(*testing.T), unexpected func(format string, args ...any)) {
	t.Helper()
	if os.Getenv(direct) == t.Name() {
		body(t)
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", only(t.Name()))
	cmd.Env = append(cmd.Environ(), direct+"="+t.Name())
	output, err := cmd.CombinedOutput()
	shown := regexp.MustCompile(".*(?:" + symptom + ").*").Find(output)
	_, failed := errors.AsType[*exec.ExitError](err)
	switch {
	case IsUnexcused(string(output)):
		unexpected("known issue %q: the test failed in another way too:\n%s", issue, output)
	case failed && shown != nil:
		t.Logf("known issue %q: %s", issue, strings.TrimSpace(string(shown)))
	case failed:
		unexpected("known issue %q: the test failed without printing %q:\n%s", issue, symptom, output)
	case err != nil:
		t.Fatal(err)
	case strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("%s", output)
	default:
		unexpected("known issue %q did not show. If it is mended, make this an ordinary test and take the entry out of docs/known-issues.md and the README.", issue)
	}
}

// only returns the pattern for -test.run that selects one test or subtest.
func only(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}
