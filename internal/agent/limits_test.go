package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/base/calendar"
	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/limit"
	"peerstat/internal/testtool"
)

// gateWithQuota returns a gate that is alone, and gives each key a quota of 1.
func gateWithQuota() *limit.Gate {
	gate, yes, no := limit.NewGate(time.Second, 1), func() bool { return true }, func() bool { return false }
	s := limit.NewService(limit.Host{Epochs: clock.Epochs{Length: time.Second}, Now: &clock.Time{Wall: time.Hour}, Alone: yes, Stopping: no, Problem: func(_, _ string) {}}, gate)
	s.Use([]limit.Rule{{Name: "api", Plan: limit.Plan{Rate: limit.Unlimited, Quota: 1}, Per: calendar.Day, Zone: time.UTC}})
	s.Step()
	return gate
}

func TestALedgerKeepsWhatIsSpentBeforeAndAfterARewrite(t *testing.T) {
	verdict := func(gate *limit.Gate, key string) limit.Verdict {
		d, err := gate.Allow(clock.Time{}, "api", key, 1)
		testtool.Must(t, err)
		return d.Verdict
	}
	gate, log := gateWithQuota(), &ledgerLog{dir: store.NewDir(t.TempDir()), room: 1}
	defer log.dir.Close()
	keys := []string{"appended", "rewritten", "appended again"}
	for _, key := range keys {
		verdict(gate, key)
		testtool.Must(t, log.save(&gate.Ledger))
	}
	file, err := log.dir.Read(ledgerFile)
	testtool.Must(t, err)
	next := gateWithQuota()
	testtool.Must(t, next.Ledger.Restore(file, false, time.Now().Unix()))
	for _, key := range keys {
		if verdict(next, key) != limit.OverQuota {
			t.Errorf("the key that was %s has its quota again", key)
		}
	}
}

// A script may rotate keys in well under ledgerGap. A folder whose stamp missed the middle steps would pass for another fleet's.
func TestALedgerIsStampedAtOnceWhenKeysChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, gate := &Agent{}, gateWithQuota()
		a.limits.gate.Store(gate)
		began := time.Now()
		a.restampLedger()
		if a.limits.awaitChange(&gate.Ledger, false); time.Since(began) > urgentGap {
			t.Errorf("the next save is after %v", time.Since(began))
		}
	})
}
