package link

import (
	"math"
	"time"
)

const (
	// At the promised loss one round trip in five fails. A spell of heavy loss is one in which over heavyFailure do.
	heavyFailure = 0.3
	// Its samples fade with the time constant spellFades, and are weighed against spellPrior that did not fail.
	spellFades, spellPrior = 8 * time.Second, 6
)

// spell measures heavy loss. Unlike Loss it takes many recent samples to rise, and falls without any.
type spell struct {
	failed, all float64
	at          time.Duration
	// factor is what Patience returns, as of that time.
	factor float64
}

func (s *spell) fade(now time.Duration) {
	left := math.Exp(-float64(now-s.at) / float64(spellFades))
	s.failed, s.all, s.at = s.failed*left, s.all*left, now
	s.factor = math.Log(heavyFailure) / math.Log(s.failed/(s.all+spellPrior))
}

func (s *spell) count(failed bool, now time.Duration) {
	s.fade(now)
	s.all++
	if failed {
		s.failed++
	}
}

// Patience returns how many tries in a row must go unanswered to say as much as so many do at the promised loss.
// Under heavy loss most peers would otherwise look dead, and every cure for that sends more.
func (e *Endpoint) Patience(tries int) int {
	s := &e.paths.spell
	if s.factor <= 1 {
		return tries
	}
	if e.now.Mono > s.at+time.Second {
		s.fade(e.now.Mono)
	}
	return max(tries, int(float64(tries)*s.factor))
}
