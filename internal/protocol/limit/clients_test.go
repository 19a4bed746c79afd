package limit_test

// This file has clients that react to denials, or whose demand is uneven in time or in place.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/limit"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

const (
	// rate is the limit of every customer here, for a second.
	rate  = 50
	stray = 0.25
)

// habit returns how many seconds a worker waits after a reply. It has been denied so many times in a row, and told to wait so long.
type habit func(second float64, denials int, retryAfter float64, r *rand.Rand) float64

// offering ignores denials. Its demand is in multiples of the rate, and changes only at whole seconds.
func offering(demand func(second int) float64) habit {
	return func(second float64, _ int, _ float64, r *rand.Rand) float64 {
		for at := second; ; at = math.Floor(at) + 1 {
			if next := at + r.ExpFloat64()/(rate*demand(int(at))); next < math.Floor(at)+1 {
				return next - second
			}
		}
	}
}

func steady(demand float64) habit { return offering(func(int) float64 { return demand }) }

// pulsing has pulses of 10 s, one in each period.
func pulsing(high, low float64, period int) habit {
	return offering(func(second int) float64 {
		if second%period < 10 {
			return high
		}
		return low
	})
}

// reacting follows another habit until it is denied.
func reacting(usual habit, wait func(denials int, retryAfter float64, r *rand.Rand) float64) habit {
	return func(second float64, denials int, retryAfter float64, r *rand.Rand) float64 {
		if denials == 0 {
			return usual(second, 0, 0, r)
		}
		return wait(denials, retryAfter, r)
	}
}

func heeding(usual habit) habit {
	return reacting(usual, func(_ int, retryAfter float64, _ *rand.Rand) float64 { return retryAfter })
}

func backingOff(usual habit) habit {
	return reacting(usual, func(denials int, _ float64, r *rand.Rand) float64 {
		return min(0.1*math.Pow(2, float64(denials)), 20) * (0.5 + r.Float64()/2)
	})
}

func retrying(usual habit) habit {
	return reacting(usual, func(int, float64, *rand.Rand) float64 { return 0.002 })
}

// switching follows one habit, but another from one second to a later one.
func switching(usual habit, from, to float64, other habit) habit {
	return func(second float64, denials int, retryAfter float64, r *rand.Rand) float64 {
		if from <= second && second < to {
			return other(second, denials, retryAfter, r)
		}
		return usual(second, denials, retryAfter, r)
	}
}

// customer is one key, whose workers have one habit.
type customer struct {
	name    string
	workers int
	habit   habit
	// place picks a request's machine. If it is nil, any may get it.
	place func(second float64, r *rand.Rand) int
	// Each sliding minute from the second from on admits low to high times the rate, and at most the share denied of those requests is.
	from              int
	low, high, denied float64
	// isNoisy is for a customer whose minute turns on a few dozen denials. Its highest and lowest tenth of minutes may be further out, by up to stray.
	isNoisy bool

	admitted, refused []float64
}

// serve runs customers for some seconds, calls each at the start of every second, and checks what they have got.
func (w *world) serve(customers []customer, seconds int, each func(second int)) {
	type worker struct {
		*customer
		next    float64
		denials int
	}
	r := rand.New(rand.NewPCG(*seed, 3))
	var workers []*worker
	for i := range customers {
		c := &customers[i]
		c.admitted, c.refused = make([]float64, seconds), make([]float64, seconds)
		for range c.workers {
			workers = append(workers, &worker{customer: c, next: r.Float64()})
		}
	}
	w.run(4*epoch+time.Duration(*seed*3%10)*time.Second, nil)
	began := w.Now()
	for second := range seconds {
		each(second)
		w.run(time.Second, func() {
			for _, k := range workers {
				for k.next < (w.Now() - began).Seconds() {
					machine := r.IntN(nodes)
					if k.place != nil {
						machine = k.place(k.next, r)
					}
					d, err := w.Allow(machine, "api", k.name, 1)
					if err != nil {
						w.t.Fatal(err)
					}
					if k.denials++; d.Verdict == limit.Allowed {
						k.admitted[second]++
						k.denials = 0
					} else {
						k.refused[second]++
					}
					k.next += k.habit(k.next, k.denials, math.Ceil(d.RetryAfter.Seconds()), r)
				}
			}
		})
	}
	for _, c := range customers {
		c.check(w.t)
	}
}

