package otlp

// This file tests four rules on seeded schedules of faults:
//
//   - A figure with no flag is right.
//   - So a flag covers every epoch that a loss or a doubt touches.
//   - What was acknowledged is counted, unless the agent crashes.
//   - The epochs never add up to more than was sent.

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool/known"
)

var schedules = flag.Uint64("schedules", 150, "how many schedules of faults to run")

// seedsWith returns the first seeds, and some that each showed a fault which those do not.
func seedsWith(seeds ...uint64) []uint64 {
	for seed := range *schedules {
		seeds = append(seeds, seed)
	}
	return slices.Compact(slices.Sorted(slices.Values(seeds)))
}

// A schedule's faults strike from calmUntil to faultsUntil, once the agent has heard every sender twice. By healedFrom no flag is left.
const calmUntil, faultsUntil, healedFrom, scheduleEnds = 200 * time.Second, 400 * time.Second, 900 * time.Second, 1000 * time.Second

type senderFault int

const (
	noFault senderFault = iota
	losesReports
	heldInOrder
	heldAndShuffled
	seriesRejected
	requestsRefused
	restartsInPlace
	restartsAsAnother
	clockSteps
	senderFaults
)

// service counts 500 a second in the counters n and m, and has a gauge g of 75. Its traffic moves from one status to another at times.
type service struct {
	name            string
	interval, first time.Duration
	isDelta, isOld  bool
	// ownStart gives a series the time of its first measurement as its start. isSplit sends each metric by itself, and repeats sends some requests twice.
	ownStart, isSplit, repeats bool
	moves                      []time.Duration

	fault          senderFault
	strikes, heals time.Duration
	step           time.Duration
}

func (s *service) String() string {
	return fmt.Sprintf("every %v from %v, delta %v, old %v, own start %v, split %v, repeats %v, moves %v, fault %d from %v to %v, step %v",
		s.interval, s.first, s.isDelta, s.isOld, s.ownStart, s.isSplit, s.repeats, s.moves, s.fault, s.strikes, s.heals, s.step)
}

func within(rng *rand.Rand, from, to time.Duration) time.Duration {
	return from + time.Duration(rng.Int64N(int64(to-from))).Truncate(2*time.Millisecond)
}

func newService(rng *rand.Rand, name string) *service {
	sometimes := func() bool { return rng.IntN(2) == 0 }
	s := &service{
		name: name, interval: []time.Duration{3, 5, 10, 15, 25, 60, 60}[rng.IntN(7)] * time.Second,
		isDelta: sometimes(), isOld: sometimes(), ownStart: sometimes(), isSplit: sometimes(), repeats: sometimes(),
		fault: senderFault(rng.IntN(int(senderFaults))), strikes: within(rng, calmUntil, faultsUntil-100*time.Second),
	}
	s.first, s.heals = within(rng, time.Second, s.interval), s.strikes+within(rng, time.Second, 100*time.Second)
	if s.fault == clockSteps {
		s.step = within(rng, -8*time.Second, 8*time.Second)
	}
	for range rng.IntN(4) {
		s.moves = append(s.moves, within(rng, calmUntil, scheduleEnds))
	}
	slices.Sort(s.moves)
	return s
}

// delivery is a request, and when it arrives.
type delivery struct {
	at   time.Duration
	body string
	// tallies are its points of n.
	tallies []tally
}

// tally is a point's series, and the span of that series' traffic that it reports.
type tally struct {
	series   string
	from, to time.Duration
	isDelta  bool
}

// deliveries returns all that the service sends.
func (s *service) deliveries(rng *rand.Rand) (all []delivery) {
	began, instance := s.first, "first"
	if s.isOld {
		began -= time.Hour
	}
	restarts := s.fault == restartsInPlace || s.fault == restartsAsAnother
	for last, date := s.first, s.first+s.interval; date < scheduleEnds; last, date = date, date+s.interval {
		exits := restarts && last < s.strikes && date >= s.strikes
		if exits {
			date = s.strikes
		}
		isStruck := s.strikes <= date && date < s.heals
		// A part of a report of deltas that comes epochs after another looks like idle series, so the parts are held together.
		released := within(rng, s.heals, s.heals+time.Second)
		for _, d := range s.report(instance, began, last, date, isStruck && s.fault == seriesRejected) {
			switch {
			case !isStruck:
			case s.fault == losesReports:
				continue
			case s.fault == heldInOrder:
				d.at = s.heals
			case s.fault == heldAndShuffled:
				d.at = released
			case s.fault == requestsRefused:
				d.body += "{"
			}
			all = append(all, d)
			if s.repeats && rng.IntN(5) == 0 {
				d.at = within(rng, d.at, d.at+5*time.Second)
				all = append(all, d)
			}
		}
		if exits {
			began = date
		}
		if exits && s.fault == restartsAsAnother {
			instance = "second"
		}
	}
	return all
}

