package testtool

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Isolated runs the calling test again in a network namespace of its own, after the shell
// commands in setup. It returns true there, and false in the first process once the test has passed.
func Isolated(t *testing.T, setup ...string) bool {
	t.Helper()
	const inside = "PEERSTAT_TEST_ISOLATED"
	if os.Getenv(inside) != "" {
		return true
	}
	t.Parallel()
	unshare := Need(t, "unshare")
	Need(t, "ip")
	Need(t, "tc")
	if out, err := exec.Command(unshare, "-rn", "true").CombinedOutput(); err != nil && os.Getenv("PEERSTAT_REQUIRE_TOOLS") != "1" {
		t.Skipf("needs the right to make a network namespace: %s", out)
	}
	script := "ip link set lo up\n" + strings.Join(setup, "\n") + "\nexec \"$@\""
	cmd := exec.CommandContext(t.Context(), unshare, "-rn", "sh", "-ec", script, "sh", os.Args[0], "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inside+"=1")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}
