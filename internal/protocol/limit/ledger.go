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
// books it, and every node learns the new sum. Any other root goes on holding it, and tells its side only what has been
// used at least. So use is in one place until it is booked, and copies of the ledger are merged by taking the higher figure.
type Ledger struct {
	// Unsaved holds a token while there are Changes, and Urgent while they should not wait.
	Unsaved, Urgent chan struct{}
	// HasExpired is set when a period has been dropped, which the saved file then has no need of.
	HasExpired atomic.Bool

	shards [shards]shard
	// forgotten counts the keys whose use was dropped to make room.
	forgotten atomic.Uint64
}

type shard struct {
	mu       sync.Mutex
	accounts map[Subject]*account
	// shared counts the accounts that the fleet knows of, and sum is a checksum of them.
	shared int
	sum    uint32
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
}

type account struct {
	standing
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
}

func (a *account) isShared() bool { return a.standing != standing{} }
func (a *account) known() float64 { return max(a.booked, a.least) }
func (a *account) used() float64  { return max(a.booked+a.held, a.least, a.seen) }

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

// used returns the most that this node knows a key to have used.
func (l *Ledger) used(s Subject) float64 {
	sh := l.shardOf(s)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if a := sh.accounts[s]; a != nil {
		return a.used()
	}
	return 0
}

// spend counts an admission on this node. The one that uses a quota up is saved at once, and told to the fleet.
func (l *Ledger) spend(s Subject, quota, cost float64) {
	l.update(s, func(sh *shard, a *account) {
		a.seen, a.held, a.quota = a.used()+cost, a.held+cost, quota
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
// use that it has, the rest has been lost with an earlier root, or is out of reach. So least then rises by the admissions.
func (l *Ledger) noteAdmitted(s Subject, quota, admitted float64) {
	sh := l.shardOf(s)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if a := sh.accounts[s]; a != nil && a.least < quota && a.least-a.booked-a.held > (quota-a.least)*2/slack {
		a.beyond, a.quota = a.beyond+admitted, quota
	}
}

// merge takes a peer's postings, and returns those that were new. With isNews they are marked for the root.
func (l *Ledger) merge(postings []posting, isNews bool) (risen []posting) {
	for _, p := range postings {
		l.update(p.Subject, func(sh *shard, a *account) {
			if l.raise(sh, p.Subject, a, p.standing) {
				a.isNews, risen = a.isNews || isNews, append(risen, p)
			}
		})
	}
	if len(risen) > 0 {
		signal(l.Urgent)
	}
	return risen
}

// release gives up the use that is due to go to the root, and returns the news for it.
// Use is due once it is a share of what is left of the quota, and at once if isListed.
func (l *Ledger) release(share float64, isListed func(Subject) bool, give func(s Subject, quota, use float64)) (news []posting) {
	l.each(func(sh *shard, s Subject, a *account) {
		if a.held > 0 && (a.held >= (a.quota-a.known())*share || isListed(s)) {
			give(s, a.quota, a.held)
			a.seen, a.held = a.used(), 0
			l.touch(sh, s, a)
			signal(l.Urgent) // After a crash the saved use would be passed on again.
		}
		if a.isNews {
			a.isNews, news = false, append(news, posting{Subject: s, standing: a.standing})
		}
	})
	return sorted(news)
}

// publish is release for a root. It returns the changes for the list, and how many keys found no room.
//
// All news is published at once, and all use that spends a quota. Of other use that is due, maxRows keys' is: first that which
// has waited longest, or is most of what is left. So however many keys are busy, none waits for over twice turns rounds.
func (l *Ledger) publish(mayBook bool, isListed func(Subject) bool) (changes []posting, omitted int) {
	post := func(sh *shard, s Subject, a *account) {
		sum := a.booked + a.held
		to := standing{least: max(sum, a.least+a.beyond)}
		if mayBook {
			to.booked = sum
		}
		if a.waited, a.beyond = 0, 0; l.raise(sh, s, a, to) {
			a.isNews, a.held = true, sum-a.booked
			signal(l.Urgent)
		} else if !a.isShared() {
			omitted++
		}
	}
	var due []weighed
	l.each(func(sh *shard, s Subject, a *account) {
		more, left := a.booked+a.held-a.known(), a.quota-a.known()
		if a.beyond > 0 {
			more = max(more, a.beyond)
		}
		switch {
		case a.held+a.beyond == 0 || more <= 0 && !mayBook || more > 0 && more < left/slack && !isListed(s):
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
			a.isNews, changes = false, append(changes, posting{Subject: s, standing: a.standing})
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
			if sh.sum -= a.checksum(s); a.isShared() {
				sh.shared--
			}
		}
	})
}

// hasShared reports whether the ledger has any account that the fleet knows of.
func (l *Ledger) hasShared() bool { return l.checksums() != [shards]uint32{} }

// checksums returns one for each shard. Full shards cannot be brought to agree, so all have the same.
func (l *Ledger) checksums() (sums [shards]uint32) {
	for i := range l.shards {
		sh := &l.shards[i]
		sh.mu.Lock()
		if sums[i] = sh.sum; sh.shared >= shardKeys {
			sums[i] = math.MaxUint32
		}
		sh.mu.Unlock()
	}
	return sums
}

func (l *Ledger) checksum() (sum uint32) {
	for _, s := range l.checksums() {
		sum += s
	}
	return sum
}

// page is all the shared accounts of some shards.
type page struct {
	shards   []byte
	postings []posting
	// next is the shard at which a further page begins, or zero if this is the last.
	next byte
}

// differing returns the shards from one on whose checksums are not those of a peer, until they have so many postings.
func (l *Ledger) differing(theirs *[shards]uint32, from byte, most int) (p page) {
	sums := l.checksums()
	for i := int(from); i < shards && p.next == 0; i++ {
		switch {
		case sums[i] == theirs[i]:
		case len(p.postings) >= most:
			p.next = byte(i)
		default:
			p.shards = append(p.shards, byte(i))
			l.shards[i].each(func(_ *shard, s Subject, a *account) {
				if a.isShared() {
					p.postings = append(p.postings, posting{Subject: s, standing: a.standing})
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
	theirs := make(map[Subject]standing, len(p.postings))
	for _, one := range p.postings {
		theirs[one.Subject] = one.standing
	}
	for _, i := range p.shards {
		l.shards[i].each(func(_ *shard, s Subject, a *account) { a.isNews = a.isNews || a.standing != theirs[s] })
	}
	return hasRisen
}
