package recall

import (
	"cmp"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/lot"
)

const (
	// A node's watchers are its homeWatchers nearest neighbours. If its region has at most
	// smallRegion nodes, and so may vanish whole, it has one in each of farWatchers others too.
	homeWatchers = 3
	farWatchers  = 2
	smallRegion  = 16
	// Far watchers lie in the best hostRegions.
	hostRegions = 4
	// refreshEvery is how often a registration is repeated though nothing seems to have changed.
	refreshEvery    = 10 * time.Minute
	farRefreshEvery = 30 * time.Minute
	// A watched node is forgotten after watchFor without news: by then it is no longer expected. A whole
	// region stays expected until an operator says otherwise, so its watched nodes last for farWatchFor.
	watchFor    = 45 * time.Minute
	farWatchFor = 7 * 24 * time.Hour
	// maxWatched bounds a watcher's watched nodes. The one seen longest ago makes room.
	maxWatched = 256
)

// watch is the node as others watch it, and as their watcher.
type watch struct {
	watchers []watcher
	// hosts is where far watchers were last sought, and farAt when to seek them again.
	hosts    []ident.ID
	farAt    time.Duration
	watching []*watched
}

// watcher is a process that has the node's name.
type watcher struct {
	link.Peer
	boot uint32
	// refreshAt is zero once the process has been replaced.
	refreshAt time.Duration
}

// watched is a node whose name this one has.
type watched struct {
	link.Peer
	name string
	// heard is when it was last heard from, and seen when it is last known to have been up.
	heard, seen time.Duration
	// gone is what to call it if it does not answer: silent, stopped or left.
	gone absence
	// goneAt is when it was last heard from before this watcher was told that.
	goneAt time.Duration
	probe  *probe
}

func (w *watch) heard(from link.Sender, now time.Duration) {
	for _, d := range w.watching {
		if d.ID == from.ID {
			d.Addr, d.heard, d.seen = from.Addr, now, now
		}
	}
	for i := range w.watchers {
		if o := &w.watchers[i]; o.ID == from.ID && o.boot != from.Boot {
			o.boot, o.refreshAt = from.Boot, 0
		}
	}
}

func (w *watch) watchedBy(p link.Peer) bool {
	return slices.ContainsFunc(w.watchers, func(o watcher) bool { return o.Peer == p })
}

// hostPoints returns where a region's far watchers are, best first.
func (sv *Service) hostPoints(region string) []ident.ID {
	others := slices.DeleteFunc(sv.Ledger.Regions(), func(r total.Region) bool { return r.Name == region })
	return ranked(lot.For(0, RegionPrefix(region)), sv.serving(others), hostRegions)
}

// farCount returns how many far watchers a node has. In a small fleet a few faults could take two.
func (sv *Service) farCount() int {
	if sv.Ledger.Fleet() <= smallFleet {
		return hostRegions
	}
	return farWatchers
}

func (sv *Service) refreshAt(every time.Duration) time.Duration {
	if sv.Ledger.Fleet() <= smallFleet {
		every = min(every, 4*sv.Epochs.Length)
	}
	return sv.Now.Mono + every/2 + sv.jitter(every, int64(sv.Now.Mono))
}

// register gives the node's name to each watcher that may lack it.
func (sv *Service) register() {
	w := &sv.watch
	home := sv.Self.ID.Prefix(ident.RegionDepth)
	// A watcher that others have displaced still serves while it is near, which spares a registration at each restart.
	near := sv.Contacts.Nearest(home, sv.Self.ID.Node, 2*homeWatchers)
	kept := 0
	w.watchers = slices.DeleteFunc(w.watchers, func(o watcher) bool {
		if !home.Has(o.ID) {
			if o.refreshAt == 0 {
				sv.registerWith(o.Peer, func() { w.farAt = 0 })
			}
			return o.refreshAt == 0
		}
		for _, c := range near {
			if c.Peer == o.Peer && sv.Now.Mono < o.refreshAt {
				kept++
				return false
			}
		}
		return true
	})
	for _, c := range near {
		if kept < homeWatchers && !w.watchedBy(c.Peer) {
			kept++
			sv.registerWith(c.Peer, func() {})
		}
	}
	// A new region is in no ledger yet, and may die before it is next looked at.
	if max(sv.Ledger.Expected(sv.Region), sv.Contacts.RegionSize()) <= smallRegion {
		sv.registerAbroad()
	}
}

func (sv *Service) registerAbroad() {
	w, hosts, n := &sv.watch, sv.hostPoints(sv.Region), sv.farCount()
	if sv.Now.Mono < w.farAt && slices.Equal(atMost(hosts, n), atMost(w.hosts, n)) {
		return
	}
	w.hosts, w.farAt = hosts, sv.refreshAt(farRefreshEvery)
	abroad := func(o watcher) bool { return o.ID.Region != sv.Self.ID.Region }
	w.watchers = slices.DeleteFunc(w.watchers, abroad)
	each := min(perRegion(n, len(hosts)), hostFanOut)
	var next func()
	next = func() {
		if len(hosts) == 0 {
			if len(w.hosts) > 0 && !slices.ContainsFunc(w.watchers, abroad) {
				w.farAt = min(w.farAt, sv.Now.Mono+3*sv.Epochs.Length)
			}
			return
		}
		host := hosts[0]
		hosts = hosts[1:]
		sv.walk(&walk{target: host, want: each, until: sv.Now.Mono + patience, done: func(nearest []*candidate) {
			if len(nearest) == 0 {
				next()
			}
			for _, c := range nearest {
				sv.registerWith(c.Peer, next)
			}
		}})
	}
	for range n {
		next()
	}
}

