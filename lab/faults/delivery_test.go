package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// fillingDisk is a store of rows whose disk a test can fill. Changes then wait in memory.
type fillingDisk struct {
	settle.Memory
	// before has the saved version of each row that waits. It is nil while the disk has room.
	before map[settle.Key]settle.Row
	// memory is how many rows may wait before it is Behind. With twice as many it is Full.
	memory int
	behind bool
}

func (d *fillingDisk) fill(memory int) { d.before, d.memory = map[settle.Key]settle.Row{}, memory }

func (d *fillingDisk) Put(row settle.Row) {
	if d.before != nil && d.Saved(row.Key) {
		d.before[row.Key], _ = d.Get(row.Key)
	}
	d.Memory.Put(row)
}

func (d *fillingDisk) Delete(key settle.Key) {
	delete(d.before, key)
	d.Memory.Delete(key)
}

func (d *fillingDisk) Saved(key settle.Key) bool {
	_, waits := d.before[key]
	return !waits
}

func (d *fillingDisk) Save([]settle.Key) bool { return d.before == nil }

func (d *fillingDisk) Lag() settle.Lag {
	waiting := 0
	for key := range d.before {
		if key.Level != settle.Answer { // Those are small.
			waiting++
		}
	}
	switch d.behind = d.before != nil && (d.behind || waiting >= d.memory); {
	case d.before == nil:
		return settle.Prompt
	case waiting >= 2*d.memory:
		return settle.Full
	case d.behind:
		return settle.Behind
	}
	return settle.Slow
}

// crash undoes what waits, and makes room.
func (d *fillingDisk) crash() {
	for key, row := range d.before {
		if d.Memory.Delete(key); row.Weight > 0 {
			d.Memory.Put(row)
		}
	}
	d.before = nil
}

func onFillingDisks(t *testing.T, nodes int) (*fleet, []fillingDisk) {
	disks := make([]fillingDisk, nodes)
	return startWith(t, inRegions(t, ordinary, nodes), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows = &disks[m] }}), disks
}

// backdate confirms a write of one order that is so old, and returns a window that has it.
func (f *fleet) backdate(machine int, age time.Duration) (ask node.Ask) {
	f.t.Helper()
	f.With(machine, func(n *node.Node, now clock.Time) {
		w := &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{"orders": 1}}}}, At: now.Wall - age}
		if taken, err := n.Write(now, w); err != nil || !taken.Counted {
			f.t.Fatalf("the write gives %+v, %v", taken.Receipt, err)
		}
		ask = node.Ask{End: now.Wall.Truncate(time.Minute), Window: 7 * 24 * time.Hour, Once: true}
	})
	return ask
}

// ending runs until a machine's process has exited, and returns what went with it.
func (f *fleet) ending(machine int, begin func(machine int)) node.Unplaced {
	f.t.Helper()
	var process *node.Node
	f.With(machine, func(n *node.Node, _ clock.Time) { process = n })
	begin(machine)
	for limit := f.Now() + 10*time.Minute; f.Running(machine) && f.Now() < limit; {
		f.until(f.Now() + 100*ms)
	}
	f.wantExited(machine)
	return process.Unplaced()
}

func TestRowsThatFindNoRoomArePutAgain(t *testing.T) {
	each(t, map[string]int{"alone": 1, "with peers": 3}, func(t *testing.T, nodes int) {
		f, disks := onFillingDisks(t, nodes)
		f.until(f.midway(4))
		disks[0].fill(0)
		f.backdate(0, time.Hour)
		week := f.backdate(0, 30*time.Hour)
		f.until(f.Now() + 3*time.Minute)
		if len(disks[0].before) > 0 {
			t.Errorf("a store with no room was given %d rows", len(disks[0].before))
		}
		disks[0].before = nil
		f.wantWindow(week, f.all, counts{"orders": 2})
	})
}

// Its peers soon learn to go elsewhere, so the disk must fall behind just before a row leaves.
func TestAStoreThatIsBehindTakesNoRowOfAPeer(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 10*time.Second; after += time.Second {
		f, disks := onFillingDisks(t, 3)
		f.until(f.midway(4))
		week := f.backdate(1, time.Hour)
		f.until(f.Now() + after)
		disks[0].fill(1 << 20)
		disks[0].behind = true
		for end := f.Now() + 3*time.Minute; f.Now() < end; f.until(f.Now() + 100*ms) {
			for key := range disks[0].before {
				if key.Level == settle.Process && key.ID.Node != ident.Of(f.s.Regions[0], f.s.Nodes[0].Name).Node {
					t.Fatalf("it took %v", key)
				}
			}
		}
		f.wantWindow(week, f.all, counts{"orders": 1})
	}
}

func TestRowsThatAStoreLosesInACutArePutAgain(t *testing.T) {
	t.Parallel()
	f, disks := onFillingDisks(t, 3)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(2))
	f.confirm([]int{2})
	f.until(f.Now() + 3*time.Minute)
	for key := range disks[2].All() {
		disks[2].Delete(key)
	}
	heal()
	f.wantWindow(f.minutesOf(4, 4), []int{0}, counts{"requests": 1})
}

