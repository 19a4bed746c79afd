package endtoend

import (
	"testing"

	"github.com/prometheus/procfs"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// Most of it is the program's file, and how much of that is resident is up to the kernel.
func TestAnIdleAgentTakesUnder20MB(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Race(t, "An idle agent takes over 20 MB", `MB resident`, func(t *testing.T) {
		proc, err := procfs.NewProc(countedAgent(t).Process.Process.Pid)
		if err != nil {
			t.Skip("this system has no /proc")
		}
		status, err := proc.NewStatus()
		testtool.Must(t, err)
		if status.VmRSS > 20e6 {
			t.Errorf("it has %.1f MB resident, of which %.1f are private", float64(status.VmRSS)/1e6, float64(status.RssAnon)/1e6)
		}
	})
}
