package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// The hosts have CPU enough for the fleet and its readers, but not for a deploy as well. Readers that had missed a layer
// then all turned to its root, which gave each too small a share to finish, and so they missed the next too.
func TestReadersOfSeriesRecoverFromADeployOnBusyHosts(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]uint64{"one fleet": 1, "another": 4}, func(t *testing.T, seed uint64) {
		const deploy, scaleIn, last = 5, 11, 14
		o := scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 16, CPU: scenario.CPU{Cost: 500 * time.Microsecond, Spike: 1, PerCore: 15, Batch: true}}
		o.CounterSeries = scenario.UsualSeries
		s := inRegions(t, o, 30, 15, 12, 9, 8, 8, 6, 6, 6, 4, 4, 4, 4, 4, 4, 4, 4, 2, 2, 2, 2, 2, 2, 2, 2)
		deployAndScaleIn(s, s.Calendar().Open(deploy)+2*time.Second, scaleIn, 4*scenario.StopWithin)
		readers := s.Labelled.Readers
		for i := range readers {
			readers[i] |= 1 // these stay
		}
		s.Labelled.Readers = slices.DeleteFunc(readers, func(m int) bool { return m < 0 })
		f := start(t, s)
		for epoch := int64(deploy - 1); epoch <= last+1; epoch++ {
			f.until(f.Open(epoch) + 8*time.Second)
			f.readThePast(epoch)
		}
		f.until(f.Deadline(last) + f.Length/2)
		read, failed := 0, 0
		for _, p := range f.Record().Processes {
			for _, r := range p.Reads {
				if r.Epoch > scaleIn && r.Epoch <= last && r.Final {
					read++
					failed += min(len(r.Failure), 1)
				}
			}
		}
		if failed > 0 || read < len(s.Labelled.Readers)*(last-scaleIn) {
			t.Errorf("after the scale-in, %d of %d final answers had no series", failed, read)
		}
	})
}

// deployAndScaleIn restarts each node once in 45 s, and has half of them stop within 5 s in a later epoch.
// A start is ignored while the old process runs, so starts go on for as long as a stop may take.
func deployAndScaleIn(s *scenario.Scenario, from time.Duration, scaleIn int64, stopTakes time.Duration) {
	rng := rand.New(rand.NewPCG(s.Seed, 1))
	for m := range s.Nodes {
		at := from + time.Duration(rng.Int64N(int64(45*time.Second)))
		s.Add(scenario.Event{At: at, Action: scenario.Stop, Node: m})
		for wait := 200 * ms; wait <= stopTakes; wait += 200 * ms {
			s.Add(scenario.Event{At: at + wait, Action: scenario.Start, Node: m, Disk: scenario.SameDisk, DiskOf: m})
		}
		if m%2 == 0 {
			at = s.Calendar().Open(scaleIn) + 2*time.Second + time.Duration(rng.Int64N(int64(5*time.Second)))
			s.Add(scenario.Event{At: at, Action: scenario.Stop, Node: m})
		}
	}
}

// readThePast has each reader ask for a window or a breakdown, as load.
func (f *fleet) readThePast(open int64) {
	some := []string{fmt.Sprintf("edge_%02d_total", open%16), fmt.Sprintf("edge_%02d_total", (open+7)%16), fmt.Sprintf("edge_%02d_ms", open%4)}
	asks := []node.Ask{
		{Window: 13 * f.Length, Metrics: some},
		{Window: 4 * f.Length, ByRegion: true, Metrics: []string{"requests"}},
		{ByRegion: true, Metrics: []string{"edge_01_total"}},
	}
	for i, m := range f.s.Labelled.Readers {
		ask := asks[(i+int(open))%len(asks)]
		ask.Epoch = new(f.Base() + open - 2)
		if f.Running(m) {
			f.With(m, func(n *node.Node, now clock.Time) { n.Read(now, ask, func(node.Result, error) {}) })
		}
	}
}

func TestADeployOnSaturatedHostsLosesNoReading(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const symptom = "had confirmed is not in the answer"
	isSymptom := func(v check.Violation) bool { return strings.Contains(v.String(), symptom) }
	known.Bug(t, "A fast deploy on saturated hosts leaves nodes out of answers", symptom, func(t *testing.T) {
		// Every fleet fails, but some only by late answers and unread series. So the search goes on until one has left a node out.
		for seed, isShown := uint64(0), false; seed < 8 && !isShown; seed++ {
			s := saturatedFleet(t, seed)
			deployAndScaleIn(s, s.Calendar().Open(4), 20, 4*scenario.StopWithin)
			f := start(t, s)
			f.until(f.Deadline(8) + time.Second)
			f.checkExpecting(check.HandOver)
			isShown = slices.ContainsFunc(f.judge().Violations, isSymptom)
		}
	})
}

func saturatedFleet(t *testing.T, seed uint64) *scenario.Scenario {
	o := scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 6, CPU: scenario.CPU{Cost: 3 * ms, Spike: 1, PerCore: 15, Batch: true}}
	o.CounterSeries = scenario.UsualSeries
	s := inRegions(t, o, 20, 12, 8, 6, 4, 4, 2, 2, 2)
	s.Thorough = true
	return s
}
