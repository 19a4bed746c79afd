package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

func (w *World) prepareAudits() {
	if w.s.Settlement == nil {
		return
	}
	for i, a := range w.s.Settlement.Audits {
		w.shardOf(a.Node).queue.push(event{at: a.At, from: audit, to: int32(a.Node), serial: uint64(i)})
	}
}

// tally makes one write of a scenario that tests settlement.
func (m *machine) tally() {
	w, now := m.shard.world, m.shard.now
	if m.volume != nil {
		var fault error
		if w.s.Settlement.FullDisks[m.index].Has(now) {
			fault = syscall.ENOSPC
		}
		m.volume.Fail(fault)
	}
	m.life.Label = fmt.Sprint(m.index, ".", len(m.lives))
	back, pairs := w.s.WriteDate(m.index, now), map[string]string{scenario.ProcessLabel: m.life.Label}
	if w.s.Settlement.Kinds {
		pairs[scenario.KindLabel] = fmt.Sprint("dated-", back > 0)
	}
	labels, _ := summary.NewLabels(pairs) // They are valid.
	value := w.s.WriteValue(m.index, now)
	write := new(node.Write)
	write.Batches = []*summary.Batch{
		{Counters: map[string]uint64{scenario.WritesCounter: 1}, Distributions: map[string][]float64{scenario.WritesDistribution: {value}}, Sets: m.sets(int64(now))},
		{Labels: labels, Counters: map[string]uint64{scenario.WritesByProcess: 1}},
	}
	if back > 0 {
		write.At = m.clock().Wall - back
	}
	receipt, err := m.node.Write(m.clock(), write)
	switch {
	case err == nil && receipt.Counted:
		m.life.Tallies = append(m.life.Tallies, check.Tally{At: now, Epoch: receipt.Epoch - w.base, Value: value,
			IsUnawaited: !receipt.Awaited, IsDated: write.At != 0, IsAfterMinute: w.s.Calendar().MinuteOf(receipt.Epoch) < w.s.Calendar().MinuteOf(w.s.Calendar().At(m.clock().Wall))})
	case err != nil && m.life.Quitting == 0:
		m.fail(fmt.Errorf("a write was refused: %w", err))
	}
	m.rearm(now)
}

func (m *machine) audit(plan scenario.Audit) {
	a := &check.Audit{Audit: plan, Failure: "no reply"}
	m.life.Audits = append(m.life.Audits, a)
	a.LacksQuorum = slices.ContainsFunc(m.node.Status(m.clock()).Problems, func(p node.Problem) bool { return p.Code == node.ProblemNoQuorum })
	ask := node.Ask{Window: plan.Window, ByRegion: plan.ByRegion, Once: true}
	if plan.Named {
		ask.Metrics = []string{scenario.WritesCounter, scenario.WritesByProcess, scenario.WritesDistribution}
		if m.shard.world.s.Clients > 0 {
			ask.Metrics = append(ask.Metrics, scenario.ClientSet)
		}
	}
	if plan.Coarse {
		ask.Labels = []string{scenario.ProcessLabel}
	}
	if plan.Minutes {
		ask.End, ask.Window = (m.clock().Wall - plan.Ago).Truncate(time.Minute), plan.Window.Truncate(time.Minute)+time.Minute
	}
	if plan.Steps {
		ask.Step = time.Minute
	}
	w := m.shard.world
	if plan.Minutes {
		first, last := w.s.Calendar().OfMinutes(int64((ask.End-ask.Window)/time.Minute), int64(ask.Window/time.Minute))
		a.First, a.Last = first-w.base, last-w.base
	}
	m.node.Read(m.clock(), ask, func(r node.Result, err error) {
		switch a.Done, a.Failure = m.shard.now, ""; {
		case err != nil:
			a.Failure = err.Error()
		case r.Total == nil && (!plan.Steps || r.Reason != ""):
			a.Failure = cmp.Or(r.Reason, r.Status.String())
		case !plan.Steps:
			a.Windows = []check.Window{w.windowOf(r)}
		}
		for _, step := range r.Steps {
			a.Windows = append(a.Windows, w.windowOf(step))
		}
	})
	m.rearm(m.shard.now)
}

func (w *World) windowOf(r node.Result) check.Window {
	first := r.Window.FirstEpoch - w.base
	window := check.Window{
		First: first, Last: first + int64(r.Window.Epochs) - 1, Final: r.Final, Status: check.Status(r.Status.String()),
		Counted: r.Window.Counted, Expected: r.Window.Expected, Missing: r.Window.MissingEpochs, Owed: r.Window.Owed, Unsettled: r.Window.Unsettled, Tallied: talliedOf(r.Figures),
	}
	window.WrittenOff, window.Amended, window.Waits = r.Window.WrittenOff, r.Window.Amended, r.Window.Debts != nil
	for _, id := range r.Window.WaitingFor {
		window.WaitingFor = append(window.WaitingFor, check.Name{Region: id.Region, Node: id.Name})
	}
	if r.Regions != nil {
		window.Regions, window.Nodes = map[string]check.Tallied{}, nodesOf(r, scenario.WritesDistribution)
	}
	for _, region := range r.Regions {
		window.Regions[region.Name] = talliedOf(region.Figures)
	}
	return window
}

func talliedOf(f series.Figures) check.Tallied {
	t := check.Tallied{ByProcess: map[string]int{}}
	count := func(f *summary.Figures) int {
		n, _ := strconv.Atoi(f.Total().String()) // One that is too large is wrong as it is read.
		return n
	}
	for m := range f.Metrics() {
		switch t.Flagged = t.Flagged || m.Incomplete > 0; m.Name {
		case scenario.WritesCounter:
			t.Writes = count(&m.Figures)
		case scenario.WritesDistribution:
			t.Values = gaugeOf(m)
		case scenario.ClientSet:
			t.Clients = distinctOf(m)
		case scenario.WritesByProcess:
			for _, s := range m.Series {
				t.ByProcess[s.Labels.Get(scenario.ProcessLabel)] += count(&s.Figures)
			}
		}
	}
	return t
}
