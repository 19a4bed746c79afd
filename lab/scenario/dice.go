package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// purpose keeps apart the random numbers drawn for different ends.
type purpose uint64

const (
	forStart purpose = iota + 1
	forSkew
	forFate
	forBurst
	forWrite
	forReading
	forRegionValue
	forBusy
	forLayout
	forDay
	forSchedule
	forBrokenLinks
	forObservations
	forShape
	forSeries
	forFirstRead
	forJob
	forEbb
	forReview
	forStops
	forSlowness
	forNAT
	forClients
)

// dice is a SplitMix64 generator. It is a value, so that a pure function can
// make one from its arguments without allocating.
type dice struct{ state uint64 }

// roll returns the dice that belong to the scenario's seed and the three keys.
func (s *Scenario) roll(p purpose, a, b uint64) *dice {
	return &dice{scramble(scramble(scramble(s.Seed+uint64(p)<<56)+a) + b)}
}

// stream returns a full generator, for choices that are made once.
func (s *Scenario) stream(p purpose) *rand.Rand { return rand.New(s.roll(p, 0, 0)) }

func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Uint64 makes dice a rand.Source.
func (d *dice) Uint64() uint64 {
	d.state += 0x9e3779b97f4a7c15
	return scramble(d.state)
}

// unit returns a number from 0 up to 1.
func (d *dice) unit() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

func (d *dice) chance(p float64) bool { return p > 0 && d.unit() < p }

func (d *dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.unit() * float64(limit))
}

// logNormal returns a number whose median is 1 and whose logarithm has deviation sigma.
func (d *dice) logNormal(sigma float64) float64 {
	return math.Exp(sigma * math.Sqrt2 * math.Erfinv(2*max(d.unit(), 1e-12)-1))
}
