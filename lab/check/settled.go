package check

import (
	"maps"
	"slices"
	"time"

	"peerstat/lab/scenario"
)

// The rules of the settled view.
const (
	NeverAbove  Rule = "a window has no write twice, and none that was not confirmed"
	Heals       Rule = "two minutes after the last fault, windows have every write that survives"
	NothingOwed Rule = "with every write settled, nothing is owed"
	ShortShows  Rule = "a short window does not pass for whole"
	WriteOffs   Rule = "a window counts just the nodes that were written off, and the writes that amend it"
	Waits       Rule = "a window names whom it waits for, and turns final once nobody is awaited"
)

// Tally is one confirmed write of a scenario that tests settlement.
type Tally struct {
	At time.Duration
	// Epoch is the receipt's.
	Epoch int64
	Value float64
	// IsDated is set if it named its time, and IsAfterMinute if that minute had ended by then. No read can know that such a write is due.
	IsDated, IsAfterMinute bool
	// IsUnawaited is set if its receipt did not say that windows wait for it.
	IsUnawaited bool
}

// Audit is what a process gave for a scenario.Audit.
type Audit struct {
	scenario.Audit
	// First and Last are the epochs that were asked for, if that was by minutes.
	First, Last int64
	Done        time.Duration
	// LacksQuorum is set if the node reported that its side has none.
	LacksQuorum bool
	// Failure says why there are no windows.
	Failure string
	// Windows has one, or one for each step that has figures.
	Windows []Window
}

// Window is the figures of the epochs from First to Last.
type Window struct {
	First, Last                int64
	Status                     Status
	Final                      bool
	Counted, Expected, Missing int
	Owed                       int64
	Unsettled                  string
	// Waits is set if it says that it waits for some nodes, and WaitingFor are those that it names.
	Waits      bool
	WaitingFor []Name
	WrittenOff int
	Amended    int64
	Tallied
	// Regions is nil unless they were asked for.
	Regions map[string]Tallied
	// Nodes is the distribution by node. It comes with Regions.
	Nodes *Nodes
}

// Tallied is how many writes each of the three metrics has.
type Tallied struct {
	Writes int
	// ByProcess is by Process.Label.
	ByProcess map[string]int
	Values    Gauge
	Clients   Distinct
	// Flagged is set if any of them is incomplete.
	Flagged bool
}

func (t Tallied) counts() [3]int {
	labelled := 0
	for _, n := range t.ByProcess {
		labelled += n
	}
	return [...]int{t.Writes, labelled, t.Values.Count}
}

func (t Tallied) least() int {
	n := t.counts()
	return slices.Min(n[:])
}

// confirmed is the confirmed writes of some epochs, and how many of them cannot have been lost.
type confirmed struct {
	all, safe map[string]int
	values    []float64
	safeCount int

	clients, safeClients clients
}

// settledCheck is the checking of a run's windows.
type settledCheck struct {
	// The epochCheck only collects violations, under the last epoch of the window at hand.
	*epochCheck
	losses     losses
	silences   map[Name][]silence
	deliveries map[uint32][]delivery
	// readAt is when the window at hand was given.
	readAt time.Duration
}

// checkSettled tests every window of a scenario that tests settlement.
func checkSettled(c *checker) *Report {
	s := settledCheck{
		epochCheck: &epochCheck{checker: c, report: new(EpochReport)}, losses: findLosses(c.rec), silences: findSilences(c), deliveries: findDeliveries(c.rec),
	}
	report, finals, due := &Report{Notes: c.rec.Notes}, map[span]Window{}, 0
	type read struct {
		*Audit
		process int
	}
	var reads []read
	for i, p := range c.rec.Processes {
		for _, a := range p.Audits {
			reads = append(reads, read{a, i})
		}
	}
	slices.SortStableFunc(reads, func(a, b read) int { return int(a.Done - b.Done) })
	for _, a := range reads {
		who, healed := s.name(a.process), a.At >= c.s.Settlement.Calm+scenario.HealFor
		s.readAt = a.Done
		for _, w := range a.Windows {
			s.epoch, report.Answers = w.Last, report.Answers+1
			s.checkWindow(who, w, a.Minutes, healed)
			if s.checkWaits(who, w); a.Minutes {
				s.checkWriteOffs(who, w, healed)
			}
			if s.checkFinal(who, w, finals); w.Final && a.Minutes { // The ends of any other window are the node's own live answers.
				finals[span{w.First, w.Last}] = w
			}
		}
		if healed {
			due++
			s.checkHealed(who, a.Audit)
		}
	}
	if due == 0 && c.rec.End > c.s.Settlement.Calm+scenario.HealFor {
		s.fail(Heals, "no process read a window after the faults")
	}
	report.Violations, report.Lost = s.report.Violations, s.losses.count
	return report
}

