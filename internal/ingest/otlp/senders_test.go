package otlp

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// program is a model of a process with an SDK. It counts 500 a second in a counter and
// in a histogram, of which a tenth is slow, and has a gauge that stands at 75.
type program struct {
	instance        string
	start, interval time.Duration
	isDelta         bool
	// jitter is the most that a report is late by. None is sent from pauses until resumes.
	jitter, pauses, resumes time.Duration
	// batch is how often a Collector passes its reports on, if there is one. It holds those of a pause, too.
	batch time.Duration
	// last is the date of the last report that got 200, and rejected is the growth in those whose points were rejected.
	last     time.Duration
	rejected int64
}

// arrival returns when the report of a date reaches the agent, if it does.
func (p *program) arrival(date time.Duration) (at time.Duration, arrives bool) {
	isPaused := p.pauses <= date && date < p.resumes
	switch {
	case p.batch == 0:
		return date, !isPaused
	case isPaused:
		date = p.resumes
	}
	return date + p.batch - (date-p.start)%p.batch, true
}

// send posts the report of a date. If that is refused, the next covers it.
func (p *program) send(r *rig, date time.Duration) {
	reply := r.post(jsonFormat, "", p.report(date))
	if reply.Code != http.StatusOK {
		return
	}
	if strings.Contains(reply.Body.String(), `\"n\" is not recorded`) {
		p.rejected += countAt(date) - countAt(max(p.last, p.start))
	}
	p.last = date
}

func countAt(at time.Duration) int64 { return at.Milliseconds() / 2 }

func (p *program) report(at time.Duration) []byte {
	from, temporality := p.start, 2
	if p.isDelta {
		from, temporality = max(p.last, p.start), 1
	}
	n, slow := countAt(at)-countAt(from), countAt(at)/10-countAt(from)/10
	times := fmt.Sprintf(`"startTimeUnixNano": "%d", "timeUnixNano": "%d"`, begin*time.Second+from, begin*time.Second+at)
	return []byte(request(p.instance,
		metric("g", "gauge", 0, fmt.Sprintf(`{%s, "asInt": 75}`, times)),
		metric("n", "sum", temporality, fmt.Sprintf(`{%s, "asInt": %d}`, times, n)),
		metric("h", "histogram", temporality, fmt.Sprintf(`{%s, "count": %d, "sum": %[2]d, "explicitBounds": [1], "bucketCounts": [%d, %d]}`, times, n, n-slow, slow))))
}

// figures are an epoch's gauge, counter and histogram.
type figures struct {
	g, n, h, slowShare float64
	// lateN and lateH are the growth of other epochs that it carries.
	lateN, lateH float64
	// flagged has the metrics that are incomplete or absent.
	flagged string
}

func figuresOf(s *summary.Summary) (f figures) {
	f.flagged, f.lateN, f.lateH = "gnh", lateIn(s, "n"), lateIn(s, "h")
	for i := range s.Metrics {
		m := &s.Metrics[i]
		if m.Kind.IsLate() {
			continue
		}
		if m.Incomplete == 0 {
			f.flagged = strings.ReplaceAll(f.flagged, m.Name, "")
		}
		switch {
		case m.Nodes == 0:
		case m.Name == "g":
			f.g = m.Sum()
		case m.Name == "n":
			f.n = m.Sum()
		case m.Count() > 0:
			f.h, f.slowShare = float64(m.Count()), 1-m.Share(1).Low
		}
	}
	return f
}

// run has the programs report from the rig's time on, for some epochs.
func (r *rig) run(rng *rand.Rand, epochs int, programs ...*program) (all []figures) {
	type event struct {
		at, date time.Duration
		by       *program
	}
	for range epochs {
		opens := r.clock.Truncate(epochLength)
		events := []event{{at: opens + epochLength - r.lead()}}
		for _, p := range programs {
			for due := p.start + p.interval; due < opens+epochLength; due += p.interval {
				// The same report must be as late whichever epoch asks.
				date := due + time.Duration(rand.NewPCG(uint64(due), uint64(p.start)).Uint64()%uint64(p.jitter+1))
				at, arrives := p.arrival(date)
				if arrives && r.clock <= at && at < opens+epochLength {
					events = append(events, event{at, date, p})
				}
			}
		}
		rng.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.date, b.date)) })
		for _, e := range events {
			r.clock = max(r.clock, e.at)
			if e.by == nil {
				r.tick()
			} else {
				e.by.send(r, e.date)
			}
		}
		r.end()
		all = append(all, figuresOf(r.last))
	}
	return all
}