func (sv *Service) asWatched(gone absence) *watched {
	return &watched{Peer: sv.Self, name: sv.Name, heard: sv.Now.Mono, seen: sv.Now.Mono, gone: gone}
}

func (sv *Service) registerWith(p link.Peer, failed func()) {
	sv.ask(p, opRegister, sv.appendWatched(sv.asWatched(silent)), hasty, patience, func(r reply) {
		w := &sv.watch
		if !r.ok() {
			failed()
		} else if !w.watchedBy(p) {
			w.watchers = append(w.watchers, watcher{p, r.from.Boot, sv.refreshAt(refreshEvery)})
		}
	})
}

func (sv *Service) appendWatched(watching ...*watched) []byte {
	b := wire.AppendInt(nil, len(watching))
	for _, d := range watching {
		b = append(wire.AppendBytes(d.Append(b), d.name), byte(d.gone))
		b = wire.AppendInt(wire.AppendInt(b, int((sv.Now.Mono-d.heard)/time.Second)), int((sv.Now.Mono-d.seen)/time.Second))
	}
	return b
}

func (sv *Service) serveRegister(q request) {
	ago := func() time.Duration { return sv.Now.Mono - time.Duration(q.Int(math.MaxInt32))*time.Second }
	watching := make([]*watched, q.Int(maxWatched))
	for i := range watching {
		watching[i] = &watched{Peer: link.ReadPeer(q.Reader), name: readName(q.Reader), gone: absence(q.Int(int(stopped))), heard: ago(), seen: ago()}
		watching[i].goneAt = watching[i].heard
	}
	if q.Err() != nil {
		return
	}
	if sv.retiring {
		q.decline()
		return
	}
	w := &sv.watch
	for _, d := range watching {
		at := slices.IndexFunc(w.watching, func(o *watched) bool { return o.ID == d.ID })
		switch {
		case d.ID == sv.Self.ID:
		case at < 0:
			w.watching = append(w.watching, d)
		case d.ID == q.from.ID || d.gone.weigh(d.heard) > w.watching[at].gone.weigh(w.watching[at].heard)+time.Second:
			d.seen = max(d.seen, w.watching[at].seen)
			w.watching[at] = d
		}
	}
	if len(w.watching) > maxWatched {
		slices.SortStableFunc(w.watching, func(a, b *watched) int { return cmp.Compare(b.seen, a.seen) })
		w.watching = slices.Delete(w.watching, maxWatched, len(w.watching))
	}
	q.confirm(nil)
}

// tendWatched dates the watched nodes by the rolls of the epochs in flight, and forgets those long gone.
func (sv *Service) tendWatched() {
	open := sv.Epochs.At(sv.Now.Wall)
	sv.watch.watching = slices.DeleteFunc(sv.watch.watching, func(d *watched) bool {
		for epoch := open - 2; epoch < open && d.gone == silent; epoch++ {
			if sv.Counts(epoch, d.ID) {
				d.seen = max(d.seen, sv.Now.MonoAt(sv.Epochs.Close(epoch)))
			}
		}
		lifetime := max(watchFor, 2*minEpochs*sv.Epochs.Length)
		if d.ID.Region != sv.Self.ID.Region && d.gone != left {
			lifetime = farWatchFor
		}
		if d.gone == stopped {
			lifetime = max(lifetime, sv.Ledger.DepartedFor()+2*sv.Epochs.Length)
		}
		return sv.Now.Mono-d.heard > lifetime
	})
}

// seenIn dates the watched nodes of other regions, whose rolls this node lacks, by a final total. If that lacks no node of a region, then
// a watched node that was up at the previous close was up at this one.
func (sv *Service) seenIn(t *total.Total) {
	closed := sv.Now.MonoAt(sv.Epochs.Close(t.Epoch))
	// A watched node may have left unnoticed, or been replaced at once, so this holds only for a time.
	follows := func(d *watched) bool {
		if d.ID.Region == sv.Self.ID.Region || d.gone != silent {
			return false
		}
		return d.seen < closed && d.seen >= closed-sv.Epochs.Length*9/8 && closed-d.heard < watchFor
	}
	if !slices.ContainsFunc(sv.watch.watching, follows) {
		return
	}
	for _, r := range t.Regions() {
		if r.Counted+r.Idle < r.Expected {
			continue
		}
		region := ident.RegionOf(r.Name)
		for _, d := range sv.watch.watching {
			if d.ID.Region == region && follows(d) {
				d.seen = closed
			}
		}
	}
}

func readName(r *wire.Reader) string { return string(r.Bytes(ident.MaxName)) }
