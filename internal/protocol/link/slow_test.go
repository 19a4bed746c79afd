package link

import (
	"math/rand/v2"
	"testing"
	"time"
)

// slower is a fate that adds a delay to another, and by chance up to some more.
func (n *network) slower(fate func(from, to *end) []time.Duration, delay, jitter time.Duration) func(from, to *end) []time.Duration {
	return func(from, to *end) []time.Duration {
		delays := fate(from, to)
		for i := range delays {
			delays[i] += delay + time.Duration(n.rng.Int64N(int64(jitter)+1))
		}
		return delays
	}
}

// The link is wide, so sending less would shorten nothing.
func TestBulkKeepsItsRateOnALinkThatTurnsSlow(t *testing.T) {
	for extra := 50 * ms; extra <= 600*ms; extra += 50 * ms {
		for _, steady := range []time.Duration{0, extra / 2, extra} {
			n := newNetwork(t, ipv4)
			n.rng = rand.New(rand.NewPCG(uint64(extra), uint64(steady)))
			n.fate = n.path(10*ms, 0.1, 100)
			n.warm(n.b)
			n.fate = n.slower(n.fate, steady, extra-steady)
			for range 3 {
				if took := n.timeTo(n.b, n.message(150_000), Bulk); took > time.Second+8*extra {
					t.Errorf("with %v of delay and %v of jitter, 150 KB took %v", steady, extra-steady, took)
				}
			}
		}
	}
}

func TestASlowLinkGetsFewRepeatsAndTheyShareDatagrams(t *testing.T) {
	n, c := newNetwork(t, ipv4), &Channel{}
	n.fate = func(_, _ *end) []time.Duration { return []time.Duration{650 * ms} }
	for range 4 * steadyTimes {
		n.tell(c, nil)
		n.run(2 * time.Second)
	}
	n.sent, n.b.got = nil, nil
	const messages = 8
	for range messages {
		n.tell(c, nil)
		n.run(20 * ms)
	}
	n.run(3 * time.Second)
	if sent, handled := n.datagramsFrom(n.a), len(n.b.got); handled > earlyTries*messages || sent > 2*messages {
		t.Errorf("%d messages took %d tries in %d datagrams, and none was lost", messages, handled, sent)
	}
}
