// Package fleettest runs real agent processes for a test. The agents are the
// test binary itself, acting as the peerstat command, so the package under test needs
//
//	func TestMain(m *testing.M) { fleettest.Main(m) }
package fleettest

import (
	"os"
	"strings"
	"testing"
	"time"

	"peerstat/internal/cli"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/check"
	"peerstat/lab/fleet"
	"peerstat/lab/scenario"
)

// Main acts as the peerstat command if the first argument is not a flag, and otherwise runs the tests.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Execute(cli.Root(cli.AgentCommand(func() (engine.Factory, error) { return rollcall.New, nil }))))
	}
	// Under the race detector a process sleeps for a second at exit, which would count against an agent's time to stop.
	if err := os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// Command returns a peerstat command line with the given arguments.
func Command(t testing.TB, args ...string) []string {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return append([]string{self}, args...)
}

// Scenario returns the scenario that the options describe, with epochs of 2 s unless they say otherwise.
func Scenario(t testing.TB, o scenario.Options) *scenario.Scenario {
	t.Helper()
	if o.Epoch == 0 {
		o.Epoch = 2 * time.Second
	}
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Start launches a scenario's agents, each with the given extra flags, and closes them when the test ends.
func Start(t testing.TB, s *scenario.Scenario, flags ...string) *fleet.Fleet {
	t.Helper()
	f, err := fleet.Start(t.Context(), s, fleet.Options{Command: append(Command(t, "agent"), flags...)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	})
	return f
}

// Check waits until an epoch is final, and fails the test if any answer so far breaks a promise.
func Check(t testing.TB, f *fleet.Fleet, epoch int64) *check.Report {
	t.Helper()
	if err := f.AwaitFinal(epoch); err != nil {
		t.Fatal(err)
	}
	report := check.Run(f.Record())
	for _, violation := range report.Violations {
		t.Error(violation)
	}
	return report
}
