package faults

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// follower stands in for an agent's own. Its log gains a line in each millisecond, so a position is a time.
type follower struct {
	// opened is where this process's follower opened the log, and at where it has come to once it has been told where to go on.
	opened, at time.Duration
	sequence   uint64
	// taken is how far any process has taken the log. A crash that took the disk may have lost the lines up to excused.
	taken, excused time.Duration
	// This process's writes after sent are of one epoch, so nobody else has them before that closes.
	sent  time.Duration
	epoch int64
}

// follow runs for a time with a follower on each machine, and demands that each write begins where the last one ended.
func (f *fleet) follow(followers map[int]*follower, d time.Duration) {
	f.t.Helper()
	for until := f.Now() + d; f.Now() < until; f.until(min(f.Now()+200*ms, until)) {
		for _, m := range f.all {
			if l := followers[m]; l != nil && f.Running(m) {
				f.stepFollower(m, l)
			}
		}
	}
}

func (f *fleet) stepFollower(m int, l *follower) {
	f.t.Helper()
	if l.opened == 0 {
		l.opened = f.Now()
	}
	f.With(m, func(n *node.Node, now clock.Time) {
		if l.at != 0 {
			return
		}
		n.NoteStart(now, "f", fmt.Sprint(int64(l.opened)))
		n.ChecksLog(now)
		if latest, sure := n.LatestOf("f"); sure {
			at, _ := strconv.ParseInt(latest.Position, 10, 64)
			l.at, l.sequence = cmp.Or(time.Duration(at), l.opened), latest.Sequence
		}
	})
	if l.at == 0 {
		return
	}
	switch taken := f.writeNamed(m, own.Feeder{ID: "f", Sequence: l.sequence + 1, Position: fmt.Sprint(int64(f.Now()))}); {
	case taken.Duplicate:
		l.at = 0
	case !taken.Counted:
	case l.taken != 0 && (l.at < l.taken || l.at > max(l.taken, l.excused)):
		f.t.Fatalf("at %v #%d goes on from %v, and its log had been taken up to %v", f.Now(), m, l.at, l.taken)
	default:
		if open := f.At(f.Now()); open != l.epoch {
			l.sent, l.epoch = l.at, open
		}
		l.at, l.taken, l.sequence = f.Now(), f.Now(), l.sequence+1
	}
}

// startFollowed starts a process, whose follower opens the log at once.
func (f *fleet) startFollowed(m int, disk scenario.Disk, l *follower) {
	f.Start(m, disk)
	l.opened, l.at, l.epoch = f.Now(), 0, 0
}

// loseDisk follows a crash that takes the disk. The lines that only it had may be read again.
func (f *fleet) loseDisk(l *follower) {
	if l.epoch == f.At(f.Now()) {
		l.taken = l.sent
	}
}

func (f *fleet) wantCaughtUp(followers map[int]*follower) {
	f.t.Helper()
	for limit := f.Now() + 3*time.Minute; ; f.follow(followers, time.Second) {
		behind := -1
		for m, l := range followers {
			if l.at == 0 || l.at < f.Now()-time.Second {
				behind = m
			}
		}
		if behind < 0 {
			return
		} else if f.Now() > limit {
			f.t.Fatalf("#%d takes no lines", behind)
		}
	}
}

// Seeds that come back together know nothing of the nodes that have stayed, until one of those calls.
func TestFollowersGoOnWhenAllTheSeedsComeBackOnEmptyDisks(t *testing.T) {
	testtool.Long(t)
	type deploy struct {
		stay int
		// They are down for at least so long, and come back early before a close.
		down, early time.Duration
	}
	deploys := map[string]deploy{}
	for _, stay := range []int{1, 2, 5, 9} {
		for _, down := range []time.Duration{0, 4 * time.Second, 22 * time.Second} {
			for _, early := range []time.Duration{300 * ms, time.Second, 2500 * ms, 4 * time.Second, 6 * time.Second} {
				deploys[fmt.Sprintf("%d stay, the others are down for %v and back %v before a close", stay, down, early)] = deploy{stay, down, early}
			}
		}
	}
	each(t, deploys, func(t *testing.T, c deploy) {
		s := inRegions(t, scenario.Options{Epochs: 40, Loss: new(0.05), Seed: uint64(c.early + c.down)}, 4, 4, 4)
		f, going, followers := startWith(t, s, sim.Options{Unfed: true}), span(0, 12-c.stay), map[int]*follower{}
		for _, m := range going {
			followers[m] = new(follower)
		}
		f.follow(followers, f.Open(8)-c.early-c.down-2*time.Second)
		f.stop(going...)
		f.until(max(f.Now(), f.Open(8)-c.early))
		for _, m := range going {
			f.startFollowed(m, scenario.EmptyDisk, followers[m])
		}
		f.wantCaughtUp(followers)
	})
}