func TestTheLogKeepsARowThatNoDiskHas(t *testing.T) {
	each(t, map[string]int{"alone": 1, "with peers": 3}, func(t *testing.T, nodes int) {
		f, disks := onFillingDisks(t, nodes)
		f.until(f.midway(4))
		week := f.backdate(0, time.Hour)
		for m := range disks {
			disks[m].fill(1 << 20)
		}
		f.until(f.Now() + 4*time.Minute)
		for m := range disks {
			f.Kill(m)
			disks[m].crash()
		}
		f.startAll(f.all, scenario.SameDisk)
		f.wantWindow(week, f.all, counts{"orders": 1})
	})
}

// The node with the full disk writes more rows than its memory holds.
func TestOneFullDiskHoldsUpNobodysWrites(t *testing.T) {
	t.Parallel()
	for full := range 4 {
		f, disks := onFillingDisks(t, 4)
		f.until(f.midway(4))
		disks[full].fill(15)
		var week node.Ask
		for minute := range 40 {
			for _, m := range f.all {
				week = f.backdate(m, time.Hour+time.Duration(minute)*time.Minute)
			}
			f.until(f.Now() + f.Length)
		}
		if f.wantWindow(week, f.all, counts{"orders": 160}); disks[full].Lag() == settle.Full {
			t.Errorf("#%d has taken %d rows that it cannot save", full, len(disks[full].before))
		}
	}
}

func TestAStopPassesOnWritesWhoseMinutesHaveExpired(t *testing.T) {
	each(t, map[string]func(f *fleet, machine int){"a stop": (*fleet).Stop, "a leave": (*fleet).Leave}, func(t *testing.T, end func(*fleet, int)) {
		s := inRegions(t, ordinary, 5)
		s.Thorough = true
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(4))
		f.backdate(4, 8*time.Hour)
		week := f.backdate(4, 72*time.Hour)
		if left := f.ending(4, func(m int) { end(f, m) }); left.Readings+len(left.Rows) > 0 {
			t.Errorf("it leaves %+v", left)
		}
		f.wantWindow(week, []int{0}, counts{"orders": 2})
	})
}

func TestTheLogKeepsAnExpiredMinuteUntilItsHourIsTaken(t *testing.T) {
	t.Parallel()
	f, disks := onFillingDisks(t, 3)
	f.until(f.midway(4))
	heal := f.Cut(scenario.Nodes(2))
	week := f.backdate(2, 8*time.Hour)
	f.until(f.Now() + 13*time.Minute)
	f.Kill(2)
	for key := range disks[2].All() {
		disks[2].Delete(key)
	}
	heal()
	f.Start(2, scenario.SameDisk)
	f.wantWindow(week, []int{0}, counts{"orders": 1})
}

func TestAStopDoesNotTakeAPeersMemoryForADisk(t *testing.T) {
	each(t, map[string]bool{"full disks": true, "sound disks": false}, func(t *testing.T, full bool) {
		f, disks := onFillingDisks(t, 3)
		f.until(f.midway(4))
		if full {
			disks[0].fill(1 << 20)
			disks[1].fill(1 << 20)
		}
		f.confirm([]int{2})
		f.until(f.Now() + 4*time.Minute)
		left, minute := f.ending(2, f.Stop), settle.MinuteOf(f.s.Calendar(), f.Base()+4)
		if slices.ContainsFunc(left.Rows, func(k settle.Key) bool { return k.Level == settle.Process && k.Period == minute }) != full {
			t.Errorf("it reports %d rows as left behind", len(left.Rows))
		}
	})
}

// The history is 30 days of rows that no node adds up, and more than a link carries within a stop's limit.
func TestALongHistoryIsHandedOverOrReported(t *testing.T) {
	each(t, map[string]bool{"a leave goes on": true, "a stop says what is left": false}, func(t *testing.T, leaves bool) {
		disks := make([]settle.Memory, 2)
		s := inRegions(t, ordinary, 1, 1)
		s.Bandwidth = 4e6
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows, c.Ephemeral = &disks[m], true }})
		f.until(f.midway(4))
		f.Kill(0)
		var history []settle.Key
		for i := range 30 * settle.MetricShards {
			day := settle.EpochOf(s.Calendar(), f.Base()).In(settle.Day)
			day.Start -= int64(1+i/settle.MetricShards) * settle.Day.Seconds()
			history = append(history, settle.Key{Source: settle.Source(settle.TopShard(i % settle.MetricShards)), Period: day})
			disks[0].Put(settle.Row{Key: history[i], Weight: 1, Body: make([]byte, 40<<10)})
		}
		f.Start(0, scenario.SameDisk)
		f.until(f.midway(5))
		end := f.Stop
		if leaves {
			end = f.Leave
		}
		left, lost := f.ending(0, end), 0
		for _, key := range history {
			if _, err := disks[1].Get(key); err != nil {
				if lost++; !slices.Contains(left.Rows, key) {
					t.Fatalf("%+v is lost, and not reported", key)
				}
			}
		}
		if leaves != (lost == 0) || leaves && len(left.Rows) > 0 {
			t.Errorf("%d rows are lost, and %d reported", lost, len(left.Rows))
		}
	})
}

func TestAWriteOfAnyAgeLeavesItsNodeAtTheClose(t *testing.T) {
	each(t, map[string]time.Duration{"an hour": time.Hour, "eight hours": 8 * time.Hour}, func(t *testing.T, age time.Duration) {
		f := startWith(t, inRegions(t, ordinary, 4), sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(4))
		week := f.backdate(3, age)
		f.until(f.Close(4) + 3*time.Second)
		f.restart(3, scenario.EmptyDisk)
		f.wantWindow(week, []int{0}, counts{"orders": 1})
	})
}
