// Package testtool holds what tests of real programs share: finding one, running it, and waiting.
//
// The suite passes with only Go installed, because a test that needs another program skips
// without it. With PEERSTAT_REQUIRE_TOOLS=1, as in CI, it fails instead.
package testtool

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// Patience bounds every wait. It is no measure of speed.
const Patience = 30 * time.Second

// Must ends the test if there is an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// File returns the path of a new file that holds the text. Only its owner may read it, as a key or a token needs.
func File(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	Must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Eventually calls check until it is done, or ends the test with its last complaint.
func Eventually(t testing.TB, check func() (done bool, complaint string)) {
	t.Helper()
	Within(t, Patience, check)
}

// Within is Eventually with a limit of its own.
func Within(t testing.TB, limit time.Duration, check func() (done bool, complaint string)) {
	t.Helper()
	for deadline := time.Now().Add(limit); ; time.Sleep(20 * time.Millisecond) {
		done, complaint := check()
		if done {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(complaint)
		}
	}
}

// Need returns the path of the program, or ends the test if it is not on PATH.
func Need(t testing.TB, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err == nil {
		return path
	}
	// This keeps a missing tool from passing as a skip; it has no measured gain, and no journal entry. It is off so that the tests need
	// only Go. Set it wherever .ci/tools has run, as .ci/run does.
	if os.Getenv("PEERSTAT_REQUIRE_TOOLS") == "1" {
		t.Fatalf("PEERSTAT_REQUIRE_TOOLS=1 and %s is missing: %v", program, err)
	}
	t.Skipf("needs %s on PATH; .ci/run installs it", program)
	return ""
}

// Override returns an agent's command with only the last --bind, --http and --key-file, for harnesses whose tests
// replace their defaults. The agent would serve both, or refuse the second.
func Override(command []string) (kept []string) {
	for i := 0; i < len(command); i++ {
		flag, _, hasValue := strings.Cut(command[i], "=")
		isSame := func(arg string) bool { return arg == flag || strings.HasPrefix(arg, flag+"=") }
		switch {
		case !slices.Contains([]string{"--bind", "--http", "--key-file"}, flag) || !slices.ContainsFunc(command[i+1:], isSame):
			kept = append(kept, command[i])
		case !hasValue:
			i++
		}
	}
	return kept
}
