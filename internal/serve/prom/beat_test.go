package prom

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
)

// viaProxy scrapes on a connection of its own, and reports whether the total is at 0, and whether it has its value.
func (p pages) viaProxy() (isZero, hasValue bool) {
	from := fmt.Sprint("10.0.0.1:", len(p.closed)+1)
	defer p.hangUp(from)
	page := p.scrape(from, fleetPage)
	return strings.Contains(page, ofM+" 0\n"), strings.Contains(page, ofM+" 5000\n")
}

func TestAScraperThatKeepsNoConnectionWaitsThreeScrapes(t *testing.T) {
	const interval = 15 * time.Second
	for _, down := range []time.Duration{0, time.Second, interval + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := running(counting(api.Converged, nil))
			p, totals := resume(t, s, nil, time.Time{})
			for range 4 {
				time.Sleep(interval)
				p.viaProxy()
			}
			s.finish(counting(api.Converged, sumOf(5000)))
			if down > 0 {
				state := totals.State()
				time.Sleep(down)
				p, _ = resume(t, s, state, time.Now())
			}
			time.Sleep(interval - down%interval)
			for i := range 5 {
				if isZero, hasValue := p.viaProxy(); isZero != (i < 3) || hasValue != (i >= 3) {
					t.Errorf("after %v down, scrape %d has a zero: %t, and the value: %t", down, i+1, isZero, hasValue)
				}
				time.Sleep(interval)
			}
		})
	}
}

func TestServersThatShareAProxyAllGetTheirZero(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, intervals := range [][]int{{15, 15}, {15, 15, 15}, {15, 60}, {10, 120}, {15, 20}, {5, 30, 30}} {
		for range 10 {
			synctest.Test(t, func(t *testing.T) {
				var offsets []int
				for _, interval := range intervals {
					offsets = append(offsets, random.IntN(interval))
				}
				s, burst := running(), 130+random.IntN(120)
				p, zeros, values := serve(t, s), map[int]bool{}, map[int]bool{}
				for second := range burst + 380 {
					if time.Sleep(time.Second); second == burst {
						s.finish(counting(api.Converged, sumOf(5000)))
					}
					for i, interval := range intervals {
						if second%interval == offsets[i] {
							isZero, hasValue := p.viaProxy()
							if isZero && values[i] {
								t.Errorf("of servers at %v s, number %d got a zero after the value", intervals, i+1)
							}
							zeros[i], values[i] = zeros[i] || isZero, hasValue
						}
					}
				}
				for i := range intervals {
					if !zeros[i] || !values[i] {
						t.Errorf("of servers at %v s, from %v s, number %d did not see the total rise from 0", intervals, offsets, i+1)
					}
				}
			})
		}
	}
}
