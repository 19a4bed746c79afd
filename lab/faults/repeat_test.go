package faults

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// datagramsOfABusyDay lists all that a fleet with series sends on busy hosts, through reads of the past, a deploy and a scale-in.
func datagramsOfABusyDay(t *testing.T, seed uint64) (sent []string) {
	const deploy, scaleIn, last = 5, 11, 15
	o := scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: last, CPU: scenario.CPU{Cost: 2 * ms, Spike: 1, PerCore: 12, Batch: true}}
	o.CounterSeries = scenario.UsualSeries
	s := inRegions(t, o, 10, 6, 4, 2, 2)
	deployAndScaleIn(s, s.Calendar().Open(deploy), scaleIn, 4*scenario.StopWithin)
	f := startWith(t, s, sim.Options{Tap: func(at time.Duration, machine int, to netip.AddrPort, payload []byte) {
		line := fmt.Appendf(nil, "%v: #%d to %v, hash %x", at, machine, to, xxhash.Sum64(payload))
		link.Describe(payload, func(kind string, bytes int) { line = fmt.Appendf(line, ", %s of %d bytes", kind, bytes) })
		sent = append(sent, string(line))
	}})
	for epoch := int64(deploy - 1); epoch <= last; epoch++ {
		f.until(f.Open(epoch) + 8*time.Second)
		f.readThePast(epoch)
	}
	return sent
}

// Otherwise any simulated test could fail by chance. A seed moves the calendar on by as many epochs, so each of these runs adds up an hour.
func TestTwoRunsOfAScheduleSendTheSameDatagrams(t *testing.T) {
	testtool.Long(t)
	hourEnds := map[string]uint64{"at the start": 359, "as the deploy begins": 354, "in the deploy": 351}
	each(t, hourEnds, func(t *testing.T, seed uint64) {
		first, second := datagramsOfABusyDay(t, seed), datagramsOfABusyDay(t, seed)
		for i := range min(len(first), len(second)) {
			if first[i] != second[i] {
				t.Fatalf("the runs part at datagram %d:\n%s\n%s", i, first[i], second[i])
			}
		}
		if len(first) != len(second) || len(first) == 0 {
			t.Errorf("one run has %d datagrams, and the other %d", len(first), len(second))
		}
	})
}