// Each process but the last may end before it knows its position. Only a crash that takes the disk may lose lines, and none may be read twice.
func TestAFollowerGoesOnThroughProcessesThatNeverLearntItsPosition(t *testing.T) {
	testtool.Long(t)
	draws := map[string]uint64{}
	for draw := range uint64(120) {
		draws[fmt.Sprint(draw)] = draw
	}
	each(t, draws, func(t *testing.T, draw uint64) {
		const m = 5
		f := startWith(t, inRegions(t, scenario.Options{Epochs: 120, Seed: draw}, 6), sim.Options{Unfed: true})
		random, l := rand.New(rand.NewPCG(draw, 3)), new(follower)
		followers := map[int]*follower{m: l}
		f.follow(followers, f.midway(3))
		for range 4 {
			disk, how := scenario.SameDisk, random.IntN(5)
			if how < 2 {
				f.stop(m)
			} else {
				f.Kill(m)
			}
			if how == 2 {
				f.loseDisk(l)
			}
			if how == 0 || how == 2 {
				disk = scenario.EmptyDisk
			}
			f.until(f.Now() + time.Duration(random.IntN(2))*13*time.Second)
			if f.startFollowed(m, disk, l); how == 2 {
				l.excused = l.opened
			}
			t.Logf("at %v, after way %d to go", f.Now(), how)
			switch lasts := []time.Duration{ms, time.Second, 12 * time.Second, 16 * time.Second, 35 * time.Second}[random.IntN(5)]; {
			case how == 2:
				f.follow(followers, max(lasts, time.Second)) // The start is synced within a second.
			case random.IntN(3) == 0:
				f.until(f.Now() + lasts) // The follower is a command, which is down meanwhile.
			default:
				f.follow(followers, lasts)
			}
		}
		f.wantCaughtUp(followers)
	})
}

// The snapshot has the place at which the log was opened, and lines after that have counted since.
func TestASnapshotFromTheWaitForAPositionHasNoLineReadTwice(t *testing.T) {
	type life struct {
		lasts time.Duration
		stops bool
	}
	each(t, map[string]life{
		"a stop at once": {stops: true}, "a later stop": {time.Minute, true},
		"a crash in the next epoch": {lasts: 10 * time.Second}, "a later crash": {lasts: time.Minute},
	}, func(t *testing.T, c life) {
		const m = 5
		f, l := startWith(t, inRegions(t, scenario.Options{Epochs: 80}, 6), sim.Options{Unfed: true}), new(follower)
		followers := map[int]*follower{m: l}
		f.follow(followers, f.midway(3))
		f.Kill(m)
		f.startFollowed(m, scenario.EmptyDisk, l)
		l.excused = l.opened
		f.follow(followers, 2*time.Second)
		snapshot := f.Disk(m).Clone()
		f.wantCaughtUp(followers)
		if f.follow(followers, f.Length-f.Now()%f.Length+c.lasts/2); c.stops {
			f.stop(m)
		} else {
			f.Kill(m)
		}
		f.Disk(m).Restore(snapshot)
		if f.startFollowed(m, scenario.SameDisk, l); !c.stops {
			l.excused = l.opened
		}
		f.wantCaughtUp(followers)
	})
}

// The namesakes have no follower. One that crashes cannot say so.
func TestAFollowerGoesOnAfterNamesakesHaveStopped(t *testing.T) {
	testtool.Long(t)
	type absence struct{ cut, idle, lasts time.Duration }
	absences := map[string]absence{}
	for _, lasts := range []time.Duration{12 * time.Second, 70 * time.Second, 3 * time.Minute} {
		absences[fmt.Sprint("a crash, and namesakes of ", lasts)] = absence{lasts: lasts}
		absences[fmt.Sprint("a crash in a cut, and namesakes of ", lasts)] = absence{cut: 45 * time.Second, lasts: lasts}
		absences[fmt.Sprint("a crash while idle, and namesakes of ", lasts)] = absence{idle: 45 * time.Second, lasts: lasts}
	}
	each(t, absences, func(t *testing.T, c absence) {
		w, second, _ := startReused(t)
		l := new(follower)
		followers, heal := map[int]*follower{reused: l}, func() {}
		if w.follow(followers, 30*time.Second); c.cut > 0 {
			heal = w.Cut(scenario.Nodes(reused))
		}
		w.follow(followers, c.cut)
		w.until(w.Now() + c.idle)
		w.Kill(reused)
		heal()
		for _, disk := range []scenario.Disk{scenario.EmptyDisk, scenario.SameDisk} {
			w.Start(second, disk)
			w.With(second, func(n *node.Node, now clock.Time) { n.ChecksLog(now) })
			w.until(w.Now() + c.lasts)
			w.stop(second)
		}
		w.until(w.Now() + time.Minute)
		w.startFollowed(reused, scenario.SameDisk, l)
		w.wantCaughtUp(followers)
	})
}
