package faults

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	coldNodes = flag.Int("cold-nodes", 5000, "how many nodes BenchmarkColdStarts has")
	coldSites = flag.Int("cold-sites", 0, "in how many sites, if not the usual 40")
)

// BenchmarkColdStarts starts a fleet from nothing in epoch 0, and from its disks in epoch 4. It cuts it in two for epochs 8 and 9.
func BenchmarkColdStarts(b *testing.B) {
	for b.Loop() {
		s := plan(b, scenario.Options{Nodes: *coldNodes, Sites: *coldSites, Day: scenario.Lossy, Bandwidth: new(float64(scenario.UsualBandwidth))})
		for m := range s.Nodes {
			at := s.Calendar().Open(4) + s.Epoch*6/10
			s.Add(scenario.Event{At: at, Action: scenario.Kill, Node: m})
			s.Add(scenario.Event{At: at + s.Epoch/10 + ms*time.Duration(m%1000), Action: scenario.Start, Node: m, Disk: scenario.SameDisk, DiskOf: m})
		}
		f := startWith(b, s, sim.Options{Cores: 4, Unchecked: true, NoContacts: true})
		var heal func()
		for epoch := range int64(*coldEpochs) {
			if f.until(f.midway(epoch)); epoch == 8 {
				heal = f.Cut(scenario.Nodes(slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return s.Nodes[m].Region%2 == 0 })...))
			} else if epoch == 10 {
				heal()
			}
			f.until(f.Close(epoch) + s.Epoch/5)
			fmt.Println(f.costOf(epoch))
		}
	}
}

var coldEpochs = flag.Int("cold-epochs", 13, "after how many epochs it ends")

// costOf says how many nodes now have an answer that counts all, and what was sent while the epoch was open.
func (f *fleet) costOf(epoch int64) string {
	whole, expected := 0, 0
	for _, m := range f.all {
		a := f.Answer(m, epoch)
		if expected = max(expected, a.Expected); a.Total != nil && a.Total.Counted == len(f.all) {
			whole++
		}
	}
	traffic, sum := f.Record().Traffic[epoch], int64(0)
	for _, sent := range traffic.Sent {
		sum += sent
	}
	return fmt.Sprintf("epoch %d: whole on %d, expects %d\n  mean %d B:%s\n  busiest %d KB:%s", epoch, whole, expected,
		sum/int64(len(f.all)), largest(traffic.Kinds, len(f.all)), slices.Max(traffic.Sent)/1000, largest(traffic.Busiest, 1000))
}

func largest(kinds map[string]int64, unit int) (text string) {
	names := slices.SortedFunc(maps.Keys(kinds), func(a, b string) int { return cmp.Compare(kinds[b], kinds[a]) })
	for _, name := range names[:min(len(names), 12)] {
		text += fmt.Sprintf(" %s %d", name, kinds[name]/int64(unit))
	}
	return text
}