func newTimedRig() *rig {
	r := newRig()
	r.clock = 0
	return r
}

func (f figures) String() string { return fmt.Sprintf("(%v %v %v %s)", f.g, f.n, f.h, f.flagged) }

// checkRightOrFlagged checks epochs in which so many programs are at work, and returns how many are flagged.
func checkRightOrFlagged(t *testing.T, epochs []figures, programs float64) (flagged int) {
	t.Helper()
	checkNeverAbove(t, epochs, programs)
	near := func(got, want float64) bool { return math.Abs(got-want) <= want/20 }
	for i, f := range epochs {
		right := map[string]bool{"g": f.g == 75*programs, "n": near(f.n, 5000*programs), "h": near(f.h, 5000*programs) && near(f.slowShare, 0.1)}
		for name, isRight := range right {
			if !isRight && !strings.Contains(f.flagged, name) {
				t.Errorf("epoch %d has %+v", i, f)
			}
		}
		if f.flagged != "" {
			flagged++
		}
	}
	return flagged
}

// checkLateGrowth is checkNeverAbove, and checks that the epochs and their late growth never add up to more than has happened.
func checkLateGrowth(t *testing.T, epochs []figures, programs float64) {
	t.Helper()
	checkNeverAbove(t, epochs, programs)
	var n, h float64
	for i, f := range epochs {
		n, h = n+f.n+f.lateN, h+f.h+f.lateH
		if max(n, h) > programs*float64(countAt(time.Duration(i+1)*epochLength)) {
			t.Errorf("epoch %d has %+v", i, f)
		}
	}
}

// checkNeverAbove checks that no epoch, flagged or not, holds more than so many programs count in one.
func checkNeverAbove(t *testing.T, epochs []figures, programs float64) {
	t.Helper()
	for i, f := range epochs {
		if max(f.n, f.h) > 5000*programs*1.05 {
			t.Errorf("epoch %d has %+v, which is too high", i, f)
		}
	}
}

// checkTotals stops the receiver, and checks that all that the programs have sent is counted once.
func (r *rig) checkTotals(t *testing.T, epochs []figures, programs ...*program) {
	t.Helper()
	for _, p := range programs {
		if p.rejected > 0 {
			t.Errorf("growth of %d was rejected", p.rejected)
		}
	}
	r.stop()
	r.end()
	var sent, n, h float64
	for _, p := range programs {
		sent += float64(countAt(p.last) - countAt(p.start))
	}
	for _, f := range append(epochs, figuresOf(r.last)) {
		n, h = n+f.n+f.lateN, h+f.h+f.lateH
	}
	if n != sent || h != sent {
		t.Errorf("of %v, the counter has %v and the histogram %v", sent, n, h)
	}
}

// twoPrograms returns programs that start at any time, and in every other run share a resource.
func twoPrograms(rng *rand.Rand, seed uint64, interval time.Duration) (a, b *program) {
	one := func(instance string) *program {
		return &program{instance: instance, start: time.Duration(1 + rng.Int64N(int64(interval))), interval: interval, isDelta: seed%2 == 1, jitter: interval / 200}
	}
	return one("a"), one([]string{"a", "b"}[seed/2%2])
}

func TestAnyIntervalGivesEveryEpochItsShare(t *testing.T) {
	testtool.Long(t)
	for _, seconds := range []float64{1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 15, 25, 30, 60} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(seconds, " s, seed ", seed), func(t *testing.T) {
				rng, r := rand.New(rand.NewPCG(seed, uint64(seconds))), newTimedRig()
				a, b := twoPrograms(rng, seed, time.Duration(seconds*float64(time.Second)))
				epochs := r.run(rng, int(seconds*0.4)+36, a, b)
				checkRightOrFlagged(t, epochs[len(epochs)-35:], 2)
				if flagged := checkRightOrFlagged(t, epochs[len(epochs)-24:], 2); flagged > 2 || len(r.sink.Problems()) > 0 {
					t.Errorf("%d epochs are flagged, with the problems %v: %+v", flagged, r.sink.Problems(), epochs)
				}
				r.checkTotals(t, epochs, a, b)
			})
		}
	}
}

