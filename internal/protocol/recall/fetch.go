package recall

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

const (
	// The next site is tried as well once the last has been silent for a round trip and hedgeAfter.
	hedgeAfter = 80 * time.Millisecond
	// fetchFor is how long new searches for a record are started.
	fetchFor = 8 * time.Second
	// A search that finds no replica of a new record, which may not have been placed yet, is repeated every searchGap,
	// until one has begun placedWithin after the first.
	searchGap    = 400 * time.Millisecond
	placedWithin = 3 * time.Second
	// widerBy is how many more nodes of each site than its replicas a search asks.
	widerBy = 3
	// maxFetches bounds the records being fetched, and maxWaiters the callers who wait for one thing.
	maxFetches = 512
	maxWaiters = 1024
)

// The errors of Fetch.
var (
	ErrNotHeld = errors.New("no node within reach holds it: its replicas have crashed, are cut off, or had no room to keep it")
	ErrCopy    = errors.New("its replicas are busy or hard to reach: ask again")
	ErrBusy    = errors.New("this node is fetching too many at once: ask again")
)

// fetch is a record being looked for and copied. It first sends a read into each site in turn, which takes
// one round trip if the replica is in its place. If none is, it searches the sites for nodes that have the record.
type fetch struct {
	names     []string
	service   *Service
	key       key
	sites     []site
	waiters   []func([][]byte, error)
	impatient []func()
	started   time.Duration
	// entrances lead to the sites that have not been tried, the nearest first. reads of the others are under way.
	entrances []entrance
	reads     int
	entered   bool
	// searches have been started, the last at searchedAt, and walks of that are under way.
	searches, walks int
	searchedAt      time.Duration
	// replicas have been found and not tried yet. found is set if there ever was one.
	replicas        []link.Peer
	found, finished bool
	// unheard is set if a node in a replica's place was silent in the last search.
	unheard   bool
	referrals int
	proxies   proxies
}

// entrance is a node in the region of a site.
type entrance struct {
	link.Peer
	point ident.ID
	// cutOff is set if it has been silent, or the newest total lacks that region.
	cutOff bool
}

// Fetch calls done once with a record's pieces, which the caller must not change. They have its zones' shares in place of references.
func (sv *Service) Fetch(q Query, done func(pieces [][]byte, err error)) {
	sv.fetchRecord(q, sv.withZones(q, done))
}

// fetchRecord is Fetch for one record as it is held.
func (sv *Service) fetchRecord(q Query, done func(pieces [][]byte, err error)) {
	if q.Labels != nil {
		if whole := sv.lookUp(q.key().selecting(nil)); whole != nil {
			sv.Coarsen(q, whole.pieces, done)
			return
		}
	}
	q.Names = q.selection()
	sv.fetchAfter(nil, q, done)
}

// Coarsen is Fetch for pieces that the node has at hand. It adds up their series as a replica would, once for all readers of the same labels.
func (sv *Service) Coarsen(q Query, pieces [][]byte, done func(pieces [][]byte, err error)) {
	whole := &record{pieces: pieces}
	if q.Names = q.selection(); q.Labels == nil || whole.size() <= coarsenAbove {
		done(pieces, nil)
	} else if r := sv.lookUp(q.key()); r != nil {
		done(r.pieces, nil)
	} else {
		sv.cut(whole, read{key: q.key(), names: q.Names}, done)
	}
}

// fetchAfter is Fetch, for a peer if some regions have been tried already.
func (sv *Service) fetchAfter(tried []uint32, q Query, done func(pieces [][]byte, err error)) {
	y := q.key()
	if r := cmp.Or(sv.lookUp(y), sv.lookUp(y.selecting(nil))); r != nil {
		done(r.pieces, nil)
		return
	}
	f := sv.fetching(y)
	if f == nil && len(sv.fetches) < maxFetches {
		f = &fetch{names: q.Names, service: sv, key: y, referrals: maxReferrals, started: sv.Now.Mono, proxies: proxies{tried: tried}}
		f.plan(q.Total, q.carrier)
		if f.expectsProxies() {
			f.entrances = nil // To try the sites in turn would use up the reader's time.
		}
		sv.fetches = append(sv.fetches, f)
		sv.After(0, f.advance)
		if sv.hasSlowGiver() {
			sv.After(giverAfter, f.askGiver)
		}
	}
	if f == nil || len(f.waiters) >= maxWaiters {
		done(nil, ErrBusy)
		return
	}
	f.waiters = append(f.waiters, done)
	if q.Slow != nil {
		f.impatient = append(f.impatient, q.Slow)
	}
}

