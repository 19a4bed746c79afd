package otlp

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/testtool/known"
)

// inTurns plays a sender that reports every 5 s until 500 s. Each report has one point, of the route and the total that it is given.
func inTurns(pointOf func(report int) (route string, total int)) timeline {
	s := script{}
	s.report("a", 6, 500, 5, func(at int) []string {
		route, total := pointOf(at/5 - 1)
		return []string{metric("n", "sum", 2, point(1, at, fmt.Sprintf(`"asInt": %d, "attributes": [{"key": "route", "value": {"stringValue": %q}}]`, total, route)))}
	})
	return s.play(500)
}

func alternating(report int) (string, int) {
	if report > 3 && report%2 == 0 {
		return "b", 100 * (report + 1)
	}
	return "a", 100 * (report + 1)
}

// A process reports through two Collectors, of which one changes an attribute.
func TestATotalThatGoesBackAndForthBetweenAttributesIsFlagged(t *testing.T) {
	inTurns(alternating).wantRightOrFlagged(t, 10, "n", 200)
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		inTurns(func(report int) (string, int) {
			if report > 3 && rng.IntN(2) == 0 {
				return "b", 100 * (report + 1)
			}
			return "a", 100 * (report + 1)
		}).wantRightOrFlagged(t, 10, "n", 200)
	}
	inTurns(func(report int) (string, int) {
		route, _ := alternating(min(report, 20))
		return route, 100 * (report + 1)
	}).wantRight(t, 440, "n", 200)
}

func TestTwoTotalsThatAreReportedInTurnAreNotFlagged(t *testing.T) {
	inTurns(func(report int) (string, int) {
		route, total := alternating(report)
		if route == "b" {
			total *= 2
		}
		return route, total
	}).wantRight(t, 80, "n", 600)
}

func TestATotalThatGoesBackAndForthBetweenAttributesCountsOnce(t *testing.T) {
	known.Limit(t, "An OTLP total that comes under two sets of attributes in turn counts twice", "is 400, which is over 200", func(t *testing.T) {
		inTurns(alternating).wantNeverAbove(t, "n", 200)
	})
}