// report returns the requests of the report of a date, from a process that began at a time and last reported at another.
func (s *service) report(instance string, began, last, date time.Duration, hasBadLabel bool) (parts []delivery) {
	times := func(from, to time.Duration) string {
		clock := func(t time.Duration) time.Duration {
			if t >= s.strikes {
				t += s.step
			}
			return begin*time.Second + t
		}
		return fmt.Sprintf(`"startTimeUnixNano": "%d", "timeUnixNano": "%d"`, clock(from), clock(to))
	}
	since, temporality := began, 2
	if s.isDelta {
		since, temporality = last, 1
	}
	var points []string
	var tallies []tally
	edges := slices.Concat([]time.Duration{-time.Hour}, s.moves, []time.Duration{scheduleEnds})
	for status := range len(edges) - 1 {
		from, to, start := max(edges[status], since), min(edges[status+1], date), since
		if from >= to {
			continue
		}
		if s.ownStart {
			start = from
		}
		label, value := "user", "u"
		if hasBadLabel && to == date {
			label, value = "query", strings.Repeat("q", 300)
		} else {
			tallies = append(tallies, tally{fmt.Sprint(s.name, began, status), from, to, s.isDelta})
		}
		points = append(points, fmt.Sprintf(`{%s, "asInt": %d, "attributes": [{"key": "status", "value": {"intValue": %d}}, {"key": %q, "value": {"stringValue": %q}}]}`,
			times(start, date), (to-from).Milliseconds()/2, status, label, value))
	}
	metrics := []string{
		metric("g", "gauge", 0, fmt.Sprintf(`{%s, "asInt": 75}`, times(since, date))), metric("m", "sum", temporality, points...), metric("n", "sum", temporality, points...),
	}
	size := len(metrics)
	if s.isSplit {
		size = 1
	}
	for part := range slices.Chunk(metrics, size) {
		parts = append(parts, delivery{at: date, body: strings.Replace(request(instance, part...), "cart", s.name, 1)})
	}
	parts[len(parts)-1].tallies = tallies
	return parts
}

type agentFault int

const (
	staysUp agentFault = iota
	restartsCleanly
	restartsWithOtherFlags
	crashes
	agentFaults
)

// trial is one schedule's run.
type trial struct {
	*rig
	t        *testing.T
	services []*service
	fault    agentFault
	strikes  time.Duration
	pending  []delivery
	note     []byte
	// sent and acknowledged have each series' spans of traffic.
	sent, acknowledged map[tally]bool
	counted            float64
}

func (tr *trial) start(wide bool) {
	tr.rig.start()
	tr.cfg.Rules = relabel.Rules{Keep: relabel.Patterns{"g", "n"}}
	if wide {
		tr.cfg.Rules = relabel.Rules{DropLabels: relabel.Patterns{"user"}}
	}
}

// deliver posts what is due before a time. What gets 503 is sent again in the next epoch.
func (tr *trial) deliver(before time.Duration) {
	for len(tr.pending) > 0 && tr.pending[0].at < before {
		d := tr.pending[0]
		tr.pending, tr.clock = tr.pending[1:], max(tr.clock, d.at)
		reply := tr.post(jsonFormat, "", []byte(d.body))
		for _, one := range d.tallies {
			tr.sent[one] = true
			if reply.Code == http.StatusOK {
				tr.acknowledged[one] = true
			}
		}
		if reply.Code == http.StatusServiceUnavailable {
			d.at = tr.clock.Truncate(epochLength) + epochLength + 500*time.Millisecond
			tr.pending = append(tr.pending, d)
			slices.SortStableFunc(tr.pending, byArrival)
		}
	}
	tr.clock = max(tr.clock, before)
}

func byArrival(a, b delivery) int { return cmp.Compare(a.at, b.at) }

// growthOf adds up spans of traffic. A cumulative series' first span may be left out, as only a base.
func growthOf(tallies map[tally]bool, withBases bool) (total float64) {
	first, last := map[string]tally{}, map[string]time.Duration{}
	for one := range tallies {
		if one.isDelta {
			total += float64((one.to - one.from).Milliseconds() / 2)
			continue
		}
		if held, ok := first[one.series]; !ok || one.to < held.to {
			first[one.series] = one
		}
		last[one.series] = max(last[one.series], one.to)
	}
	for series, one := range first {
		from := one.to
		if withBases && one.from >= 0 {
			from = one.from
		}
		total += float64((last[series] - from).Milliseconds() / 2)
	}
	return total
}

