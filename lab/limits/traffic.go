package limits

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// limitName is the one limit of a trial. Its cases are overrides.
	limitName = "api"
	// tick is how often requests are made.
	tick = 50 * time.Millisecond
	// A Zipf trial has zipfKeys at a limit of zipfRate, and each node gets zipfDemand requests a second.
	zipfKeys, zipfRate, zipfDemand = 1_000_000, 50, 100
	// zipfLeast is the fewest requests a second of a Zipf trial.
	zipfLeast = 3000
)

// series is the requests of one case, by second.
type series struct {
	workload
	key               string
	rate              float64
	offered, admitted []atomic.Int64
}

// request is one arrival.
type request struct {
	machine int
	key     string
	// Its outcome counts in this second of a series, unless that is nil.
	series *series
	second int
}

func (r request) note(isAdmitted bool) {
	if r.series == nil {
		return
	}
	if r.series.offered[r.second].Add(1); isAdmitted {
		r.series.admitted[r.second].Add(1)
	}
}

// traffic draws a trial's requests.
type traffic struct {
	Trial
	layout *layout
	random *rand.Rand
	cases  []*series
}

func newTraffic(t Trial) *traffic {
	tr := &traffic{Trial: t, layout: newLayout(t.Nodes), random: rand.New(rand.NewPCG(t.Seed, 1))}
	add := func(w workload, rate float64) {
		key, seconds := fmt.Sprint("case-", len(tr.cases)), t.seconds()
		tr.cases = append(tr.cases, &series{w, key, rate, make([]atomic.Int64, seconds), make([]atomic.Int64, seconds)})
	}
	for _, w := range workloads {
		if w.fault == t.Fault && w.isSlow {
			add(w, slowRate)
		} else if w.fault == t.Fault {
			for _, rate := range t.Rates {
				add(w, rate)
			}
		}
	}
	if t.Fault == Zipf {
		add(workload{name: "the heaviest key, in debt", goals: []goal{later(0, 1.1)}}, zipfRate)
		add(workload{name: "keys under 0.9x", goals: []goal{deniedAtMost(0.01, 0)}}, zipfRate)
	}
	return tr
}

// draw makes the requests of the tick that begins so long after the onset.
func (tr *traffic) draw(since time.Duration, send func(request)) {
	second := int(since / time.Second)
	arrivals := func(perSecond float64, each func()) {
		mean := perSecond * tick.Seconds()
		for x := tr.random.ExpFloat64(); x < mean; x += tr.random.ExpFloat64() {
			each()
		}
	}
	if tr.Fault != Zipf {
		for _, c := range tr.cases {
			arrivals(c.load(second)*c.rate, func() { send(request{c.place(tr.layout, second, tr.random), c.key, c, second}) })
		}
		return
	}
	demand, span := float64(max(zipfDemand*tr.Nodes, zipfLeast)), math.Log(zipfKeys+1)
	arrivals(demand, func() {
		rank := int(math.Exp(tr.random.Float64() * span))
		r := request{machine: spread(tr.layout, second, tr.random), key: "customer-" + strconv.Itoa(rank), second: second}
		if rank == 1 {
			r.series = tr.cases[0]
		} else if demand*math.Log1p(1/float64(rank))/span <= 0.9*zipfRate {
			r.series = tr.cases[1]
		}
		send(r)
	})
}

// config returns the agents' configuration file. Its quotas' day is far from its end at the given time.
func (tr *traffic) config(at time.Time) string {
	text := fmt.Sprintf("limits:\n  - name: %s\n    rate: %d/s\n    quota: unlimited\n    per: day\n    tz: Etc/GMT%+d\n    overrides:\n", limitName, zipfRate, at.UTC().Hour()-12)
	for _, c := range tr.cases {
		if c.isQuota {
			text += fmt.Sprintf("      %s: {rate: unlimited, quota: %.0f}\n", c.key, quotaSeconds*c.rate)
		} else {
			text += fmt.Sprintf("      %s: {rate: %g/s}\n", c.key, c.rate)
		}
	}
	return text
}