func (c customer) check(t *testing.T) {
	var minutes, epochs []float64
	for second := c.from; second+60 <= len(c.admitted); second++ {
		minutes = append(minutes, sum(c.admitted[second:second+60])/60/rate)
	}
	slices.Sort(minutes)
	last := len(minutes) - 1
	isHeld := minutes[0] >= c.low && minutes[last] <= c.high
	if c.isNoisy {
		isHeld = minutes[0] >= c.low-stray && minutes[last] <= c.high+stray && minutes[last/10] >= c.low && minutes[last-last/10] <= c.high
	}
	denied := sum(c.refused[c.from:]) / (sum(c.refused[c.from:]) + sum(c.admitted[c.from:]))
	t.Logf("%s: minutes of %.2f to %.2f times the rate (want %v to %v), with %.1f%% denied", c.name, minutes[0], minutes[last], c.low, c.high, 100*denied)
	if !isHeld || c.denied > 0 && denied > c.denied {
		for seconds := range slices.Chunk(c.admitted, 10) {
			epochs = append(epochs, sum(seconds))
		}
		t.Errorf("%s is not held to its rate: in each 10 s it got %v", c.name, epochs)
	}
}

func sum(counts []float64) (total float64) {
	for _, n := range counts {
		total += n
	}
	return total
}

var rateOnly = limit.Plan{Rate: rate, Quota: limit.Unlimited}

func TestARateHoldsHoweverClientsTakeADenial(t *testing.T) {
	t.Parallel()
	held := func(name string, workers int, h habit) customer {
		return customer{name: name, workers: workers, habit: h, from: 120, low: 0.9, high: 1.1}
	}
	noisy := func(name string, workers int, h habit) customer {
		c := held(name, workers, h)
		c.isNoisy = true
		return c
	}
	oneNode := noisy("heeds Retry-After on one node", 1, heeding(steady(4.6)))
	oneNode.place = func(float64, *rand.Rand) int { return 4 }
	newWorld(t, scenario.Options{}, rateOnly).serve([]customer{
		noisy("one worker heeds Retry-After", 1, heeding(steady(4.6))),
		noisy("one worker, a little over, heeds Retry-After", 1, heeding(steady(1.5))),
		held("six workers heed Retry-After", 6, heeding(steady(0.85))),
		held("a hundred workers heed Retry-After", 100, heeding(steady(0.06))),
		oneNode,
		noisy("one worker backs off", 1, backingOff(steady(4.6))),
		noisy("six workers back off", 6, backingOff(steady(1))),
		held("one worker retries at once", 1, retrying(steady(3))),
		held("four workers, a little over, retry at once", 4, retrying(steady(0.4))),
		{name: "a flood that eases", workers: 1, habit: switching(steady(1.2), 0, 10, steady(6)), from: 240, low: 0.9, high: 1.1},
		{name: "pulses over a trickle", workers: 1, habit: pulsing(6, 0.05, 20), from: 120, low: 0.6, high: 1.2},
		{name: "a flood that returns", workers: 1, habit: switching(steady(6), 60, 300, steady(0.5)), from: 240, high: 2},
		{name: "a lesser flood that returns", workers: 1, habit: switching(switching(steady(5), 0, 20, steady(8)), 20, 240, steady(0.9)), from: 200, high: 2},
		{name: "a worker that returns", workers: 1, habit: heeding(switching(steady(4.6), 150, 300, steady(0.02))), from: 420, low: 0.9, high: 1.1, isNoisy: true},
		{name: "calms down, and retries at once", workers: 4, habit: retrying(switching(steady(0.225), 0, 60, steady(1.5))), from: 360, low: 0.8, high: 1, denied: 0.01},
		{name: "calms down, and heeds Retry-After", workers: 1, habit: heeding(switching(steady(0.9), 0, 60, steady(6))), from: 360, low: 0.8, high: 1, denied: 0.01},
	}, 660, func(int) {})
}

func TestEveryMinuteOfAFewWorkersThatBackOffIsHeld(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A few workers that wait after denials can get a minute of 0.8 to 1.2 times their rate", "is not held", func(t *testing.T) {
		var customers []customer
		for i := range 80 {
			customers = append(customers, customer{name: fmt.Sprint("customer ", i), workers: 6, habit: backingOff(steady(1)), from: 120, low: 0.9, high: 1.1})
		}
		newWorld(t, scenario.Options{}, rateOnly).serve(customers, 660, func(int) {})
	})
}

