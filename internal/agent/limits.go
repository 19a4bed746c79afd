package agent

// This file gives the node its limits, and saves what keys have used of their quotas.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/limit"
)

const (
	// ledgerFile is a log of the ledger's changes.
	ledgerFile = "ledger"
	// A change is saved within ledgerGap, and an urgent one within urgentGap.
	ledgerGap, urgentGap = time.Second, 10 * time.Millisecond
	// The log is rewritten once it has grown by as much as it had then, and ledgerGrowth more.
	ledgerGrowth = 1 << 20
	// statusKeys is how many keys of each limit the status names.
	statusKeys = 20
)

// A ledger belongs to a fleet. Its folder's name has the owner's hash, so that another fleet leaves it alone.
var ledgerFolders = store.FleetFolders{Prefix: "quotas-", Numbered: regexp.MustCompile(`^quotas$`)}

// limits is empty until the node takes part in limits.
type limits struct {
	gate atomic.Pointer[limit.Gate]
	// restored is the gate that has an earlier process's ledger, if there is one.
	restored *limit.Gate
	// closing is closed for the last save, and ended after it.
	closing, ended chan struct{}
}

func (a *Agent) ledgerOwner() store.Owner {
	owner := a.owner()
	return store.Owner{Network: owner.Network, Keys: owner.Keys}
}

// restoreLimits reads the saved ledger. If that has anything the node takes part at once, to pass it on.
func (a *Agent) restoreLimits(isCopy bool) {
	if a.saver.dir == "" {
		return
	}
	path, _ := ledgerFolders.Choose(a.saver.dir, a.ledgerOwner())
	file, err := store.NewDir(path).Read(ledgerFile)
	if len(file) > 0 {
		a.limits.restored = limit.NewGate(a.cfg.Epoch, rand.Uint64())
		err = a.limits.restored.Ledger.Restore(file, isCopy, time.Now().Unix())
	}
	a.set(err != nil && !store.IsAbsent(err), "quotas_damaged", "some of %s cannot be read: %v. The node takes what has been used of quotas from its peers. "+
		"Check the disk and --data-dir's permissions; the notice ends at the next start", filepath.Join(path, ledgerFile), err)
	if a.limits.restored != nil {
		a.drive(func(now clock.Time) { a.node.UseLimits(now, nil) })
	}
}

// openGate is node.Config's Gate.
func (a *Agent) openGate() *limit.Gate {
	l := &a.limits
	gate := l.restored
	if gate == nil {
		gate = limit.NewGate(a.cfg.Epoch, rand.Uint64())
	}
	if a.saver.dir != "" {
		l.closing, l.ended = make(chan struct{}), make(chan struct{})
		go a.saveLedger(&gate.Ledger)
	}
	l.gate.Store(gate)
	return gate
}

// saveLedger returns after the last save.
func (a *Agent) saveLedger(ledger *limit.Ledger) {
	l := &a.limits
	defer close(l.ended)
	select {
	case <-ledger.Unsaved:
	case <-l.closing:
		if len(ledger.Unsaved) == 0 {
			return // A node that has only rates leaves no file.
		}
	}
	path, _ := ledgerFolders.Choose(a.saver.dir, a.ledgerOwner())
	log := &ledgerLog{dir: store.NewDir(path)}
	if l.restored == nil { // An earlier process's file may end in half a frame, so it is rewritten first.
		log.room = ledgerGrowth
	}
	defer log.dir.Close()
	// Another goroutine syncs, so that a spent quota outlasts a crash of the process however slow the disk is.
	unsynced, synced := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(synced)
		var stamped []string
		for range unsynced {
			err := log.dir.Sync(ledgerFile)
			if owner := a.ledgerOwner(); err == nil && !slices.Equal(stamped, owner.Keys) {
				if err = store.Stamp(path, owner); err == nil {
					stamped = owner.Keys
				}
			}
			log.syncFailure.Store(&err)
		}
	}()
	for isLast := false; !isLast; isLast = l.awaitChange(ledger, log.err != nil) {
		a.reportLedger(log.save(ledger))
		outdate(unsynced)
	}
	a.reportLedger(log.save(ledger))
	outdate(unsynced)
	close(unsynced)
	<-synced
}

func (a *Agent) reportLedger(err error) {
	a.set(err != nil, "quotas_unsaved", "what keys have used of their quotas cannot be saved: %v. "+
		"After a restart this node has only what its peers know. Free some space or make --data-dir writable", err)
}

// awaitChange returns when the next save is due, and reports whether that is the last.
func (l *limits) awaitChange(ledger *limit.Ledger, hasFailed bool) bool {
	time.Sleep(urgentGap)
	urgent := ledger.Urgent
	if hasFailed {
		urgent = nil
	} else {
		select {
		case <-ledger.Unsaved:
		case <-l.closing:
		}
	}
	select {
	case <-time.After(ledgerGap):
	case <-urgent:
	case <-l.closing:
	}
	return isClosed(l.closing)
}

