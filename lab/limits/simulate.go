package limits

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"peerstat/internal/cli/config"
	"peerstat/internal/protocol/limit"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/sim"
)

// Simulate runs a trial in the simulator, and checks the live answers too. With isControl set the nodes have no limits,
// which shows the live answer's wait without them.
func Simulate(ctx context.Context, t Trial, cores int, isControl bool) (Result, error) {
	tr := newTraffic(t)
	s, err := t.scenario(tr.layout)
	if err != nil {
		return Result{}, err
	}
	file, err := config.Parse("limits.yaml", []byte(tr.config(time.Unix(0, int64(s.Calendar().Open(s.Base()))))))
	if err != nil {
		return Result{}, err
	}
	if isControl {
		file.Limits, tr.cases = nil, nil
	}
	sent := make([]int, t.Nodes)
	f := NewFleet(s, sim.Options{Engine: rollcall.New, Cores: cores, Unchecked: true, NoContacts: true, Tap: func(_ time.Duration, from int, _ netip.AddrPort, payload []byte) {
		link.Describe(payload, func(kind string, bytes int) {
			if kind == link.KindLimits.String() {
				sent[from] += bytes
			}
		})
	}}, file.Limits)
	for f.Now() < s.End() && ctx.Err() == nil {
		if since := f.Now() - t.onset(); since >= 0 && since < time.Duration(t.seconds())*time.Second && !isControl {
			tr.draw(since, f.send)
		}
		if err := f.Step(); err != nil {
			return Result{}, err
		}
	}
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}
	result, report, total := tr.result(), f.Check(), 0
	report.ExcuseStarvation(s)
	for _, bytes := range sent {
		total += bytes
	}
	perEpoch := 1000 * float64(t.seconds()) / epoch.Seconds()
	result.Notes = []string{fmt.Sprintf("%s, seed %d: limits sent %.2f KB an epoch from the mean node, and %.1f from the busiest; live answers waited %v; %d violations",
		t.Fault, t.Seed, float64(total)/float64(t.Nodes)/perEpoch, float64(slices.Max(sent))/perEpoch, report.Wait, len(report.Violations))}
	return result, nil
}

// send makes a request. As behind a load balancer, the next machine takes it if one is down or starting.
func (f *Fleet) send(r request) {
	for try := range f.machines {
		if d, err := f.Allow((r.machine+try)%len(f.machines), limitName, r.key, 1); err == nil {
			r.note(d.Verdict == limit.Allowed)
			return
		}
	}
}
