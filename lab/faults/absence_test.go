package faults

import (
	"cmp"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Meanwhile replicas add a process's minutes up into hours, and the roster forgets the node.
func TestAPositionOutlastsALongAbsence(t *testing.T) {
	testtool.Long(t)
	type absence struct {
		name string
		// quiet is how long the process outlives its last write.
		quiet time.Duration
		stops bool
		disk  scenario.Disk
		// restored puts back a snapshot from before the last write. No position is then better than its own.
		restored bool
		// again is how long a first successor lasts, if there is one, and between how long the node is away after that.
		again, between time.Duration
	}
	const staying = 4
	absences := []absence{
		{name: "a crash", quiet: time.Second},
		{name: "a crash after a quiet minute", quiet: time.Minute},
		{name: "a stop", stops: true},
		{name: "a stop and an empty disk", stops: true, disk: scenario.EmptyDisk},
		{name: "a crash and a snapshot", quiet: time.Minute, restored: true},
		{name: "two crashes a moment apart", quiet: time.Second, again: 2 * time.Second},
		{name: "two crashes an epoch apart", quiet: time.Second, again: 12 * time.Second},
		{name: "a crash, and one in the epoch of a start", quiet: time.Second, again: 2 * time.Second, between: time.Minute},
	}
	each(t, map[string]time.Duration{"20 minutes": 20 * time.Minute, "68 minutes": 68 * time.Minute, "2 hours": 2 * time.Hour, "3 days": 72 * time.Hour}, func(t *testing.T, away time.Duration) {
		epoch := 10 * time.Second
		if away > 24*time.Hour { // to save CPU
			epoch = time.Minute
		}
		s := inRegions(t, scenario.Options{Epoch: epoch, Epochs: int64((away + 2*time.Hour) / epoch)}, staying+len(absences))
		f := startWith(t, s, sim.Options{Unfed: true})
		last := own.Feeder{ID: "f", Sequence: 2, Position: "last"}
		f.until(f.midway(2))
		for i, a := range absences {
			m := staying + i
			f.retry(m, own.Feeder{ID: "f", Sequence: 1, Position: "first"})
			f.until(f.Now() + f.Length)
			f.Kill(m)
			snapshot := f.Disk(m).Clone()
			f.Start(m, scenario.SameDisk)
			f.retry(m, last)
			if f.until(f.Now() + a.quiet); a.stops {
				f.stop(m)
			} else {
				f.Kill(m)
			}
			if a.restored {
				f.Disk(m).Restore(snapshot)
			}
		}
		f.until(f.Now() + away)
		for i, a := range absences {
			m, want := staying+i, last
			f.until(f.Now().Truncate(f.Length) + f.Length + time.Second)
			if f.Start(m, cmp.Or(a.disk, scenario.SameDisk)); a.again > 0 {
				f.until(f.Now() + a.again)
				f.Kill(m)
				f.until(f.Now() + a.between)
				f.Start(m, scenario.SameDisk)
			}
			if a.restored {
				want.Position = ""
			}
			if got := f.latestOf(m, "f"); got != want {
				t.Errorf("after %s the latest write is %+v, want %+v", a.name, got, want)
			}
		}
	})
}

// latestOf asks for a feeder's last write, as a follower does, until the node is sure of it.
func (f *fleet) latestOf(machine int, feeder string) (latest own.Feeder) {
	f.t.Helper()
	for sure, limit := false, f.Now()+3*time.Minute; !sure; {
		if f.until(f.Now() + 100*ms); f.Now() > limit {
			f.t.Fatalf("#%d is still not sure of its log", machine)
		}
		f.With(machine, func(n *node.Node, now clock.Time) {
			n.ChecksLog(now)
			latest, sure = n.LatestOf(feeder)
		})
	}
	return latest
}
