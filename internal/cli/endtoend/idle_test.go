package endtoend

import (
	"testing"

	"github.com/prometheus/procfs"

	"peerstat/internal/testtool"
)

// The rest of its resident memory is the program's file. Agents share that, and how much of it is resident is up to the kernel.
func TestAnIdleAgentHasUnder8MBOfPrivateMemory(t *testing.T) {
	t.Parallel()
	proc, err := procfs.NewProc(countedAgent(t).Process.Process.Pid)
	if err != nil {
		t.Skip("this system has no /proc")
	}
	status, err := proc.NewStatus()
	testtool.Must(t, err)
	if status.RssAnon > 8e6 {
		t.Errorf("it has %.1f MB resident, of which %.1f are private", float64(status.VmRSS)/1e6, float64(status.RssAnon)/1e6)
	}
}