func TestReportsThatAreDueAtTheCloseLeaveOneShortEpoch(t *testing.T) {
	for _, interval := range []time.Duration{2 * time.Second, epochLength, time.Minute} {
		rng, r := rand.New(rand.NewPCG(1, 1)), newTimedRig()
		p := &program{instance: "a", start: epochLength - 3*time.Millisecond, interval: interval, jitter: 6 * time.Millisecond}
		epochs := r.run(rng, 100, p)
		if flagged := checkRightOrFlagged(t, epochs[8:], 1); flagged > 1 {
			t.Errorf("every %v: %d epochs are flagged", interval, flagged)
		}
		r.checkTotals(t, epochs, p)
	}
}

func TestASenderThatPausesIsMissedAndLosesNothing(t *testing.T) {
	testtool.Long(t)
	for _, interval := range []time.Duration{2 * time.Second, 7 * time.Second, epochLength, time.Minute} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprint(interval, ", seed ", seed), func(t *testing.T) {
				rng, r := rand.New(rand.NewPCG(seed, 2)), newTimedRig()
				a, b := twoPrograms(rng, seed, interval)
				b.pauses = 5*time.Minute + time.Duration(rng.Int64N(int64(time.Minute)))
				b.resumes = b.pauses + interval + time.Duration(rng.Int64N(int64(2*time.Minute)))
				epochs := r.run(rng, 90, a, b)
				if checkRightOrFlagged(t, epochs[25:], 2) == 0 || checkRightOrFlagged(t, epochs[80:], 2) > 1 {
					t.Errorf("the epochs have %+v", epochs)
				}
				checkLateGrowth(t, epochs, 2)
				r.checkTotals(t, epochs, a, b)
			})
		}
	}
}

// Until its own second report, the later program looks like a series that the other's report has left out.
func TestTwoProgramsWithOneResourceInflateNoEpochAtTheirStart(t *testing.T) {
	for seed := range uint64(100) {
		rng, r := rand.New(rand.NewPCG(seed, 11)), newTimedRig()
		a, b := twoPrograms(rng, 1, 7*time.Second)
		checkNeverAbove(t, r.run(rng, 4, a, b), 2)
	}
}

// eachInterval runs a test on eight seeds, with a sender that is quicker than the epoch, as quick, and slower.
func eachInterval(t *testing.T, test func(t *testing.T, interval time.Duration, seed uint64)) {
	for _, interval := range []time.Duration{2 * time.Second, epochLength, time.Minute} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(interval, ", seed ", seed), func(t *testing.T) { test(t, interval, seed) })
		}
	}
}

// The Collector loses its connection for a while, and then sends all the reports that it has held.
func TestReportsThatWereHeldUpAreLateAndFlagged(t *testing.T) {
	eachInterval(t, func(t *testing.T, interval time.Duration, seed uint64) {
		rng, r := rand.New(rand.NewPCG(seed, 8)), newTimedRig()
		p, _ := twoPrograms(rng, seed, interval)
		p.batch, p.pauses = 200*time.Millisecond, 5*time.Minute+time.Duration(rng.Int64N(int64(time.Minute)))
		p.resumes = p.pauses + interval + time.Duration(rng.Int64N(int64(2*time.Minute)))
		epochs := r.run(rng, 110, p)
		checkLateGrowth(t, epochs, 1)
		checkRightOrFlagged(t, epochs[25:100], 1)
		if checkRightOrFlagged(t, epochs[100:], 1) > 1 {
			t.Errorf("the epochs have %+v", epochs)
		}
		r.checkTotals(t, epochs, p)
	})
}

func TestACollectorThatSendsSeldomLosesNothingAndInflatesNoEpoch(t *testing.T) {
	for _, batch := range []time.Duration{5 * time.Second, epochLength, 30 * time.Second, time.Minute} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(batch, ", seed ", seed), func(t *testing.T) {
				rng, r := rand.New(rand.NewPCG(seed, 9)), newTimedRig()
				p, _ := twoPrograms(rng, seed, 2*time.Second)
				p.start, p.batch = p.start+epochLength, batch
				epochs := r.run(rng, 15, p)
				epochs = append(epochs, r.run(rng, 90, p)...)
				checkLateGrowth(t, epochs, 1)
				if batch <= epochLength {
					checkNeverAbove(t, epochs, 1)
				}
				r.checkTotals(t, epochs, p)
			})
		}
	}
}

