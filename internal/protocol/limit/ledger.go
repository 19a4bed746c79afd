package limit

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"peerstat/internal/base/ident"
)

const (
	shards = 256
	// A shard has up to shardKeys keys that the whole fleet knows of, and as many more that only this node does.
	// That leaves room for the fullest shard of a ledger that has maxKeys.
	shardKeys = 640
	// turns is how many lists it takes to publish a full ledger.
	turns = shards * shardKeys / maxRows
)

// Ledger is what keys have used of their quotas. It is safe for concurrent use.
//
// A node holds what it admits, until that is enough to matter, and then passes it to the root. The root of a majority
// books it, and every node learns the new sum. Any other root goes on holding it, and tells its side how much (holdings.go).
// So use is in one place until it is booked, and copies of the ledger are merged by taking the higher figure.
type Ledger struct {
	// Unsaved holds a token while there are Changes, and Urgent while they should not wait.
	Unsaved, Urgent chan struct{}
	// HasExpired is set when a period has been dropped, which the saved file then has no need of.
	HasExpired atomic.Bool

	shards [shards]shard
	// holder names this ledger in holdings. It is never zero, and lasts as long as the held use: across restarts on one disk.
	holder uint32
	// mayHaveHoldings is clear if all are withdrawn.
	mayHaveHoldings atomic.Bool
	// mixedUntil is the last Unix time at which an earlier release is known to have run. That may have booked any holding from before then.
	mixedUntil atomic.Int64
	// forgotten counts the keys whose use was dropped to make room.
	forgotten atomic.Uint64
}

type shard struct {
	mu       sync.Mutex
	accounts map[Subject]*account
	// shared counts the accounts that the fleet knows of, and the sums are checksums of their standings and their holdings.
	shared           int
	sum, holdingsSum uint32
	// unsaved are the subjects whose accounts say so.
	unsaved []Subject
}

// standing is the part of an account that the fleet shares. Both figures only rise.
type standing struct {
	// booked is the sum of the use that roots have booked. least is a lower bound on the key's use, booked or not.
	booked, least float64
}

// posting is an account as it is sent or saved. held is set only in those that a node saves on its own disk.
type posting struct {
	Subject
	standing
	held, quota float64
	holdings    *holdings
}

type account struct {
	standing
	holdings *holdings
	// held is use that this node has yet to pass on or book. seen is what it knows to have been used, with its own admissions.
	held, seen float64
	// beyond is what a root has yet to add to least, while some of that has been lost.
	beyond float64
	// quota is the last that the key was counted against, or zero.
	quota float64
	// isNews is set if the standing has risen, and the root may not know.
	isNews, isUnsaved bool
	// waited counts the rounds for which a root has had use that is due, and no room to publish it.
	waited uint8
	// unclaimed counts the rounds for which a booking root has seen the holdings as they are, up to lostAfter.
	unclaimed uint8
}

func (a *account) isShared() bool { return a.standing != standing{} }

// known returns what the fleet knows a key to have used.
func (a *account) known() float64 { return max(a.booked+a.holdings.besides(0), a.least) }

// certain leaves out the holdings, since a node may hear that one is booked before it hears that it is withdrawn.
func (a *account) certain() float64 { return max(a.booked+a.held, a.least, a.seen) }

// used returns the most that a holder knows a key to have used.
func (a *account) used(holder uint32) float64 {
	if a.holdings == nil {
		return a.certain()
	}
	return max(a.certain(), a.booked+max(a.held, a.holdings.of(holder).amount)+a.holdings.besides(holder))
}

func (a *account) posting(s Subject) posting {
	return posting{Subject: s, standing: a.standing, holdings: a.holdings}
}

func (l *Ledger) shardOf(s Subject) *shard { return &l.shards[s.hash()%shards] }

// update changes an account, which it opens if need be.
func (l *Ledger) update(s Subject, change func(*shard, *account)) {
	sh := l.shardOf(s)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	a := sh.accounts[s]
	if a == nil {
		if sh.accounts == nil {
			sh.accounts = map[Subject]*account{}
		} else if len(sh.accounts)-sh.shared >= shardKeys {
			l.forgotten.Add(sh.forgetLightest())
		}
		a = &account{}
		sh.accounts[s.detached()] = a
	}
	change(sh, a)
}