// writes returns what was confirmed for some epochs, in a region or in all. Erased writes are not safe in a read by region.
func (s settledCheck) writes(first, last int64, region string, byRegion bool) confirmed {
	w := confirmed{all: map[string]int{}, safe: map[string]int{}}
	for i, p := range s.rec.Processes {
		for j, t := range p.Tallies {
			if t.Epoch < first || t.Epoch > last || region != "" && s.s.RegionName(p.Node) != region {
				continue
			}
			w.all[p.Label]++
			w.clients.add(s.s, p.Node, int64(t.At))
			if w.values = append(w.values, t.Value); !s.losses.mayBeLost[i][j] && (!byRegion || !s.losses.erased[i][j]) {
				w.safe[p.Label]++
				w.safeCount++
				w.safeClients.add(s.s, p.Node, int64(t.At))
			}
		}
	}
	slices.Sort(w.values)
	return w
}

// checkWindow tests what holds at any time.
func (s settledCheck) checkWindow(who string, w Window, minutes, healed bool) {
	all := s.writes(w.First, w.Last, "", false)
	s.checkAtMost(who, w.Tallied, all)
	if w.Nodes != nil && w.Values.Count == len(all.values) {
		s.checkNodes(scenario.WritesDistribution, w.Nodes, s.talliesByNode(w.First, w.Last))
	}
	var sum [3]int
	for _, region := range slices.Sorted(maps.Keys(w.Regions)) {
		s.checkAtMost(who+" in "+region, w.Regions[region], s.writes(w.First, w.Last, region, false))
		for i, n := range w.Regions[region].counts() {
			sum[i] += n
		}
	}
	if w.Regions != nil && sum != w.counts() {
		s.fail(Views, "%s has regions that add up to %v in a window of %v", who, sum, w.counts())
	}
	if minutes {
		s.checkShort(who, w, healed)
	}
}

func (s settledCheck) checkAtMost(who string, got Tallied, want confirmed) {
	if n := got.counts(); slices.Max(n[:]) > len(want.values) {
		s.fail(NeverAbove, "%s has %v of %d writes", who, got.counts(), len(want.values))
	}
	for _, process := range slices.Sorted(maps.Keys(got.ByProcess)) {
		if got.ByProcess[process] > want.all[process] {
			s.fail(NeverAbove, "%s has %d writes of process %s, which confirmed %d", who, got.ByProcess[process], process, want.all[process])
		}
	}
	var least clients
	if got.Clients.Written == want.clients.written {
		least = want.clients
	}
	s.checkDistinct(who, got.Clients, least, want.clients)
	if got.Values.Count == len(want.values) {
		var values sample
		for _, v := range want.values {
			values.add(v)
		}
		s.checkGauge(scenario.WritesDistribution, got.Values, values)
	}
}

// checkHealed tests a read of whole minutes that came after the time for healing.
func (s settledCheck) checkHealed(who string, a *Audit) {
	if s.epoch = a.Last; a.Failure != "" {
		s.fail(Heals, "%s has no window: %s", who, a.Failure)
		return
	}
	unread := s.writes(a.First, a.Last, "", a.ByRegion).safeCount
	for _, w := range a.Windows {
		want := s.writes(w.First, w.Last, "", a.ByRegion)
		s.epoch, unread = w.Last, unread-want.safeCount
		if w.least() < want.safeCount {
			s.fail(Heals, "%s has %v of %d writes from epoch %d on, and is owed %d", who, w.counts(), want.safeCount, w.First, w.Owed)
		}
		for _, process := range slices.Sorted(maps.Keys(want.safe)) {
			if w.ByProcess[process] < want.safe[process] {
				s.fail(Heals, "%s has %d of the %d writes of process %s from epoch %d on", who, w.ByProcess[process], want.safe[process], process, w.First)
			}
		}
		s.checkDistinct(who, w.Clients, want.safeClients, want.clients)
		// A breakdown that lacks a lost write, which the fleet's figure has from a live answer, says so.
		ownsUp := a.ByRegion && w.least() < len(want.values) && w.Status == Partial && w.Owed == 1
		if !ownsUp {
			s.checkWaitsEnd(who, w, a)
		}
	}
	if unread > 0 {
		s.fail(Heals, "%s has no window for minutes with %d writes", who, unread)
	}
}
