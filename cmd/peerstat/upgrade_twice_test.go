package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// The last release has this one's datagram format, so old and new agents make one fleet, and add up each other's rows.
func TestNoWriteIsLostOrDoubledByAnUpgradeARollbackAndAnother(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const release = "be262857"
	f, began := newUpgradingFleet(t, release, 6), nextMinute()
	time.Sleep(time.Until(began) + time.Second)
	f.feed(began)
	for _, program := range []string{os.Args[0], releasedBuild(t, release), os.Args[0]} {
		time.Sleep(30 * time.Second)
		for i := range f.nodes {
			f.nodes[i].stop()
			f.run(i, program)
			time.Sleep(5 * time.Second)
		}
	}
	f.settle()
	f.stopFeeding()
	f.awaitExactWindows(began)
}

// awaitExactWindows waits until every node's window, from a minute to the end of the present one, is final with each confirmed write once.
func (f *upgradingFleet) awaitExactWindows(began time.Time) {
	end := nextMinute()
	time.Sleep(time.Until(end))
	for i := range f.nodes {
		testtool.Within(f.t, 3*time.Minute, func() (bool, string) {
			a, got, want, err := f.window(i, began, end)
			if a.Final && got != want {
				f.t.Fatalf("node %d has a final window with %d writes of %d: %+v", i, got, want, a.Counters)
			}
			return a.Final, fmt.Sprintf("%d of %d, %+v, %v", got, want, a.Window, err)
		})
	}
}