// plan lists the sites and their entrances. A lane's regions are at first only on its root, and a zone's on its carrier, so that goes first for half an epoch.
func (f *fetch) plan(t *total.Total, carrier link.Peer) {
	sv, cutOff := f.service, f.service.cutOff()
	f.sites = sv.sitesOf(t, f.key)
	f.entrances = sv.entrances(f.sites, cutOff)
	if sv.hasLostSite(f.sites) {
		f.sites = append(f.sites, sv.furtherSites(f.sites, f.key)...)
	}
	at := len(f.entrances)
	if sv.Now.Wall < sv.Epochs.Close(f.key.epoch)+sv.Epochs.Length/2 {
		at = 0
	}
	if carrier != (link.Peer{}) {
		f.entrances = slices.Insert(f.entrances, at, entrance{carrier, carrier.ID, slices.Contains(cutOff, carrier.ID.Region)})
	}
	if f.key.form == Regions {
		root := []site{sv.rootSite(t, f.key)}
		f.sites = append(f.sites, root...)
		f.entrances = slices.Insert(f.entrances, at, sv.entrances(root, cutOff)...)
	}
	f.sites = slices.DeleteFunc(f.sites, func(s site) bool { return slices.Contains(cutOff, s.point.Region) })
}

func (sv *Service) fetching(y key) *fetch {
	if at := slices.IndexFunc(sv.fetches, func(f *fetch) bool { return f.key == y }); at >= 0 {
		return sv.fetches[at]
	}
	return nil
}

// cutOff returns the regions of which the newest total has nobody. They get one quick try, and no search.
func (sv *Service) cutOff() (regions []uint32) {
	if newest := sv.newest(); newest != nil {
		for _, r := range newest.Listed() {
			if r.Present() == 0 && r.Name != sv.Region {
				regions = append(regions, ident.RegionOf(r.Name))
			}
		}
	}
	return regions
}

func (sv *Service) entrances(sites []site, cutOff []uint32) (list []entrance) {
	for _, s := range sites {
		region := s.point.Prefix(ident.RegionDepth)
		near := append(sv.Contacts.Nearest(region, s.point.Node, 1), sv.Contacts.In(region)...) // one that was down may be back
		switch {
		case s.replicas == 0:
		case s.point.Region == sv.Self.ID.Region:
			list = append(list, entrance{sv.Self, s.point, false})
		case len(near) > 0:
			list = append(list, entrance{near[0].Peer, s.point, near[0].Down || slices.Contains(cutOff, s.point.Region)})
		}
	}
	cost := func(e entrance) time.Duration {
		if e.cutOff {
			return time.Hour
		}
		return sv.Link.Timeout(e.Peer)
	}
	slices.SortStableFunc(list, func(a, b entrance) int { return cmp.Compare(cost(a), cost(b)) })
	return list
}

func (f *fetch) advance() {
	sv := f.service
	spent := sv.Now.Mono - f.started
	switch {
	case f.finished:
	case len(f.entrances) > 0:
		f.enter()
	case f.reads > 0:
	case len(f.replicas) > 0:
		f.copyFromNext()
	case f.walks > 0:
	case f.found && spent >= fetchFor:
		f.finish(nil, ErrCopy)
	case f.searches == 0 || f.unheard && (f.searches == 1 || sv.Link.Strained() && spent < fetchFor):
		f.search()
	case f.proxies.open > 0:
	case f.found || f.mayBeNew() || f.proxies.isWorthAnotherRound() && spent < fetchFor:
		sv.After(searchGap, f.search)
	default:
		f.finish(nil, ErrNotHeld)
	}
}

// mayBeNew reports whether the record may have been on its way to its replicas when they were last asked.
func (f *fetch) mayBeNew() bool {
	sv := f.service
	return f.searchedAt < min(f.started, sv.Now.MonoAt(sv.Epochs.Deadline(f.key.epoch)))+placedWithin
}