// each visits all accounts, in no order, and holds up decisions for only one shard at a time.
func (l *Ledger) each(visit func(*shard, Subject, *account)) {
	for i := range l.shards {
		l.shards[i].each(visit)
	}
}

func (sh *shard) each(visit func(*shard, Subject, *account)) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for s, a := range sh.accounts {
		visit(sh, s, a)
	}
}

// weighed is a subject that is to be sorted, the lightest first.
type weighed struct {
	Subject
	weight float64
}

func (w weighed) compare(o weighed) int {
	if c := cmp.Compare(w.weight, o.weight); c != 0 {
		return c
	}
	return w.Subject.compare(o.Subject)
}

// forgetLightest drops the quarter of the unshared accounts that hold least of their quotas. It returns how many held any.
func (sh *shard) forgetLightest() (lost uint64) {
	var all []weighed
	for s, a := range sh.accounts {
		if !a.isShared() {
			all = append(all, weighed{s, a.held / max(a.quota, 1)})
		}
	}
	slices.SortFunc(all, weighed.compare)
	for _, w := range all[:len(all)/4] {
		delete(sh.accounts, w.Subject)
		if w.weight > 0 {
			lost++
		}
	}
	sh.unsaved = slices.DeleteFunc(sh.unsaved, func(s Subject) bool { return sh.accounts[s] == nil })
	return lost
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// touch notes that an account is to be saved.
func (l *Ledger) touch(sh *shard, s Subject, a *account) {
	if !a.isUnsaved {
		a.isUnsaved, sh.unsaved = true, append(sh.unsaved, s.detached())
		signal(l.Unsaved)
	}
}

func (st standing) checksum(s Subject) uint32 {
	if st == (standing{}) {
		return 0
	}
	return uint32(ident.Mix(s.hash(), math.Float64bits(st.booked), math.Float64bits(st.least)))
}

// raise merges a standing into an account, and reports whether that has risen. A full shard takes no new key.
func (l *Ledger) raise(sh *shard, s Subject, a *account, to standing) bool {
	to = standing{max(a.booked, to.booked), max(a.least, to.least)}
	if to.least <= to.booked {
		to.least = 0
	}
	if to == a.standing || !a.isShared() && sh.shared >= shardKeys {
		return false
	}
	if !a.isShared() {
		sh.shared++
	}
	sh.sum += to.checksum(s) - a.checksum(s)
	a.standing = to
	l.touch(sh, s, a)
	return true
}

// take merges a posting into its account, and reports whether that has changed.
func (l *Ledger) take(sh *shard, p posting, a *account) bool {
	hasRisen := l.raise(sh, p.Subject, a, p.standing)
	isStale := func(one holding) bool { return one.amount > 0 && one.stamp <= l.mixedUntil.Load() }
	return l.setHoldings(sh, p.Subject, a, a.holdings.merged(p.holdings).without(isStale)) || hasRisen
}

// used returns the most that this node knows a key to have used.
func (l *Ledger) used(s Subject) float64 {
	sh := l.shardOf(s)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if a := sh.accounts[s]; a != nil {
		return a.used(l.holder)
	}
	return 0
}

// spend counts an admission on this node. The one that uses a quota up is saved at once, and told to the fleet.
func (l *Ledger) spend(s Subject, quota, cost float64) {
	l.update(s, func(sh *shard, a *account) {
		a.seen, a.held, a.quota = a.certain()+cost, a.held+cost, quota
		l.touch(sh, s, a)
		if a.seen >= quota {
			a.isNews = l.raise(sh, s, a, standing{least: a.seen}) || a.isNews
			signal(l.Urgent)
		}
	})
}

// hold takes over use that a peer has passed on, or that this node could not.
func (l *Ledger) hold(s Subject, quota, use float64) {
	l.update(s, func(sh *shard, a *account) {
		a.held, a.quota = a.held+use, quota
		l.touch(sh, s, a)
	})
}

// noteAdmitted gives a root a key's admissions of an epoch, whose use it has been handed. If least is still well above all the
// use that it has or knows to be held, the rest has been lost with an earlier root, or is out of reach. So least then rises by the admissions.
func (l *Ledger) noteAdmitted(s Subject, quota, admitted float64) {
	sh := l.shardOf(s)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if a := sh.accounts[s]; a != nil && a.least < quota && a.least-a.booked-a.held-a.holdings.besides(l.holder) > (quota-a.least)*2/slack {
		a.beyond, a.quota = a.beyond+admitted, quota
	}
}

// merge takes a peer's postings, and returns those that were new. With isNews they are marked for the root.
func (l *Ledger) merge(postings []posting, isNews bool) (risen []posting) {
	for _, p := range postings {
		l.update(p.Subject, func(sh *shard, a *account) {
			if l.take(sh, p, a) {
				a.isNews, risen = a.isNews || isNews, append(risen, a.posting(p.Subject))
			}
		})
	}
	if len(risen) > 0 {
		signal(l.Urgent)
	}
	return risen
}

// markNews has some accounts sent to the root again.
func (l *Ledger) markNews(postings []posting) {
	for _, p := range postings {
		l.update(p.Subject, func(_ *shard, a *account) { a.isNews = a.isShared() })
	}
}

// release gives up the use that is due to go to the root, and returns the news for it.
// Use is due once it is a share of what is left of the quota, and at once if isListed or published as a holding.
func (l *Ledger) release(now int64, share float64, isListed func(Subject) bool, give func(s Subject, quota, use float64)) (news []posting) {
	l.each(func(sh *shard, s Subject, a *account) {
		if a.held > 0 && (a.held >= (a.quota-a.known())*share || isListed(s) || a.holdings.of(l.holder).amount > 0) {
			give(s, a.quota, a.held)
			a.seen, a.held = a.certain(), 0
			a.isNews = l.setHoldings(sh, s, a, a.holdings.with(l.holder, 0, now)) || a.isNews
			l.touch(sh, s, a)
			signal(l.Urgent) // After a crash the saved use would be passed on again.
		}
		if a.isNews {
			a.isNews, news = false, append(news, a.posting(s))
		}
	})
	return sorted(news)
}

// publish is release for a root. It returns the changes for the list, and how many keys found no room.
//
// All news is published at once, and all use that spends a quota. Of other use that is due, maxRows keys' is: first that which
// has waited longest, or is most of what is left. So however many keys are busy, none waits for over twice turns rounds.
func (l *Ledger) publish(now int64, mayBook bool, isListed func(Subject) bool) (changes []posting, omitted int) {
	post := func(sh *shard, s Subject, a *account) {
		sum := a.booked + a.held
		to := standing{least: max(sum, a.least+a.beyond)}
		if mayBook {
			to.booked = sum
		}
		if mayBook && a.unclaimed == lostAfter { // The bound keeps what lost holders had, whatever becomes of their holdings.
			to.least = max(to.least, sum+a.holdings.besides(l.holder))
		}
		hasRisen := l.raise(sh, s, a, to)
		a.waited, a.beyond, a.held = 0, 0, sum-a.booked
		next := a.holdings.with(l.holder, a.held, now).without(func(h holding) bool { return h.amount == 0 && h.stamp < now-withdrawnFor })
		if l.setHoldings(sh, s, a, next) || hasRisen {
			a.isNews = true
			signal(l.Urgent)
		} else if !a.isShared() {
			omitted++
		}
	}
	var due []weighed
	l.each(func(sh *shard, s Subject, a *account) {
		// more is the use that no other node knows of.
		published, left := a.holdings.of(l.holder).amount, a.quota-a.known()
		more := max(a.held-published, a.beyond)
		isLight := more < left/slack && !isListed(s)
		if mayBook && a.unclaimed < lostAfter && a.holdings.besides(l.holder) > 0 {
			a.unclaimed++
			a.isNews = a.isNews || a.unclaimed == lostAfter
		}
		switch {
		case a.isNews && a.unclaimed == lostAfter:
			post(sh, s, a)
		case a.held+a.beyond == 0 || (more <= 0 || isLight) && (!mayBook || published == 0 && a.booked+a.held > a.least):
		case more >= left && left > 0 || a.isNews || !a.isShared() && sh.shared >= shardKeys:
			post(sh, s, a)
		default:
			a.waited = min(a.waited+1, 4*turns)
			due = append(due, weighed{s, float64(a.waited)})
			if left > 0 {
				due[len(due)-1].weight += turns * max(more, 0) / left
			}
		}
	})
	slices.SortFunc(due, weighed.compare)
	for _, w := range due[max(len(due)-maxRows, 0):] {
		l.update(w.Subject, func(sh *shard, a *account) { post(sh, w.Subject, a) })
	}
	l.each(func(_ *shard, s Subject, a *account) {
		if a.isNews {
			a.isNews, changes = false, append(changes, a.posting(s))
		}
	})
	return sorted(changes), omitted
}

func sorted(postings []posting) []posting {
	slices.SortFunc(postings, func(a, b posting) int { return a.compare(b.Subject) })
	return postings
}

// expire drops the periods that have ended by a Unix time.
func (l *Ledger) expire(now int64) {
	l.each(func(sh *shard, s Subject, a *account) {
		if s.Ends <= now {
			delete(sh.accounts, s)
			l.HasExpired.Store(true)
			signal(l.Unsaved)
			sh.holdingsSum -= a.holdings.checksum(s)
			if sh.sum -= a.checksum(s); a.isShared() {
				sh.shared--
			}
		}
	})
}

// hasShared reports whether the ledger has any account that the fleet knows of.
func (l *Ledger) hasShared() bool { return l.checksums() != checksums{} }

// checksums are those of each shard's standings, and of its holdings.
type checksums struct{ standings, holdings [shards]uint32 }

// checksums gives all full shards the same, since those cannot be brought to agree.
func (l *Ledger) checksums() (sums checksums) {
	for i := range l.shards {
		sh := &l.shards[i]
		sh.mu.Lock()
		if sums.standings[i], sums.holdings[i] = sh.sum, sh.holdingsSum; sh.shared >= shardKeys {
			sums.standings[i], sums.holdings[i] = math.MaxUint32, 0
		}
		sh.mu.Unlock()
	}
	return sums
}

func (l *Ledger) checksum() (standings, holdings uint32) {
	sums := l.checksums()
	for i := range shards {
		standings, holdings = standings+sums.standings[i], holdings+sums.holdings[i]
	}
	return standings, holdings
}

// page is all the shared accounts of some shards.
type page struct {
	shards   []byte
	postings []posting
	// next is the shard at which a further page begins, or zero if this is the last.
	next byte
	// isEarlier is set in one from a release that has no holdings.
	isEarlier bool
}

// differing returns the shards from one on whose checksums are not those of a peer, until they have so many postings.
func (l *Ledger) differing(theirs *checksums, from byte, most int) (p page) {
	sums := l.checksums()
	for i := int(from); i < shards && p.next == 0; i++ {
		switch {
		case sums.standings[i] == theirs.standings[i] && sums.holdings[i] == theirs.holdings[i]:
		case len(p.postings) >= most:
			p.next = byte(i)
		default:
			p.shards = append(p.shards, byte(i))
			l.shards[i].each(func(_ *shard, s Subject, a *account) {
				if a.isShared() {
					p.postings = append(p.postings, a.posting(s))
				}
			})
		}
	}
	p.postings = sorted(p.postings)
	return p
}

// reconcile takes a peer's page, and reports whether any of it was new. Whatever this node knows better becomes news.
func (l *Ledger) reconcile(p page) (hasRisen bool) {
	hasRisen = len(l.merge(p.postings, false)) > 0
	theirs := make(map[Subject]posting, len(p.postings))
	for _, one := range p.postings {
		theirs[one.Subject] = one
	}
	for _, i := range p.shards {
		l.shards[i].each(func(_ *shard, s Subject, a *account) {
			a.isNews = a.isNews || a.standing != theirs[s].standing || !p.isEarlier && !a.holdings.equal(theirs[s].holdings)
		})
	}
	return hasRisen
}
