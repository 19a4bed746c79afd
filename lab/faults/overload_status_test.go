package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Overload loses messages much as short cuts do.
func TestARestartThatItsReplicasMissedIsNoDeparture(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWith(t, inRegions(t, ordinary, 34, 20, 10, 12), sim.Options{Unfed: true, Unchecked: true})
	region, restarted := scenario.Nodes(span(64, 76)...), span(71, 76)
	f.until(f.midway(8))
	f.stop(restarted...)
	f.until(f.Open(9) + time.Second)
	heal := f.Cut(region)
	f.startAll(restarted, scenario.SameDisk)
	f.until(f.Close(9) - 10*ms)
	heal()
	f.until(f.Close(9) + 600*ms)
	f.Cut(region)
	if a := f.final(9, elsewhere); a.Total.Idle != len(restarted) {
		t.Fatalf("the total shows %d of the restarts", a.Total.Idle)
	}
	if a := f.want(17, elsewhere, 64, 76); a.Departed > 0 {
		t.Errorf("%d nodes have departed", a.Departed)
	}
}

func TestADeployOnCollapsedHostsGivesNoWrongStatus(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"saturated": 1 * ms, "collapsed": 2 * ms}, func(t *testing.T, cost time.Duration) {
		const deploy, last = 6, 20
		s := inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: last, CPU: scenario.CPU{Cost: cost, Spike: 1, PerCore: 30, Batch: true}}, 30, 20, 12, 12, 8, 4, 2, 1, 1)
		deployAndScaleIn(s, s.Calendar().Open(deploy), 2*last, 10*scenario.StopWithin)
		f := start(t, s)
		f.until(f.Open(deploy))
		f.Impair(scenario.LinkFault{From: scenario.Nodes(f.all...), To: scenario.Nodes(f.all...), Loss: 0.3, Burst: 2 * time.Second, Jitter: time.Second})
		watched := map[*node.Node]bool{}
		for f.Now() < f.Deadline(last) {
			for _, m := range f.all {
				if f.Running(m) {
					f.With(m, func(n *node.Node, now clock.Time) {
						if !watched[n] {
							watched[n] = true
							n.Watch(now, nil, f.streamOf(m))
						}
					})
				}
			}
			f.until(f.Now() + f.Length/2)
		}
		// Answers may be short here, and never wrong.
		f.checkExcusing(func(v check.Violation) bool {
			return v.Rule == check.Convergence || v.Rule == check.Resilience || v.Rule == check.HandOver
		})
	})
}

// streamOf returns a watcher that demands a fleet of steady size, and that the last event of an epoch be its final answer.
func (f *fleet) streamOf(m int) func(node.Result) {
	events, ended := map[int64]node.Result{}, map[int64]bool{}
	return func(r node.Result) {
		if r.Total == nil {
			return
		}
		last, told := events[r.Epoch]
		switch epoch := r.Epoch - f.Base(); {
		case r.Expected != len(f.all) || r.Departed > 0:
			f.t.Errorf("epoch %d: #%d counts %d of %d, and says that %d have departed", epoch, m, r.Total.Counted, r.Expected, r.Departed)
		case ended[r.Epoch]:
			f.t.Errorf("epoch %d: #%d counts %d after its final answer", epoch, m, r.Total.Counted)
		case r.Repeat && told && last.Total.Digest != r.Total.Digest:
			f.t.Errorf("epoch %d: the stream of #%d ends on %d nodes, and its answer on %d", epoch, m, last.Total.Counted, r.Total.Counted)
		}
		events[r.Epoch], ended[r.Epoch] = r, r.Final
	}
}

func TestARestartedNodeAnswersForTheSideThatStoppedAroundIt(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, ordinary, 8, 4))
	f.until(f.Open(5) + time.Second)
	f.restart(11, scenario.SameDisk)
	f.until(f.midway(5))
	f.Cut(scenario.Nodes(span(8, 12)...))
	f.stop(8, 9, 10)
	f.want(5, []int{11}, 3, 12)
	f.check()
}
