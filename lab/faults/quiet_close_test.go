package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// storingFleet is a calm fleet that notes when one machine makes its own rows, or stores those of another level.
func storingFleet(t *testing.T, machine int, level settle.Level) (f *fleet, storedAt *[]time.Duration) {
	storedAt = new([]time.Duration)
	note := func(key settle.Key) {
		if f != nil && key.Level == level {
			*storedAt = append(*storedAt, f.Now())
		}
	}
	f = startWith(t, inRegions(t, ordinary, 8), sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
		if m == machine && level == settle.Process {
			cfg.OwnRow = func(row settle.Row) { note(row.Key) }
		} else if m == machine {
			cfg.Rows = keptRows{cfg.Rows, note}
		}
	}})
	return f, storedAt
}

// stepTo runs in short steps, so that the fleet's time is about that of each event.
func (f *fleet) stepTo(at time.Duration) {
	for f.Now() < at {
		f.until(min(f.Now()+50*ms, at))
	}
}

// strainFor has a machine run late at the two closes before an epoch's.
func (f *fleet) strainFor(machine int, epoch int64) {
	for before := epoch - 2; before < epoch; before++ {
		f.until(f.Close(before) - 100*ms)
		f.Pause(machine)
		f.until(f.Close(before) + 100*ms)
		f.Resume(machine)
	}
}

func TestACalmEpochStoresAnswersOnlyAtTheDeadline(t *testing.T) {
	t.Parallel()
	f, storedAt := storingFleet(t, 3, settle.Answer)
	f.until(f.midway(6))
	*storedAt = nil
	f.stepTo(f.midway(9))
	if isOff := func(at time.Duration) bool { return (at%f.Length - f.Length/2).Abs() > 200*ms }; len(*storedAt) != 6 || slices.ContainsFunc(*storedAt, isOff) {
		t.Errorf("in three epochs it stored answers at %v", *storedAt)
	}
}

func TestOnlyAStrainedNodeMakesItsRowAfterTheAnswer(t *testing.T) {
	each(t, map[string]time.Duration{"calm": 0, "strained": 1500 * ms}, func(t *testing.T, want time.Duration) {
		const m, epoch = 3, 7
		f, storedAt := storingFleet(t, m, settle.Process)
		if want > 0 {
			f.strainFor(m, epoch)
		}
		f.until(f.midway(epoch))
		f.confirm(f.all)
		*storedAt = nil
		f.stepTo(f.Close(epoch) + 3*time.Second)
		if len(*storedAt) != 1 || ((*storedAt)[0]-f.Close(epoch)-want).Abs() > 200*ms {
			t.Errorf("it made its row at %v, and the close was at %v", *storedAt, f.Close(epoch))
		}
	})
}

func TestAStrainedNodeThatLosesPowerBeforeItHasMadeItsRowLosesNoWrite(t *testing.T) {
	t.Parallel()
	const m, epoch = 3, 7
	f, storedAt := storingFleet(t, m, settle.Process)
	f.strainFor(m, epoch)
	f.until(f.midway(epoch))
	f.confirm(without(f.all, m))
	f.writeRoutes(m, 600) // and one request
	*storedAt = nil
	f.stepTo(f.Close(epoch) + 200*ms) // Its labelled metrics have yet to leave too.
	if f.CutPower(m); len(*storedAt) > 0 {
		t.Fatalf("it has made its row at %v", *storedAt)
	}
	f.startAll([]int{m}, scenario.SameDisk)
	f.wantWindow(f.minutesOf(epoch, epoch), f.all, counts{"requests": len(f.all), "hits": 600})
}
