package agent

import (
	"cmp"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
)

// Leave takes the node out of the network for good. It is counted once more, and then Run returns.
func (a *Agent) Leave() {
	a.log.Info("leaving the network after the next close")
	if a.cfg.BeforeLeave != nil {
		a.cfg.BeforeLeave()
	}
	a.drive(a.node.Leave)
}

// Ready reports whether an answer has counted this process.
func (a *Agent) Ready() (ready bool) {
	a.drive(func(now clock.Time) { ready = a.node.Status(now).Ready })
	return ready
}

// Status returns the agent's account of itself, all but the Latest field.
func (a *Agent) Status() api.Status {
	a.diagnose()
	a.diagnoseStarvation()
	a.socket.countOverflows()
	s := api.Status{
		Name: a.cfg.Name, Region: a.cfg.Region, Boot: a.boot, Network: a.cfg.Network, Version: a.cfg.Version,
		Bind: a.bind.String(), Seeds: []string{},
		EpochSeconds: a.cfg.Epoch.Seconds(), Keys: a.socket.ring.Load().IDs(), Traffic: a.socket.counts(),
	}
	s.Problems, s.Drops = a.snapshot()
	a.addLimits(&s)
	a.drive(func(now clock.Time) {
		n := a.node.Status(now)
		s.UptimeSeconds = now.Mono.Round(time.Millisecond).Seconds()
		s.Epoch, s.Ready, s.Joined, s.Counted, s.Stopping = n.Epoch, n.Ready, n.Joined, n.Counted, n.Stopping
		s.LeftOut = n.LeftOut
		if addr := a.node.Addr(); addr.Reachable() {
			s.Advertise = addr.String()
		} else {
			s.Host = addr.Host().String()
		}
		s.Rows, s.RowsUntaken, s.HistoryReachSeconds = n.Rows.Rows, n.Rows.Untaken, n.Rows.Reach.Seconds()
		s.Contacts, s.ContactsDown, s.Loss, s.ClockOffsetSeconds = n.Contacts, n.ContactsDown, n.Loss, n.ClockOffset.Seconds()
		for _, p := range n.Problems {
			s.Problems = append(s.Problems, api.Problem{Code: p.Code, Message: p.Message})
		}
		for reason, count := range n.Drops {
			s.Drops[reason] += count
		}
		for _, addr := range a.seeds {
			s.Seeds = append(s.Seeds, addr.String())
		}
	})
	slices.SortStableFunc(s.Problems, func(p, q api.Problem) int { return cmp.Compare(p.Code, q.Code) })
	return s
}
