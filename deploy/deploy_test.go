// Package deploy tests the files that operators install. It holds no code.
package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(testtool.Need(t, program), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, out)
	}
	return string(out)
}

func TestExampleConfig(t *testing.T) {
	run(t, "promtool", "check", "config", "prometheus/prometheus.yml")
}

func TestAlertRules(t *testing.T) {
	testtool.Long(t)
	run(t, "promtool", "test", "rules", "prometheus/alerts_test.yml", "prometheus/slo_test.yml", "prometheus/agent-rules_test.yml")
}

func TestUnit(t *testing.T) {
	unit, err := os.ReadFile("debian/peerstat.service")
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(unit), "ProcSubset=pid") {
		t.Error("the unit hides the boot id, by which a node knows that its predecessor has ended")
	}
	// The check wants the program to exist.
	path := filepath.Join(t.TempDir(), "peerstat.service")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(unit), "/usr/bin/peerstat", "/bin/true")), 0o644); err != nil {
		t.Fatal(err)
	}
	// A misspelt setting is only a warning.
	if out := run(t, "systemd-analyze", "verify", "--man=false", path); strings.Contains(out, "peerstat.service") {
		t.Error(out)
	}
	run(t, "systemd-analyze", "security", "--offline=true", "--threshold=15", path)
}