// runEpoch runs the epoch that opens at a time. The agent's fault ends one epoch early, and the node sits out the next.
func (tr *trial) runEpoch(opens time.Duration) {
	isStruck := tr.fault != staysUp && opens == tr.strikes.Truncate(epochLength)
	tr.sink.sitsOut = tr.fault != staysUp && opens == tr.strikes.Truncate(epochLength)+epochLength
	ends := opens + epochLength
	if isStruck {
		ends = tr.strikes
	}
	if fills := opens + epochLength - tr.lead(); fills < ends {
		tr.deliver(fills)
		tr.tick()
	}
	tr.deliver(ends)
	select {
	case tr.note = <-tr.Checkpoints():
	default:
	}
	var state []byte
	if isStruck && tr.fault != crashes {
		tr.stop()
		state = tr.State()
	}
	tr.clock = opens
	tr.end()
	tr.counted += figuresOf(tr.last).n + lateIn(tr.last, "n")
	if sent := growthOf(tr.sent, true); tr.counted > sent {
		tr.t.Errorf("by %v the epochs hold %v of %v", tr.clock, tr.counted, sent)
	}
	if opens >= calmUntil && !tr.sink.sitsOut && (!isStruck || tr.fault != crashes) {
		tr.checkFigures(opens)
	}
	if isStruck && tr.fault == crashes { // Nothing can know a delta that a crashed process had taken.
		tr.pending = slices.DeleteFunc(tr.pending, func(d delivery) bool {
			return len(d.tallies) > 0 && d.tallies[0].isDelta && tr.acknowledged[d.tallies[0]]
		})
	}
	if isStruck {
		tr.start(tr.fault == restartsWithOtherFlags)
		tr.Resume(state)
		tr.Recall(tr.note)
	}
}

func (tr *trial) checkFigures(opens time.Duration) {
	for _, key := range []summary.Key{{Kind: summary.Gauge, Name: "g"}, {Kind: summary.Counter, Name: "m"}, {Kind: summary.Counter, Name: "n"}} {
		m, want := tr.last.Metric(key.Kind, key.Name), 5000*float64(len(tr.services))
		if key.Kind == summary.Gauge {
			want = 75 * float64(len(tr.services))
		}
		switch {
		case m == nil && key.Name == "m":
		case m == nil:
			tr.t.Errorf("at %v %s is absent", opens, key.Name)
		case m.Incomplete > 0 && opens >= healedFrom:
			tr.t.Errorf("at %v %s is still flagged", opens, key.Name)
		case m.Incomplete == 0 && math.Abs(m.Sum()-want) > want/20:
			tr.t.Errorf("at %v %s is %v with no flag, want %v", opens, key.Name, m.Sum(), want)
		case key.Kind == summary.Counter && m.Nodes > 0 && m.Sum() > want*1.05:
			tr.t.Errorf("at %v %s is %v, which is over %v", opens, key.Name, m.Sum(), want)
		case len(tr.cfg.Rules.DropLabels) > 0 && slices.ContainsFunc(m.Series, func(s summary.Series) bool { return s.Labels.Get("user") != "" }):
			tr.t.Errorf("at %v %s has a label that was dropped", opens, key.Name)
		}
	}
}

func TestFaultsGiveNoWrongFigureAndLoseNothingAcknowledged(t *testing.T) {
	for _, seed := range seedsWith(474, 694, 725, 1760, 2888, 3191, 187, 335, 939, 1455, 1802, 523, 1002, 1010, 1072, 1197, 1204, 1311, 1766, 2027, 2703, 2981, 3044, 3278, 3539, 3654, 4405, 4437, 5703, 6179, 6327, 6736, 8461, 8805, 10149, 13493, 14435, 14558, 15174, 16856, 17264, 19389, 19458, 23690, 24705, 25018, 25996, 26569, 27563, 28233, 29152, 32257, 32956, 42021, 62063, 71516, 82585, 83746, 83810, 102378, 221786, 227639, 332879) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playFaults(t, seed)
		})
	}
}

func TestRareSchedulesOfFaultsRaiseNoEpoch(t *testing.T) {
	known.Bug(t, "A flagged epoch of OTLP can be too high", "which is over", func(t *testing.T) {
		playFaults(t, 405684)
	})
}

func playFaults(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 12))
	tr := &trial{
		rig: newTimedRig(), t: t, fault: agentFault(rng.IntN(int(agentFaults))), strikes: within(rng, calmUntil, faultsUntil),
		sent: map[tally]bool{}, acknowledged: map[tally]bool{},
	}
	tr.start(false)
	for i := range 1 + rng.IntN(2) {
		tr.services = append(tr.services, newService(rng, fmt.Sprint("service", i)))
		tr.pending = append(tr.pending, tr.services[i].deliveries(rng)...)
	}
	slices.SortStableFunc(tr.pending, byArrival)
	t.Logf("agent fault %d at %v; %v", tr.fault, tr.strikes, tr.services)
	for opens := time.Duration(0); opens < scheduleEnds; opens += epochLength {
		tr.runEpoch(opens)
	}
	tr.stop()
	tr.end()
	if counted, due := tr.counted+figuresOf(tr.last).n+lateIn(tr.last, "n"), growthOf(tr.acknowledged, false); counted < due && tr.fault != crashes {
		t.Errorf("%v was acknowledged, and %v counted", due, counted)
	}
}
