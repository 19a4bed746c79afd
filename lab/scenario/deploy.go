package scenario

import (
	"math/rand/v2"
	"time"
)

const (
	// LoadCounter is the counter that Scenario.LoadEvery adds to.
	LoadCounter = "writes"
	// StopWithin is how long a process may take to exit after a clean stop.
	StopWithin = 3 * time.Second
)

// addDeploy replaces a twentieth of the nodes in each measured epoch, under a load of writes.
func (s *Scenario) addDeploy(rng *rand.Rand) {
	const tries = 12
	s.LoadEvery = s.Epoch / 50
	order := rng.Perm(len(s.Nodes))
	var events []Event
	for epoch, turn := s.Warmup, 0; epoch <= s.Last(); epoch++ {
		for range (len(order) + 19) / 20 {
			node := order[turn%len(order)]
			at := oneOf(rng, s.Calendar().Open(epoch)+between(rng, 0, s.Epoch), s.Calendar().Close(epoch)+between(rng, -s.Epoch/20, s.Epoch/20))
			events = append(events, Event{At: at, Action: Stop, Node: node})
			start := Event{Action: Start, Node: node, Disk: SameDisk, DiskOf: node}
			turn++
			if turn%2 == 0 {
				start.At = at + StopWithin + between(rng, 0, s.Epoch)
				events = append(events, start)
				continue
			}
			// A start does nothing while the process runs, so the first after its exit takes effect.
			for try := range time.Duration(tries) {
				start.At = at + StopWithin*(try+1)/tries
				events = append(events, start)
			}
		}
	}
	s.Add(events...)
}
