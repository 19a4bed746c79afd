package settle

import (
	"slices"
	"testing"
	"time"
)

// putOld gives a node a minute of its own from three days ago.
func (n *testNode) putOld() Key {
	key := OwnKey(n.ID, 1, testEpochs, testEpochs.At(n.fleet.now.Wall-3*day))
	n.service.Put(Row{Key: key, Weight: 1})
	n.step()
	return key
}

func TestAnOldMinuteIsTakenWithItsHour(t *testing.T) {
	f := newFleet(t, 21, 2)
	f.nodes[0].putOld()
	f.run(time.Minute)
	if untaken := f.nodes[0].service.Status().Untaken; untaken != 0 {
		t.Errorf("%d rows are untaken, so newer ones would be evicted for them", untaken)
	}
}

type behindDisk struct{ *Memory }

func (behindDisk) Lag() Lag       { return Behind }
func (behindDisk) Saved(Key) bool { return false }

func TestAFullDiskShedsAnOldMinuteWithItsHour(t *testing.T) {
	f := newFleet(t, 22, 2)
	n := f.nodes[0]
	n.service.Store = behindDisk{n.store}
	key := n.putOld()
	f.epochs(18) // A running node makes a row at each close, and the replies bring the proof.
	if _, err := f.nodes[1].store.Get(key.hour()); err != nil || n.store.rows[key].Weight+n.store.rows[key.hour()].Weight > 0 {
		t.Errorf("the peer has the hour: %v, and %d rows still take room", err == nil, len(n.store.rows))
	}
}

func TestAStopReportsEvictedRowsOnlyIfTheirTargetHasLessRoom(t *testing.T) {
	for ceiling, reported := range map[int64]bool{1 << 30: false, 1 << 20: true} {
		f := newFleet(t, 23, 2)
		f.nodes[0].service.Put(Row{Key: LiveKey(testEpochs, testEpochs.At(f.now.Wall), 0, 0), Weight: 1})
		f.run(5 * time.Minute)
		goer, target := f.nodes[0], f.nodes[1]
		goer.store.Ceiling, target.store.Ceiling = 1<<30, ceiling
		target.service.room.floors[liveEpochs] = int64(testStart/time.Second) + 60
		goer.crash()
		goer.start() // so that it knows no replica to be in step
		stopped := goer.service
		if f.stop(goer); (len(stopped.Stranded()) > 0) != reported {
			t.Errorf("with a ceiling of %d it reports %d rows", ceiling, len(stopped.Stranded()))
		}
	}
}

// Its maker may be lost at any moment, and nothing can make the minute of the hour.
func TestAnHourReachesNoPeerBeforeItsMinutes(t *testing.T) {
	for _, stops := range []bool{false, true} {
		f := newFleet(t, 24, 4)
		n := f.nodes[0]
		f.epochs(2)
		n.side = 1
		var keys []Key
		for i := range uint32(240) {
			key := OwnKey(n.ID, i+1, testEpochs, testEpochs.At(testStart-time.Duration(i+1)*time.Minute))
			body := make([]uint32, 500)
			for j := range body {
				body[j] = 1000*(i+1) + uint32(j)
			}
			n.service.Put(Row{Key: key, Weight: 1, Body: encodeWrites(body)})
			keys = append(keys, key)
		}
		n.step()
		f.epochs(3)
		if n.side = 0; stops {
			n.service.Pass()
			n.findTargets()
		}
		for arrived, end := 0, f.now.Mono+3*time.Minute; arrived < len(keys); f.run(10 * time.Millisecond) {
			if f.now.Mono > end {
				t.Fatalf("in a stop (%v) only %d hours arrive", stops, arrived)
			}
			arrived = 0
			for _, key := range keys {
				has := func(key Key) bool {
					return slices.ContainsFunc(f.nodes[1:], func(o *testNode) bool { return o.store.rows[key].Weight > 0 })
				}
				if has(key.hour()) && !has(key) {
					t.Fatalf("in a stop (%v) only the hour of %+v has arrived", stops, key)
				}
				if has(key.hour()) {
					arrived++
				}
			}
		}
	}
}

// Its log gives only the last minute again. Any replica may be the first to make the hour.
func TestTheLastMinuteOfAFleetThatWasDownForHoursIsTaken(t *testing.T) {
	for _, down := range []time.Duration{8 * time.Hour, 3 * day} {
		f := newFleet(t, 26, 4, 3)
		f.epochs(20)
		f.run(5 * time.Second)
		for _, n := range f.nodes {
			n.crash()
			n.log[n.minute.Key] = n.minute
		}
		f.skip(down)
		for _, n := range f.nodes {
			n.start()
		}
		f.epochs(6)
		f.run(5 * time.Second)
		for i, n := range f.nodes {
			if untaken := n.service.Status().Untaken; untaken > 0 {
				t.Errorf("after %v node %d counts %d rows as untaken", down, i, untaken)
			}
			for key := range n.log {
				if n.service.goesByTheHour(key) {
					t.Errorf("after %v node %d still owes %+v", down, i, key.Period)
				}
			}
		}
	}
}
