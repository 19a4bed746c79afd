package check_test

import (
	"testing"

	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// The crash loses a disk, so some writes are doubtful. That is no licence for a final window to gain one.
func TestAFinalWindowThatGrowsWithNoSignIsFound(t *testing.T) {
	t.Parallel()
	for name, amended := range map[string]int64{"with no sign": 0, "with an amendment": 1} {
		rec := crashAndCut(t, scenario.EmptyDisk, nil)
		before, after := &rec.Processes[0].Audits[0].Windows[0], &rec.Processes[0].Audits[1].Windows[0]
		*after = *before
		before.Final, after.Final, before.WrittenOff, after.WrittenOff = true, true, 0, 0
		before.Writes--
		if after.Amended += amended; breaks(rec, check.Finality) != (amended == 0) {
			t.Errorf("a final window that grows %s is misjudged", name)
		}
	}
}

func TestALostDiskExcusesOnlyTheWaitForItsOwnNode(t *testing.T) {
	t.Parallel()
	for machine, isExcused := range map[int]bool{1: true, 2: false} {
		rec := crashAndCut(t, scenario.EmptyDisk, nil)
		w := &rec.Processes[0].Audits[0].Windows[0]
		w.Final, w.Owed, w.WaitingFor = false, 1, []check.Name{{Region: rec.Scenario.RegionName(machine), Node: rec.Scenario.Nodes[machine].Name}}
		if breaks(rec, check.NothingOwed) == isExcused {
			t.Errorf("a wait for #%d is misjudged", machine)
		}
	}
}
