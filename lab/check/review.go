package check

import (
	"maps"
	"math/big"
	"slices"

	"peerstat/lab/scenario"
)

// Review is what a process gave for a scenario.Review.
type Review struct {
	First, Last int64
	// Epochs has each of them by itself, and ByRegion the last.
	Epochs                           []*View
	ByRegion, Window, WindowByRegion *View
}

// View is one read of every metric.
type View struct {
	// Failure says why there are no figures.
	Failure string
	// Status is the headline's.
	Status                  Status
	Final                   bool
	Expected, MissingEpochs int
	Sums                    Sums
	// Regions is nil unless they were asked for.
	Regions map[string]Sums
}

// Sums is by the name of the metric.
type Sums map[string]Sum

// Sum is a counter's total, or how many readings another kind of metric has.
type Sum struct {
	Amount  *big.Int
	Clients Distinct
	// Nodes is set in a view by region, if the metric has quantiles and readings.
	Nodes *Nodes
	Cover
}

// Cover is whom some figures count.
type Cover struct {
	Counted     int
	Fingerprint uint64
}

// amount returns zero for a metric that is absent.
func (s Sums) amount(name string) *big.Int {
	if sum, given := s[name]; given {
		return sum.Amount
	}
	return new(big.Int)
}

// membersOf returns the processes of a cover, or nil if it is not a set of them. It tests each cover once.
func (e *epochCheck) membersOf(what string, c Cover) set {
	members, known := e.covers[c]
	if known {
		return members
	}
	members = e.attribute(&Figures{Counted: c.Counted, Fingerprint: c.Fingerprint}, e.coverSearch)
	e.covers[c] = members
	switch {
	case members == nil:
		e.fail(Unattributed, "no set of processes was found for %s, with fingerprint %016x, counting %d", what, c.Fingerprint, c.Counted)
		return nil
	case c.Counted != members.size():
		e.fail(ExactlyOnce, "%s counts %d, but its fingerprint covers %d processes", what, c.Counted, members.size())
	}
	e.checkMembers(members)
	return members
}

// checkOutlines tests whom each total of a series shard counts, whether or not anyone read it.
func (e *epochCheck) checkOutlines() {
	for _, c := range e.rec.Outlines[e.epoch] {
		e.membersOf("a series shard's outline", c)
	}
}

// checkReviews tests what the processes said of this epoch after it was final, and the windows that end with it.
func (e *epochCheck) checkReviews() {
	e.coversOf[e.epoch] = e.covers
	for i, p := range e.rec.Processes {
		finals := e.finalCovers(i)
		for _, r := range p.Reviews {
			if r.First <= e.epoch && e.epoch <= r.Last {
				e.checkView(i, r.Epochs[e.epoch-r.First], finals)
			}
			if r.Last == e.epoch {
				e.checkView(i, r.ByRegion, finals)
				e.checkWindow(i, r.Window, r.Epochs)
				e.checkWindow(i, r.WindowByRegion, r.Epochs)
			}
		}
	}
}

// finalCovers returns whom each metric counted in the final answer and the final reads of a process.
func (e *epochCheck) finalCovers(process int) map[string]Cover {
	finals := map[string]Cover{}
	for _, a := range e.answers[process] {
		if a.Final && a.Figures != nil {
			for _, name := range e.s.Plain() {
				finals[name] = Cover{a.Figures.Counted, a.Figures.Fingerprint}
			}
		}
	}
	for _, r := range e.rec.Processes[process].Reads {
		for _, m := range r.Metrics {
			if r.Final && r.Epoch == e.epoch {
				e.checkFinal(process, finals, m.Name, Cover{m.Counted, m.Fingerprint})
			}
		}
	}
	return finals
}

func (e *epochCheck) checkFinal(process int, finals map[string]Cover, name string, c Cover) {
	if before, given := finals[name]; given && before != c {
		e.fail(Finality, "%s gave %s as final for %d nodes (%016x), and then for %d (%016x)", e.name(process), name, before.Counted, before.Fingerprint, c.Counted, c.Fingerprint)
	}
	finals[name] = c
}