func TestAWorkerThatSleepsForHalfAMinuteGetsItsRate(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A lone worker that sleeps long after a denial gets its rate unevenly", "is not held", func(t *testing.T) {
		sleeping := reacting(steady(5), func(int, float64, *rand.Rand) float64 { return 30 })
		newWorld(t, scenario.Options{}, rateOnly).serve([]customer{{name: "the worker", workers: 1, habit: sleeping, from: 120, low: 0.6, high: 2}}, 420, func(int) {})
	})
}

// pulser is a customer whose pulses come so many seconds early.
func pulser(shift int, high, low float64, period int) customer {
	pulses := pulsing(high, low, period)
	shifted := func(second float64, _ int, _ float64, r *rand.Rand) float64 {
		return pulses(second+float64(shift), 0, 0, r)
	}
	return customer{name: fmt.Sprint(shift, " s early, over ", low), workers: 1, habit: shifted, from: 120, low: 0.6, high: 1.2}
}

func TestPulsesAreHeldWhereverTheyFallInAnEpoch(t *testing.T) {
	t.Parallel()
	var customers []customer
	for shift := range 10 {
		for _, low := range []float64{0, 0.05, 0.5} {
			customers = append(customers, pulser(shift, 6, low, 20))
		}
	}
	newWorld(t, scenario.Options{}, rateOnly).serve(customers, 420, func(int) {})
}

func TestPulsesThatAreAMinuteApartAreHeld(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Pulses that are a minute apart can get under half of a rate", "is not held", func(t *testing.T) {
		var customers []customer
		for shift := range 10 {
			customers = append(customers, pulser(shift, 6.6, 0, 60))
		}
		newWorld(t, scenario.Options{}, rateOnly).serve(customers, 420, func(int) {})
	})
}

// inLastRegion sends a share of the requests to the last of the three regions.
func inLastRegion(share float64) func(float64, *rand.Rand) int {
	return func(_ float64, r *rand.Rand) int {
		if r.Float64() < share {
			return 6 + r.IntN(3)
		}
		return r.IntN(6)
	}
}

func TestUnevenTrafficIsHeldThroughACut(t *testing.T) {
	t.Parallel()
	const cutAt, healAt = 180, 420
	var customers []customer
	for _, share := range []float64{0, 0.05, 0.65, 0.9, 1} {
		place := inLastRegion(share)
		customers = append(customers,
			customer{name: fmt.Sprint("a flood, with a share of ", share), workers: 1, habit: steady(6), place: place, from: 120, low: 0.85, high: 1.25},
			customer{name: fmt.Sprint("a recent flood, with a share of ", share), workers: 1, habit: switching(steady(6), 0, cutAt-50, steady(0.1)), place: place, from: cutAt + 90, low: 0.85, high: 1.25},
			customer{name: fmt.Sprint("waiting workers, with a share of ", share), workers: 20, habit: heeding(steady(0.3)), place: place, from: 120, low: 0.85, high: 1.25},
			customer{name: fmt.Sprint("compliant, with a share of ", share), workers: 1, habit: steady(0.9), place: place, low: 0.8, high: 1, denied: 0.01})
	}
	// A key that leaves the side that is cut off gets the other side's share by nodes.
	moving := func(second float64, r *rand.Rand) int {
		if second < cutAt+30 {
			return inLastRegion(1)(second, r)
		}
		return inLastRegion(0)(second, r)
	}
	customers = append(customers,
		customer{name: "a compliant key that moves", workers: 1, habit: steady(0.9), place: moving, low: 0.6, high: 1.25},
		customer{name: "a key that moves after a burst", workers: 1, habit: switching(steady(0.6), 110, 120, steady(6)), place: moving, from: cutAt + 90, low: 0.5, high: 1.25},
		customer{name: "waiting workers that move", workers: 5, habit: heeding(steady(1)), place: moving, from: cutAt + 90, low: 0.5, high: 1.25})
	w, heal := newWorld(t, scenario.Options{}, rateOnly), func() {}
	w.serve(customers, 540, func(second int) {
		switch second {
		case cutAt:
			heal = w.Cut(scenario.Regions(2))
		case healAt:
			heal()
		}
	})
}
