package limits

import (
	"errors"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/limit"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// ErrDown is a request's error on a machine that runs no process.
var ErrDown = errors.New("the machine runs no process")

// Fleet is a simulated fleet whose nodes have limits. It stands in for the agent: it gives each process its rules, and saves its ledger.
type Fleet struct {
	*sim.World
	// Rules returns those of a machine's next process. With none it has no limits.
	Rules    func(machine int) []limit.Rule
	machines []machine
}

type machine struct {
	// gate is nil until the process takes part in limits, and isNew is set until it has been given its rules.
	gate  *limit.Gate
	isNew bool
	node  *node.Node
	// born is the process's clock less the world's.
	born clock.Time
	// disk is the saved ledger.
	disk []byte
}

// NewFleet returns a fleet in which every node has the same rules.
func NewFleet(s *scenario.Scenario, o sim.Options, rules []limit.Rule) *Fleet {
	f := &Fleet{Rules: func(int) []limit.Rule { return rules }, machines: make([]machine, len(s.Nodes))}
	o.Configure = func(i int, cfg *node.Config) {
		m, epoch, seed := &f.machines[i], cfg.Epoch, cfg.Seed
		m.gate, m.isNew = nil, true
		cfg.Gate = func() *limit.Gate {
			m.gate = limit.NewGate(epoch, seed)
			now := s.Calendar().Open(s.Base()) + f.Now()
			_ = m.gate.Ledger.Restore(m.disk, false, int64(now/time.Second)) // Nothing damages it.
			return m.gate
		}
	}
	f.World = sim.New(s, o)
	return f
}

// Step runs the fleet for a tick.
func (f *Fleet) Step() error {
	if err := f.RunUntil(f.Now() + tick); err != nil {
		return err
	}
	for i := range f.machines {
		switch m := &f.machines[i]; {
		case !f.Running(i):
			if m.node != nil && m.gate != nil && m.node.Done() {
				m.node.CloseLimits()
				m.disk = append(m.disk, m.gate.Ledger.Changes(false)...)
			}
			m.node = nil
		case m.isNew:
			f.With(i, func(n *node.Node, _ clock.Time) { m.node = n })
			if rules := f.Rules(i); len(rules)+len(m.disk) > 0 {
				f.Use(i, rules)
			}
			m.isNew = false
		case m.gate != nil && (len(m.gate.Ledger.Urgent) > 0 || f.Now()%time.Second < tick && len(m.gate.Ledger.Unsaved) > 0):
			m.disk = append(m.disk, m.gate.Ledger.Changes(false)...)
		}
	}
	return nil
}

// Use gives a running process other rules, as SIGHUP does.
func (f *Fleet) Use(i int, rules []limit.Rule) {
	f.With(i, func(n *node.Node, now clock.Time) {
		n.UseLimits(now, rules)
		f.machines[i].born = clock.Time{Mono: now.Mono - f.Now(), Wall: now.Wall - f.Now()}
	})
}

// Wipe empties a machine's saved ledger.
func (f *Fleet) Wipe(i int) { f.machines[i].disk = nil }

func (f *Fleet) clockOf(i int) clock.Time {
	return clock.Time{Mono: f.machines[i].born.Mono + f.Now(), Wall: f.machines[i].born.Wall + f.Now()}
}

// Allow makes a request of a machine that has been given rules.
func (f *Fleet) Allow(i int, name, key string, cost float64) (limit.Decision, error) {
	return f.Ask(i, limit.Question{Limit: name, Key: key, Cost: cost})
}

// Ask is Allow for any question.
func (f *Fleet) Ask(i int, q limit.Question) (limit.Decision, error) {
	var d [1]limit.Decision
	err := ErrDown
	if m := &f.machines[i]; !m.isNew && m.gate != nil && f.Running(i) {
		err = m.gate.AllowAll(f.clockOf(i), []limit.Question{q}, d[:])
	}
	return d[0], err
}

// Limits returns the status of a machine that has been given rules.
func (f *Fleet) Limits(i int) limit.Status { return f.machines[i].gate.Status(f.clockOf(i).Wall) }