// checkView compares a view of this epoch with the truth, for the fleet and for each region.
func (e *epochCheck) checkView(process int, v *View, finals map[string]Cover) {
	if v.Failure != "" {
		return
	}
	e.report.Answers++
	e.checkShares(process, v)
	for _, name := range slices.Sorted(maps.Keys(v.Sums)) {
		sum := v.Sums[name]
		if v.Final {
			e.checkFinal(process, finals, name, sum.Cover)
		}
		members := e.membersOf(name, sum.Cover)
		if members == nil {
			continue
		}
		if want := e.amountOf(name, members); sum.Amount.Cmp(want) != 0 {
			e.fail(ExactlyOnce, "%s later gave %v for %.60s, not %v", e.name(process), sum.Amount, name, want)
		}
		if name == scenario.ClientSet {
			e.checkClients(process, v, members)
		}
		if sum.Nodes != nil {
			e.checkNodesOfEpoch(name, sum.Nodes, members)
		}
		for _, region := range slices.Sorted(maps.Keys(v.Regions)) {
			if got, want := v.Regions[region].amount(name), e.amountOf(name, e.inRegion(members, region)); got.Cmp(want) != 0 {
				e.fail(Views, "%s gave %v for %.60s in %s, not %v", e.name(process), got, name, region, want)
			}
		}
	}
}

func (e *epochCheck) inRegion(members set, region string) set {
	there := newSet(len(e.marks))
	for i := range members.all() {
		if e.s.RegionName(e.rec.Processes[i].Node) == region {
			there.add(i)
		}
	}
	return there
}

// amountOf returns the right Sum.Amount for some processes.
func (e *epochCheck) amountOf(name string, members set) *big.Int {
	if e.series != nil {
		if index := slices.IndexFunc(e.s.Labelled.Metrics, func(m scenario.Metric) bool { return m.Name == name }); index >= 0 {
			whole, _ := e.series.split(index, nil, members)
			return new(big.Int).SetUint64(whole.amount(e.s.Labelled.Metrics[index].Distribution))
		}
	}
	t := e.readings.truthOf(members)
	if name == scenario.ClientSet {
		return big.NewInt(int64(t.clients.written))
	}
	if c, isCounter := t.counters[name]; isCounter {
		return c.Sum
	}
	return big.NewInt(int64(len(t.gauges[name].sorted) + len(t.distributions[name].sorted)))
}

// checkShares demands that a view's regions, if it has any, add up to it.
func (e *epochCheck) checkShares(process int, v *View) {
	if v.Regions == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(v.Sums)) {
		sum := new(big.Int)
		for _, share := range v.Regions {
			sum.Add(sum, share.amount(name))
		}
		if sum.Cmp(v.Sums[name].Amount) != 0 {
			e.fail(Views, "%s gave regions whose %.60s adds up to %v, and a total of %v", e.name(process), name, sum, v.Sums[name].Amount)
		}
	}
}

// checkWindow demands that a window is the sum of its epochs, as the same process gave them, and no better than the worst.
func (e *epochCheck) checkWindow(process int, window *View, epochs []*View) {
	if window.Failure != "" {
		return
	}
	e.report.Answers++
	e.checkShares(process, window)
	if window.MissingEpochs > 0 && window.Status == Converged {
		e.fail(Views, "%s calls a window converged that lacks %d epochs", e.name(process), window.MissingEpochs)
	}
	given := slices.DeleteFunc(slices.Clone(epochs), func(v *View) bool { return v.Failure != "" || !v.Final })
	if len(given) < len(epochs) || window.MissingEpochs > 0 {
		return // which epochs it holds is not known
	}
	sums := map[string]*big.Int{}
	for _, v := range epochs {
		if window.Status == Converged && !v.whole() {
			e.fail(Views, "%s calls a window converged that has a partial epoch", e.name(process))
		}
		for name, sum := range v.Sums {
			if sums[name] == nil {
				sums[name] = new(big.Int)
			}
			sums[name].Add(sums[name], sum.Amount)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if got := window.Sums.amount(name); got.Cmp(sums[name]) != 0 {
			e.fail(Views, "%s gave %v for %.60s over %d epochs, which add up to %v", e.name(process), got, name, len(epochs), sums[name])
		} else if nodes := window.Sums[name].Nodes; nodes != nil {
			e.checkNodesOfWindow(name, nodes, epochs)
		}
	}
}

// whole reports whether the view is converged for every metric.
func (v *View) whole() bool {
	for _, sum := range v.Sums {
		if 10*sum.Counted < 9*v.Expected {
			return false
		}
	}
	return v.Status == Converged
}