// ledgerLog is the file that a ledger is saved in.
type ledgerLog struct {
	dir *store.Dir
	// room is how much may be appended before the file is rewritten.
	room        int
	err         error
	syncFailure atomic.Pointer[error]
}

// save writes the ledger's changes. It returns the error of that, or of the last sync.
func (l *ledgerLog) save(ledger *limit.Ledger) error {
	syncErr := *cmp.Or(l.syncFailure.Load(), new(error))
	// After a failure the file may lack any of what was appended.
	if ledger.HasExpired.Swap(false) || l.room <= 0 || l.err != nil || syncErr != nil {
		all := ledger.Changes(true)
		l.dir.Close() // Appends would go on into the file that is replaced.
		l.room, l.err = len(all)+ledgerGrowth, l.dir.Replace(ledgerFile, all)
	} else {
		changes := ledger.Changes(false)
		l.room, l.err = l.room-len(changes), l.dir.Append(ledgerFile, changes)
	}
	return cmp.Or(l.err, syncErr)
}

// restampLedger has the ledger's folder name the keys that are now in use. That is urgent: a rotation's next step may drop the old ones.
func (a *Agent) restampLedger() {
	if gate := a.limits.gate.Load(); gate != nil {
		outdate(gate.Ledger.Unsaved)
		outdate(gate.Ledger.Urgent)
	}
}

// closeLimits saves the use of quotas that no peer has taken. The node is done.
func (a *Agent) closeLimits() {
	a.mu.Lock()
	a.node.CloseLimits()
	closing, ended := a.limits.closing, a.limits.ended
	a.mu.Unlock()
	if closing != nil {
		close(closing)
		a.awaitInTime(ended, syncWait)
	}
}

// UseLimits replaces the node's limits. An agent that has never had any stays as it is.
func (a *Agent) UseLimits(rules []limit.Rule) {
	if len(rules) > 0 || a.limits.gate.Load() != nil {
		a.drive(func(now clock.Time) { a.node.UseLimits(now, rules) })
	}
}

// noGate decides for an agent that has no limits.
var noGate = sync.OnceValue(func() *limit.Gate { return limit.NewGate(time.Second, 0) })

// Gate returns what decides requests, and the time to give it. It does not wait for the node.
func (a *Agent) Gate() (*limit.Gate, clock.Time) {
	gate, now := a.limits.gate.Load(), time.Now()
	if gate == nil {
		gate = noGate()
	}
	return gate, clock.Time{Mono: now.Sub(a.started), Wall: time.Duration(now.UnixNano())}
}

// Limits returns the node's limits, with up to so many keys of each one's rates, and of its quotas.
func (a *Agent) Limits(keys int) api.Limits {
	gate, now := a.Gate()
	return limitsOf(gate.Status(now.Wall), keys)
}

func (a *Agent) addLimits(s *api.Status) {
	if a.limits.gate.Load() == nil {
		return
	}
	gate, now := a.Gate()
	status := gate.Status(now.Wall)
	if len(status.Rules) > 0 {
		s.Limits = new(limitsOf(status, statusKeys))
		s.Drops["limit_request_uncounted"] = status.Uncounted
	}
	s.Drops["quota_key_forgotten"] = status.Forgotten
}

func limitsOf(s limit.Status, keys int) api.Limits {
	checksum := func(sum uint32) string { return fmt.Sprintf("%08x", sum) }
	amount := func(v float64) *float64 {
		if v == limit.Unlimited {
			return nil
		}
		return &v
	}
	all := api.Limits{Limits: []api.Limit{}, Versions: []api.LimitsVersion{}, Epoch: s.Epoch, Nodes: s.Nodes, Partial: s.Partial, Omitted: s.Omitted}
	if s.Version != 0 {
		all.Version = checksum(s.Version)
	}
	for _, v := range s.Versions {
		all.Versions = append(all.Versions, api.LimitsVersion{Version: checksum(v.Checksum), Nodes: v.Nodes, Example: v.Example})
	}
	for _, r := range s.Rules {
		l := api.Limit{
			Name: r.Name, Rate: amount(r.Rate), Quota: amount(r.Quota), Per: string(r.Per), Resets: r.Ends, Overrides: len(r.Overrides),
			Allowed: r.Decisions[limit.Allowed], OverRate: r.Decisions[limit.OverRate], OverQuota: r.Decisions[limit.OverQuota],
			Rates: []api.KeyRate{}, Quotas: []api.KeyQuota{}, More: max(len(r.Rates)-keys, 0) + max(len(r.Quotas)-keys, 0),
		}
		if r.Per != "" {
			l.Zone = r.Zone.String()
		}
		for i, k := range r.Rates {
			if k.Pass < 1 {
				l.Throttled++
			}
			if i < keys {
				l.Rates = append(l.Rates, api.KeyRate(k))
			}
		}
		for i, k := range r.Quotas {
			if k.Used >= k.Quota {
				l.Spent++
			}
			if i < keys {
				l.Quotas = append(l.Quotas, api.KeyQuota(k))
			}
		}
		all.Limits = append(all.Limits, l)
	}
	return all
}
