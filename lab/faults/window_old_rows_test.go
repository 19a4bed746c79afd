package faults

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// loadRows fills some stores from a file that has, for each row, the machine, the key, the weight and the body.
func loadRows(t *testing.T, path string, disks []settle.Memory) {
	file, err := os.Open(path)
	testtool.Must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	testtool.Must(t, err)
	all, err := io.ReadAll(unzipped)
	testtool.Must(t, err)
	for r := wire.NewReader(all); r.Len() > 0; testtool.Must(t, r.Err()) {
		disks[r.Byte()].Put(settle.Row{Key: settle.ReadKey(r), Weight: r.Uvarint(), Body: r.Bytes(r.Len())})
	}
}

// wantEach demands the same sum of every counter, in the fleet's rows and in the regions'.
func (s shops) wantEach(machine int, ask node.Ask, sum float64) {
	s.t.Helper()
	for _, ask.ByRegion = range []bool{false, true} {
		r := s.salesOn(machine, ask)
		for i := range shopCounters {
			if m, _ := r.Figures.Metric(summary.Counter, fmt.Sprint("c", i)); m == nil || m.Sum() != sum {
				s.t.Fatalf("%+v has %v, and %+v as counter %d; want %v", ask, r, m, i, sum)
			}
		}
	}
}

// The rows were made by ac96335f, in five sites of two. A minute and an hour of the day before took dated writes, the rows of
// two sites were lost, and later dated writes were grafted onto the sums that survived. Those sums name their late rows.
func TestRowsWithGraftsOfTheLastReleaseOpenWholeAndGrow(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const minuteEnd, oldHourEnd = 1_800_000_180 * time.Second, 1_799_917_200 * time.Second
	disks := make([]settle.Memory, 10)
	s := openShops(t, func(m int, c *node.Config) { c.Rows = &disks[m] }, 2, 2, 2, 2, 2)
	restartAfter := func(d time.Duration, meanwhile func()) {
		for _, m := range s.all {
			s.Kill(m)
			s.StepClock(m, d)
		}
		meanwhile()
		s.startAll(s.all, scenario.SameDisk)
		s.until(s.Now() + 2*time.Minute)
	}
	sellBefore := func(end time.Duration, amount uint64) {
		s.first = s.At(end) - 6 - s.Base()
		s.sell(amount, true, 0, 5)
	}
	s.until(s.midway(1))
	restartAfter(15*time.Minute, func() { loadRows(t, "testdata/rows-ac96335f.gz", disks) })
	minute, oldHour := node.Ask{End: minuteEnd, Window: time.Minute, Once: true}, node.Ask{End: oldHourEnd, Window: time.Hour, Once: true}
	s.wantFinal(9, minute, 220)
	s.wantEach(9, minute, 220)
	s.wantEach(9, oldHour, 22_000)

	sellBefore(minuteEnd, 1)
	sellBefore(oldHourEnd, 1)
	s.until(s.Now() + time.Minute)
	s.wantFinal(9, minute, 222)
	s.wantEach(9, minute, 222)
	s.wantEach(9, oldHour, 22_002)

	restartAfter(9*time.Hour, func() {})
	s.until(s.Now() + 6*time.Minute) // Rows age at a bounded pace.
	sellBefore(minuteEnd, 2)
	s.until(s.Now() + time.Minute)
	s.wantEach(9, node.Ask{End: minuteEnd.Truncate(time.Hour) + time.Hour, Window: time.Hour, Once: true}, 226)
	s.wantEach(9, node.Ask{End: minuteEnd.Truncate(time.Hour) + time.Hour, Window: 72 * time.Hour, Once: true}, 22_228)
}
