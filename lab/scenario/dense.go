package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// UsualPlan is the dense day's: two calm closes, two with pauses, four with crashes too, and two calm ones.
	UsualPlan = "..ppkkkk.."
	// leastPaused is as many as pause among 100,000. What sets a storm off is that most regions lack a node, however large they are.
	leastPaused = 100
	// regionsPerCity is how many regions the Packed layout has in each of packedCities.
	regionsPerCity = 5
)

// packedCities are 60 to 283 ms apart.
var packedCities = []string{"iad", "sjc", "fra", "sin", "nrt", "gru", "syd", "bom"}

// pack gives each city an equal run of the nodes, and deals those out to its regions. So neighbours that share a host are in all five.
func (s *Scenario) pack(nodes int) {
	for _, name := range packedCities {
		city := cities[slices.IndexFunc(cities[:], func(p place) bool { return p.name == name })]
		for i := range regionsPerCity {
			s.places = append(s.places, city)
			s.Regions = append(s.Regions, fmt.Sprint(name, i+1))
		}
	}
	for i := range nodes {
		region := i*len(packedCities)/nodes*regionsPerCity + i%regionsPerCity
		s.addNode(s.Regions[region], i, region, region)
	}
}

// addPlan does what a plan's letters say at the measured closes, and nothing at any further ones.
func (s *Scenario) addPlan(rng *rand.Rand, plan string) error {
	if strings.Trim(plan, ".pk") != "" {
		return fmt.Errorf("the plan %q may have only the letters . (calm), p (pauses) and k (pauses and crashes)", plan)
	}
	// Whole milliseconds, since the simulator's cores must meet at each moment that has an event.
	draw := func(low, high time.Duration) time.Duration {
		return s.scaled(between(rng, low*time.Millisecond, high*time.Millisecond)).Round(time.Millisecond)
	}
	var events []Event
	for i, letter := range plan[:min(int64(len(plan)), s.Epochs)] {
		if letter == '.' {
			continue
		}
		closes, paused, killed := s.Calendar().Close(s.Warmup+int64(i)), max(len(s.Nodes)/1000, min(leastPaused, len(s.Nodes)/10)), 0
		if letter == 'k' {
			killed = len(s.Nodes) / 50
		}
		for n, node := range pick(rng, len(s.Nodes), paused+killed) {
			if n < paused {
				from := closes - s.scaled(100*time.Millisecond)
				events = append(events, Freeze(node, Span{from, from + draw(300, 3000)})...)
			} else {
				at := closes + draw(-500, 500)
				events = append(events, Restart(node, at, closes+draw(700, 2500)-at, SameDisk)...)
			}
		}
	}
	s.Add(events...)
	return nil
}
