package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// backups are nodes, each with a feeder that notes its position, and a spare machine for each one's copy.
type backups struct {
	*fleet
	stores  []int
	isCopy  bool
	numbers map[int]uint64
}

func withBackups(t *testing.T, perRegion int) *backups {
	s, b := inRegions(t, ordinary, perRegion, perRegion, perRegion), &backups{numbers: map[int]uint64{}}
	for m := range 3 * perRegion {
		b.stores = append(b.stores, s.AddSpare(m, s.Nodes[m].Region))
	}
	b.fleet = startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.SavedCopy = b.isCopy }})
	b.Cut(scenario.Nodes(b.stores...))
	b.until(b.midway(8))
	return b
}

func (b *backups) feed(position string) {
	for _, m := range b.all {
		b.numbers[m]++
		b.retry(m, own.Feeder{ID: "f", Sequence: b.numbers[m], Position: position})
	}
}

// copyDisk backs up a node that has stopped.
func (b *backups) copyDisk(m int) {
	b.Do(scenario.Event{Action: scenario.Start, Node: b.stores[m], Disk: scenario.SameDisk, DiskOf: m})
	b.Kill(b.stores[m])
}

func (b *backups) restore(m int) {
	b.isCopy = true
	b.Do(scenario.Event{Action: scenario.Start, Node: m, Disk: scenario.SameDisk, DiskOf: b.stores[m]})
	b.isCopy = false
}

func (b *backups) latestOn(m int) (latest own.Feeder, sure bool) {
	b.With(m, func(n *node.Node, now clock.Time) {
		n.ChecksLog(now)
		latest, sure = n.LatestOf("f")
	})
	return latest, sure
}

// restoreAll starts the copies so many seconds apart, and has an operator vouch for them. No feeder may be answered before that.
func (b *backups) restoreAll(after time.Duration, seconds int) {
	b.until(b.Now() + after)
	for _, m := range b.all {
		b.restore(m)
		for range seconds {
			b.until(b.Now() + time.Second)
			for started := range m + 1 {
				if latest, sure := b.latestOn(started); sure {
					b.t.Fatalf("with %d copies started, #%d gives %+v", m+1, started, latest)
				}
			}
		}
	}
	b.until(b.Now() + 30*time.Second)
	b.With(0, func(n *node.Node, now clock.Time) { testtool.Must(b.t, n.ForgetSeeds(now)) })
}

// wantPosition waits for a node to give one.
func (b *backups) wantPosition(m int, want string) {
	b.t.Helper()
	for limit := b.Now() + 4*time.Minute; b.Now() < limit; b.until(b.Now() + time.Second) {
		if latest, sure := b.latestOn(m); sure {
			if latest.Position != want {
				b.t.Errorf("#%d gives %+v, want the position %q", m, latest, want)
			}
			return
		}
	}
	b.t.Errorf("#%d gives no position", m)
}

var agesOfBackups = map[string]time.Duration{"at once": 5 * time.Second, "after ten minutes": 10 * time.Minute, "after nine hours": 9 * time.Hour}

// Only the last copy has the later writes of the others, and it is no replica of most of them.
func TestACopyGivesNoPositionFromWhichItsOriginalReadOn(t *testing.T) {
	testtool.Long(t)
	each(t, agesOfBackups, func(t *testing.T, age time.Duration) {
		b := withBackups(t, 6)
		b.feed("old")
		for _, m := range b.all {
			if m == len(b.all)-1 {
				b.feed("new")
				b.until(b.Now() + time.Minute)
			}
			b.stop(m)
			b.copyDisk(m)
			b.Start(m, scenario.SameDisk)
			b.until(b.Now() + 15*time.Second)
		}
		for _, m := range b.all {
			b.CutPower(m)
		}
		b.restoreAll(age, 4)
		for m := range len(b.all) - 1 {
			b.wantPosition(m, "")
			if !b.writeNamed(m, own.Feeder{ID: "f", Sequence: 1}).Duplicate {
				t.Errorf("#%d takes a number again", m)
			}
		}
	})
}

func TestCopiesOfAFleetThatStopsAndStartsTogetherGiveTheirPositions(t *testing.T) {
	each(t, agesOfBackups, func(t *testing.T, age time.Duration) {
		b := withBackups(t, 2)
		b.feed("here")
		for _, m := range b.all {
			b.Stop(m)
		}
		b.until(b.Now() + scenario.StopWithin)
		for _, m := range b.all {
			b.copyDisk(m)
		}
		b.restoreAll(age, 0)
		for _, m := range b.all {
			b.wantPosition(m, "here")
		}
	})
}

func TestACopyThatIsStartedInsideACutWaitsForItsFleet(t *testing.T) {
	each(t, map[string]string{"the original ran on": "", "the folder was only moved": "old"}, func(t *testing.T, want string) {
		b := withBackups(t, 2)
		b.feed("old")
		b.stop(5)
		if b.copyDisk(5); want == "" {
			b.Start(5, scenario.SameDisk)
			b.until(b.Now() + 30*time.Second)
			b.feed("new")
			b.until(b.Now() + time.Minute)
			b.CutPower(5)
		}
		heal := b.Cut(scenario.Nodes(4, 5))
		b.until(b.Now() + 40*time.Second) // Its one peer no longer has the news.
		b.restore(5)
		for range 30 {
			b.until(b.Now() + 10*time.Second)
			if latest, sure := b.latestOn(5); sure {
				t.Fatalf("inside the cut it gives %+v", latest)
			}
		}
		heal()
		b.wantPosition(5, want)
	})
}