// Here the agent is the cause of the gap, and it takes all the growth.
func TestAPausedAgentRejectsNothing(t *testing.T) {
	eachInterval(t, func(t *testing.T, interval time.Duration, seed uint64) {
		rng, r := rand.New(rand.NewPCG(seed, 10)), newTimedRig()
		a, b := twoPrograms(rng, seed, interval)
		before := r.run(rng, 20+rng.IntN(6), a, b)
		r.clock += time.Duration(1+rng.IntN(12)) * epochLength
		after := r.run(rng, 40, a, b)
		checkRightOrFlagged(t, after, 2)
		if checkRightOrFlagged(t, after[20:], 2) > 1 {
			t.Errorf("the epochs have %v", after)
		}
		r.checkTotals(t, append(before, after...), a, b)
	})
}

func TestASenderThatVanishesIsMissedUntilItIsGivenUpOrReplaced(t *testing.T) {
	const never = 24 * time.Hour
	for seed := range uint64(8) {
		rng, r := rand.New(rand.NewPCG(seed, 3)), newTimedRig()
		a, b := twoPrograms(rng, seed, 2*time.Second)
		b.pauses, b.resumes = 103*time.Second, never
		programs := []*program{a, b}
		if seed >= 4 {
			programs = append(programs, &program{instance: strings.ReplaceAll(b.instance, "b", "c"), start: 151 * time.Second, interval: b.interval, isDelta: b.isDelta})
		}
		missed := r.run(rng, 15, programs...)[11:]
		if checkRightOrFlagged(t, missed, 2) != len(missed) || seed >= 2 && seed < 4 && !strings.Contains(r.sink.Problems()[codeSilent], `"cart" has stopped`) {
			t.Errorf("seed %d: the epochs have %+v, with the problems %v", seed, missed, r.sink.Problems())
		}
		later := r.run(rng, 30, programs...)
		if seed >= 4 && checkRightOrFlagged(t, later[2:], 2) > 0 || seed < 4 && (checkRightOrFlagged(t, later[:20], 2) != 20 || checkRightOrFlagged(t, later[27:], 1) > 0) {
			t.Errorf("seed %d: the later epochs have %+v", seed, later)
		}
		if problems := r.sink.Problems(); len(problems) > 0 {
			t.Errorf("seed %d: the problems are %v", seed, problems)
		}
	}
}

// An SDK leaves out the deltas of a series that did not grow.
func TestIdleDeltasAreZerosAndNotALoss(t *testing.T) {
	for _, interval := range []int{2, 10, 60} {
		rng, r := rand.New(rand.NewPCG(1, 4)), newTimedRig()
		var sent, counted float64
		for second := 1; second < 1200; second++ {
			r.clock = time.Duration(second) * time.Second
			if second%interval == 1 && second > interval {
				points := []string{metric("steady", "sum", 1, point(second-interval, second, `"asInt": 1`))}
				if rng.IntN(4) == 0 && second < 1000 {
					sent += 60
					points = append(points, metric("n", "sum", 1, point(second-interval, second, fmt.Sprintf(`"asInt": 60, "attributes": [{"key": "k", "value": {"intValue": %d}}]`, rng.IntN(3)))))
				}
				r.post(jsonFormat, "", []byte(request("a", points...)))
			}
			if second%10 == 8 {
				r.tick()
			}
			if second%10 == 9 {
				got := r.end()
				counted += figuresOf(r.last).n
				if strings.Contains(got, "incomplete") || counted > 0 && second > 3*interval && !strings.Contains(got, "n=") {
					t.Errorf("every %d s: at %d s the epoch has %q", interval, second, got)
				}
			}
		}
		if counted != sent || r.size > 1000 {
			t.Errorf("every %d s: counted %v of %v, and the series take %d bytes", interval, counted, sent, r.size)
		}
	}
}