// read returns the state of one more try at copying the record. Failed is called before the next is made.
func (f *fetch) read(from link.Peer, failed func()) *copying {
	f.reads++
	return &copying{
		service: f.service, key: f.key, names: f.names, from: from, cause: asking, referrals: f.referrals,
		stopped: func() bool { return f.finished },
		done: func(pieces [][]byte) {
			f.reads--
			if f.finished {
				return
			}
			if pieces != nil {
				f.finish(f.service.cache(f.key, pieces).pieces, nil)
				return
			}
			failed()
			f.advance()
		},
	}
}

// enter sends a read into the next site.
func (f *fetch) enter() {
	sv, e := f.service, f.entrances[0]
	if f.entered {
		f.slow()
	}
	f.entrances, f.entered = f.entrances[1:], true
	c, left := f.read(e.Peer, func() {}), len(f.entrances)
	c.toward = &e.point
	if e.cutOff {
		c.ackBy = sv.Now.Mono + sv.Link.Timeout(e.Peer) + hedgeAfter
		c.start()
		f.advance()
		return
	}
	c.start()
	var hedge func()
	hedge = func() {
		switch {
		case f.finished || len(f.entrances) != left:
		case c.toward == nil && !c.failed || sv.backlogged() || sv.replyArriving(e.ID.Region):
			sv.After(hedgeAfter, hedge)
		case left > 0:
			f.enter()
		default:
			f.slow()
		}
	}
	sv.After(sv.Link.Timeout(e.Peer)+hedgeAfter, hedge)
}

// slow tells those who have another way to try it.
func (f *fetch) slow() {
	for _, tell := range f.impatient {
		f.service.After(0, tell)
	}
	f.impatient = nil
}

// replyArriving reports whether some of a long reply has come from a region.
func (sv *Service) replyArriving(region uint32) bool {
	for peer, until := range sv.Link.Arriving(link.KindReply) {
		if peer.ID.Region == region && until > sv.Now.Mono {
			return true
		}
	}
	return false
}

// search walks through all sites at once. The second search waits for slow nodes.
func (f *fetch) search() {
	sv, mood := f.service, hasty
	f.slow()
	f.searches++
	if f.unheard && (f.searches == 2 || sv.Link.Strained()) {
		mood = patient
	}
	f.walks, f.unheard, f.searchedAt, f.proxies.walks = len(f.sites), false, sv.Now.Mono, nil
	for _, s := range f.sites {
		var w *walk
		w = &walk{
			target: s.point, want: max(s.replicas, 1) + widerBy, about: f.key, temper: mood, until: sv.Now.Mono + patience,
			stopped: func() bool { return f.finished },
			missed: func() {
				f.proxies.failed++
				f.askGiver()
			},
			visit: func(c *candidate) {
				if c.Peer != sv.Self {
					f.proxies.replied++
				}
				if c.holds {
					f.replicas, f.found = append(f.replicas, c.Peer), true
					f.advance()
				}
			},
			done: func([]*candidate) {
				f.walks--
				if len(w.candidates) > 0 && !w.hasReplies() && !f.finished {
					sv.reachOf(s.point.Region).silentAt = sv.Now.Mono
				}
				f.unheard = f.unheard || slices.ContainsFunc(atMost(w.candidates, w.want), func(c *candidate) bool { return !c.replied })
				if f.walks == 0 {
					f.askProxies()
				}
				f.advance()
			},
		}
		f.proxies.walks = append(f.proxies.walks, w)
		// To try a region again for each record would exhaust the datagram rate limit, and then the ways that work would seem silent too.
		if f.expectsProxies() && sv.isOutOfReach(s.point.Region) && (len(f.proxies.tried) > 0 || f.proxies.rounds == 0) {
			sv.After(0, func() { w.done(nil) })
		} else {
			sv.walk(w)
		}
	}
	f.askGiver()
	if f.expectsProxies() {
		sv.After(proxyAfter, f.askProxies)
	}
	f.advance()
}

func (f *fetch) copyFromNext() {
	from := f.replicas[0]
	f.replicas = f.replicas[1:]
	f.read(from, func() {
		// The replica gets a second try, since the fault may have been that of a node it referred to.
		if f.referrals > 0 {
			f.replicas, f.referrals = append(f.replicas, from), 0
		}
	}).start()
}

func (f *fetch) finish(pieces [][]byte, err error) {
	f.finished = true
	f.service.fetches = slices.DeleteFunc(f.service.fetches, func(o *fetch) bool { return o == f })
	for _, done := range f.waiters {
		done(pieces, err)
	}
}