func TestARequestThatWouldNotCountIsToBeSentAgain(t *testing.T) {
	r, body := newRig(), []byte(request("a", metric("n", "sum", 1, point(0, 8, `"asInt": 3`)), metric("m", "sum", 2, point(1, 8, `"asInt": 4`))))
	refused := func() {
		t.Helper()
		if reply := r.post(jsonFormat, "", body); reply.Code != http.StatusServiceUnavailable || reply.Header().Get("Retry-After") != "2" {
			t.Errorf("the reply is %d %v %s", reply.Code, reply.Header(), reply.Body)
		}
	}
	r.sink.sitsOut = true
	refused()
	r.close()
	r.sink.sitsOut = false
	r.post(jsonFormat, "", body)
	if got := r.close(); got != "counter m=4; counter n=3" {
		t.Errorf("recorded %q", got)
	}
	r.stop()
	refused()
}

func TestAnEpochThatIsNotFilledIsFlagged(t *testing.T) {
	rng, r := rand.New(rand.NewPCG(1, 5)), newTimedRig()
	r.run(rng, 15, &program{instance: "a", start: time.Second, interval: time.Minute})
	if got := r.end(); strings.Count(got, "incomplete") != 3 {
		t.Errorf("recorded %q", got)
	}
}

func TestTheCollectorsDefaultBatchIsTaken(t *testing.T) {
	points := make([]string, 8192)
	for i := range points {
		var attributes []string
		for a := range 12 {
			attributes = append(attributes, fmt.Sprintf(`{"key": "some.attribute.%d", "value": {"stringValue": "a usual value %d"}}`, a, i>>a))
		}
		points[i] = point(0, 8, `"asInt": 1, "attributes": [`+strings.Join(attributes, ",")+"]")
	}
	text := request("a", metric("n", "sum", 1, points...))
	for f, body := range map[format][]byte{jsonFormat: []byte(text), protobufFormat: asProtobuf(t, text)} {
		r := newRig()
		if reply, got := r.post(f, "gzip", zip(body)), r.close(); reply.Code != http.StatusOK || got != "counter n=8192" {
			t.Errorf("%s: replied %d %s, and recorded %q", f, reply.Code, reply.Body, got)
		}
	}
}

func TestARestartLosesNothing(t *testing.T) {
	for _, interval := range []time.Duration{2 * time.Second, time.Minute} {
		for seed := range uint64(8) {
			rng, r := rand.New(rand.NewPCG(seed, 6)), newTimedRig()
			a, b := twoPrograms(rng, seed, interval)
			epochs := r.run(rng, 12+rng.IntN(12), a, b)
			r.stop()
			state := r.State()
			r.start()
			r.Resume(state)
			r.sink.sitsOut = true
			epochs = append(epochs, r.run(rng, 1, a, b)...)
			r.sink.sitsOut = false
			after := r.run(rng, 40, a, b)
			if checkRightOrFlagged(t, after[30:], 2) > 1 {
				t.Errorf("every %v, seed %d: the epochs have %v", interval, seed, after)
			}
			r.checkTotals(t, append(epochs, after...), a, b)
		}
	}
}

func TestAStateThatIsCutShortIsIgnored(t *testing.T) {
	rng, r := rand.New(rand.NewPCG(1, 7)), newTimedRig()
	r.run(rng, 2, &program{instance: "a", start: 1, interval: time.Second}, &program{instance: "b", start: 1, interval: time.Second, isDelta: true})
	state := r.State()
	for n := range len(state) + 1 {
		r.start()
		r.Resume(state[:n])
		if (r.size > 0) != (n == len(state)) {
			t.Fatalf("%d of %d bytes give %d bytes of series", n, len(state), r.size)
		}
	}
}

func TestWithNoRoomASlowReportIsRejected(t *testing.T) {
	r := newTimedRig()
	for range 7 {
		r.close()
	}
	r.size = seriesRoom - 1
	reply := r.post(jsonFormat, "", []byte(request("a",
		metric("first", "sum", 1, point(10, 70, `"asInt": 60`)), metric("second", "sum", 1, point(10, 70, `"asInt": 60`)), metric("third", "sum", 2, point(10, 70, `"asInt": 60`)))))
	if !regexp.MustCompile(`"rejectedDataPoints":\s*"?3\b`).MatchString(reply.Body.String()) {
		t.Errorf("the sender was told %d %s", reply.Code, reply.Body)
	}
	if got := r.close(); got != "counter first=0 incomplete; counter second=0 incomplete; counter third=0 incomplete" || r.size > 1000 {
		t.Errorf("recorded %q, and the series take %d bytes", got, r.size)
	}
}
