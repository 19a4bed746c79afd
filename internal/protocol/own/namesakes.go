package own

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Another process of the node's name that has fallen silent may have crashed, or be cut off and still take writes. So it is owed
// as a silent node is, until it is seen to have ended: it stopped, an operator forgot it, or a later process has its log or its seat.
// An ephemeral one is written off when it ages out.
// The roster says whether there may be one, the replicas' rows say which, and this process's pages claim its epochs.

const (
	tenureStream = "tenure"
	// While any is awaited, the replicas are asked at half the time since it was suspected, but at least every lookGap.
	lookGap = 10 * time.Second
	// A busy node's rows may be lagsBy behind its last sighting.
	lagsBy = 3 * time.Minute
	// maxNamesakes bounds the disks that are awaited at once.
	maxNamesakes = 32
)

// namesakes is what a process knows of the others of its name.
type namesakes struct {
	// own is this process's tenure, and others are the disks whose latest process has not been seen to end.
	own    body.Tenure
	others []namesake
	// givenUp are the disks that it has written off, or made up for instead, each after its last.
	givenUp []namesake
	// takenOver are the disks on which it has carried on another's claims, or made up for its log's.
	takenOver []uint32
	// unasked is when the disk's first process started. It is cleared once the roster has said whether the name was in use before that,
	// and any such predecessor is in others. isTold is set once the roster has told this process.
	unasked time.Duration
	isTold  bool
	// ran is the last epoch in which the roster has seen an earlier process, and ended the last in which it has seen the name end.
	ran, ended int64
	// born is the first epoch in which it has seen the name.
	born int64
	// hasEarlier is set once the roster has shown one that may not have ended, and explained once rows have shown that one, or it has.
	hasEarlier, explained bool
	// isVouched is set once it has heeded Earlier.IsVouched.
	isVouched bool
	// coveredFrom is the first epoch in which it has covered the ids around them, or zero.
	coveredFrom int64
	// from is the epoch from which the next look reads rows.
	from int64
	// Another process was suspected at since. Looks go on until one after until has a majority's answer. The next is due at lookAt.
	since, until, lookAt time.Duration
	wanted, looking      bool
	// calledIn is the last epoch in which one was heard.
	calledIn int64
	saved    []byte
	// lived is the life of the folder's earlier processes, and followsOn is set if this one began as they ended.
	lived     life
	followsOn bool
	// former is the id of the folder's last process, if that was another.
	former ident.ID
	// wasAlone is set if that process was waiting for no other of its name. If it also crashed, formerUntil is an epoch by which its rows end.
	// EndFormer clears formerUntil when it reports it.
	wasAlone    bool
	formerUntil int64
	// formerEndedAt is when it did, until the log has forgotten the Former id.
	formerEndedAt time.Duration
}

// namesake is a disk that is awaited. The disk zero is that of a process which only the roster has seen.
type namesake struct {
	disk uint32
	// last is its last epoch that replicas have. Those from first to claimed have been claimed, and none after until will be.
	last, first, claimed, until int64
	ephemeral                   bool
}

// recallTenure carries on the disk's, unless the log may be a copy.
func (b *Book) recallTenure() {
	_, state, _ := b.log.ReadSnapshot(tenureStream) // The reader fails too.
	n, r := &b.namesakes, wire.NewReader(state)
	n.own = body.Tenure{Disk: r.Uint32(), Seat: r.Uint32(), Nth: r.Int(math.MaxInt32 / 4)}
	for range r.Int(maxNamesakes) {
		n.others = append(n.others, namesake{disk: r.Uint32(), last: r.Varint(), first: r.Varint(), until: r.Varint()})
	}
	n.unasked = time.Duration(r.Varint())
	for i := 0; i < len(n.others) && r.Len() > 0; i++ {
		n.others[i].ephemeral = r.Bool()
	}
	wasAlone := r.Err() == nil && n.others == nil && n.unasked == 0
	if r.Err() != nil || !b.feeders.sound {
		*n = namesakes{}
	}
	n.wasAlone = wasAlone
}

func (b *Book) beginTenure() {
	n := &b.namesakes
	if n.own.Disk == 0 {
		n.unasked = b.host.Now.Wall
	}
	n.own = body.Tenure{Disk: cmp.Or(n.own.Disk, b.newDisk()), Seat: b.host.Seat, Nth: n.own.Nth + 1, Ephemeral: b.host.Ephemeral}
	for i := range n.others {
		n.others[i].claimed = max(n.others[i].first-1, b.attendance.accounted.Last()-unsavedEpochs)
	}
	b.saveTenure()
}

func (b *Book) newDisk() uint32 { return b.madeUpBoot(0) | 1 }

func (b *Book) saveTenure() {
	n := &b.namesakes
	state := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, n.own.Disk), n.own.Seat)
	state = wire.AppendInt(wire.AppendInt(state, n.own.Nth), len(n.others))
	for _, o := range n.others {
		state = binary.BigEndian.AppendUint32(state, o.disk)
		state = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(state, o.last), o.first), o.until)
	}
	state = binary.AppendVarint(state, int64(n.unasked))
	for _, o := range n.others {
		state = wire.AppendBool(state, o.ephemeral)
	}
	if !bytes.Equal(state, n.saved) {
		n.saved = state
		b.log.Snapshot(tenureStream, 1, state)
	}
}

// tenure returns this process's as of an epoch.
func (b *Book) tenure(epoch int64) body.Tenure {
	t := b.namesakes.own
	t.Last = epoch
	return t
}

// Suspect takes a sign of another process of the node's name. If it has called, it is running.
func (b *Book) Suspect(hasCalled bool) {
	n := &b.namesakes
	if hasCalled {
		n.calledIn = b.open
	} else if n.explained && b.age() < askFor { // Peers remember the predecessor's address.
		return
	}
	if !n.wanted {
		n.since, n.lookAt = b.host.Now.Mono, b.host.Now.Mono
	}
	n.wanted, n.until = true, b.host.Now.Mono+settle.ReturnsIn
}

// Awaits reports whether windows may lack the writes of another process of the node's name.
func (b *Book) Awaits() bool {
	return b.lacksPredecessor() || slices.ContainsFunc(b.namesakes.others, func(o namesake) bool { return o.until >= b.open || o.ephemeral })
}

// Outlived reports whether one that is silent is awaited, or may have to be, so that the name does not end with this process.
func (b *Book) Outlived() bool {
	return !b.namesakes.isTold && b.namesakes.unasked != 0 || b.Awaits() && b.namesakes.calledIn < b.open-newsTakes
}

// HasDisplaced reports whether one has been awaited in vain for so long that an operator should know.
func (b *Book) HasDisplaced() bool {
	return slices.ContainsFunc(b.namesakes.others, func(o namesake) bool {
		return !o.ephemeral && max(o.last, o.first)+b.epochsIn(askFor) < b.open && o.until >= b.open
	})
}

// lacksPredecessor reports whether the roster has seen an earlier process run, of whose end and rows nothing is known.
func (b *Book) lacksPredecessor() bool {
	n := &b.namesakes
	return n.hasEarlier && !n.explained && n.ran > 0 && !n.lived.covers(n.ran)
}

// consultRoster copies what the roster knows of the name's earlier processes, before sightings of this process overwrite it.
func (b *Book) consultRoster() {
	n, logEnd := &b.namesakes, b.check.logEnd
	var started time.Duration
	if n.unasked != 0 && n.own.Nth > 1 { // The log says nothing of the time before it.
		started, logEnd = n.unasked, 0
	}
	was := b.host.Names.Earlier(started)
	n.born = was.Born
	if before := b.check.firstEpoch - 1; was.IsVouched && !n.isVouched {
		n.isVouched, n.ended = true, max(n.ended, before)
		b.noteEnded(before, before) // so that later processes know it too
		for _, o := range slices.Clone(n.others) {
			if o.last <= before {
				b.waive(o.disk, o.last)
			}
		}
	}
	if logEnd == 0 || was.Ended > logEnd+unsavedEpochs { // Any other is this log's own, or an old copy's.
		if was.Ended > max(n.ended, b.check.firstEpoch) {
			b.Suspect(false)
		}
		n.ended = max(n.ended, was.Ended)
	}
	switch n.ran = max(n.ran, was.Ran); {
	case n.explained || !was.Exists || b.feeders.sound && started == 0 && n.ran <= b.folderRanUntil():
	case was.IsNext && n.ended >= max(n.ran, 1):
		b.explain(n.ended)
	case !n.hasEarlier:
		n.hasEarlier, n.from = true, cmp.Or(n.ran, b.check.firstEpoch-b.epochsIn(lookBack))
		b.Suspect(false)
	}
	if was.IsSure && !n.isTold { // Peers have seen this process, which may not live to log a close.
		n.isTold = true
		b.saveLife()
	}
	if n.unasked != 0 && n.isTold && (!b.lacksPredecessor() || n.others != nil) {
		n.unasked = 0
		b.saveTenure()
	}
}

// folderRanUntil returns the last epoch in which a sighting may be of the folder's last process. Another may be awaited an epoch later.
func (b *Book) folderRanUntil() int64 {
	if b.feeders.crashed {
		return b.check.logEnd + unsavedEpochs
	}
	return b.check.logEnd
}

func (b *Book) epochsIn(d time.Duration) int64 { return int64(d/b.host.Epochs.Length) + 1 }

// explain notes that the predecessor is known. If it has stopped in some epoch, only those that are awaited have writes from then until this process.
func (b *Book) explain(stoppedIn int64) {
	n := &b.namesakes
	n.explained = true
	b.waive(0, 0)
	if stoppedIn > 0 && !b.feeders.sound {
		for i, o := range n.others {
			n.others[i].first = min(o.first, max(o.last, stoppedIn)+1)
		}
		b.makeUp(stoppedIn+1, b.check.firstEpoch-1)
		// That one may have stopped before it knew its neighbours.
		b.attendance.uncovered = earliest(b.attendance.uncovered, stoppedIn-newsTakes)
	}
}

// Watch asks the replicas for the rows of the node's name if that is due, and returns when it next may be. Call it once the node has joined.
func (b *Book) Watch(read func(settle.Query, func([]settle.Row, error))) time.Duration {
	n, now := &b.namesakes, b.host.Now
	if b.open == 0 || b.host.Stopping() {
		return clock.Never
	}
	if b.consultRoster(); n.looking || !n.wanted && !b.Awaits() {
		return clock.Never
	}
	if now.Mono < n.lookAt {
		return n.lookAt
	}
	from, epoch := cmp.Or(n.from, b.check.firstEpoch), b.open
	for _, o := range n.others {
		if o.until >= epoch {
			from = min(from, o.last)
		}
	}
	n.looking = true
	read(b.rowsSince(max(b.host.Epochs.Open(from), now.Wall-lookBack)-lagsBy), func(rows []settle.Row, err error) {
		n.looking, n.lookAt = false, now.Mono+min(max((now.Mono-n.since)/2, askGap), lookGap)
		if b.host.Stopping() {
			return
		}
		if b.review(rows); err == nil && b.host.Names.Knows(epoch) {
			n.from, n.wanted = epoch, now.Mono < n.until
		}
		if !b.Awaits() {
			n.lookAt = max(n.lookAt, n.until, now.Mono+lookGap)
		}
	})
	if n.looking {
		return clock.Never
	}
	return n.lookAt
}

// review awaits each other disk whose latest process has not been seen to end, and waives the claims on those that have.
func (b *Book) review(rows []settle.Row) {
	n, bodies := &b.namesakes, b.othersRows(rows)
	tenures, ended := tenuresOf(bodies), n.ended
	for _, t := range tenures {
		if t.Disk == 0 {
			ended = max(ended, t.Last)
		}
		// The disk is a copy after all, so one of the two processes on it needs another number.
		if t.Disk == n.own.Disk && t.Last > b.check.logEnd+unsavedEpochs && (t.Nth <= n.own.Nth || b.age() < askFor) {
			n.own.Disk = b.newDisk()
			b.endRows()
		}
	}
	for i, t := range tenures {
		later := tenures[i+1:]
		if t.Disk == 0 || t.Disk == n.own.Disk || slices.ContainsFunc(later, func(o body.Tenure) bool { return o.Disk == t.Disk }) {
			continue
		}
		b.awaitOrWaive(t, later, bodies, ended)
	}
	claims := slices.DeleteFunc(unwaived(bodies), func(c claimed) bool { return c.First <= ended })
	for _, c := range claims { // The awaited one's own rows may be older than any that were read.
		if c.Disk != 0 && c.Disk != n.own.Disk && c.Kind != body.Held && !slices.Contains(n.takenOver, c.Disk) {
			if n.takenOver = append(n.takenOver, c.Disk); !slices.ContainsFunc(tenures, func(t body.Tenure) bool { return t.Disk == c.Disk }) {
				b.await(c.Disk, c.First-1, c.Kind == body.Owed && b.host.Ephemeral)
			}
		}
	}
	if b.explainBy(tenures, claims, ended); b.lacksPredecessor() {
		b.await(0, n.ran, b.host.Ephemeral)
	}
	b.saveTenure()
}

// awaitOrWaive decides what to do about the latest process of another disk. The later tenures began after it,
// and all processes up to the epoch ended are known to be over.
func (b *Book) awaitOrWaive(t body.Tenure, later []body.Tenure, bodies []*body.Body, ended int64) {
	n := &b.namesakes
	// An ephemeral process whose log this one has is not written off. It is awaited until the roster shows that none ran after it.
	isBack := t.Ephemeral && !t.Ended && t.Last > ended && len(later) == 0 && b.hasLogOf(t) && !n.hasGivenUp(t.Disk, t.Last)
	switch b.coverAround(t); {
	case isGivenUp(bodies, t):
		b.waive(t.Disk, t.Last)
	case isBack && !b.host.Names.Knows(b.open-1):
		b.await(t.Disk, t.Last, true)
	case t.Ended || n.lived.had(t.Disk, t.Last) || t.Seat != 0 && (t.Seat == n.own.Seat || slices.ContainsFunc(later, func(o body.Tenure) bool { return o.Seat == t.Seat })):
		b.waive(t.Disk, t.Last)
		switch {
		case t.Ended || t.Last <= ended:
		case isBack && b.makeUpFor(t, true):
			n.givenUp = append(n.givenUp, namesake{disk: t.Disk, last: n.lived.until + unsavedEpochs})
		case t.Ephemeral && !n.hasGivenUp(t.Disk, t.Last): // What it had not delivered has gone with it.
			b.giveUp(t.Disk, t.Last, t.Last)
		case !t.Ephemeral && b.hasLogOf(t) && n.lived.hadAll(later):
			b.makeUpFor(t, len(later) == 0)
		case !t.Ephemeral && len(later) == 0:
			b.disownEpochsAfter(t)
		}
	case t.Last <= ended:
		b.waive(t.Disk, ended)
	default:
		b.await(t.Disk, t.Last, t.Ephemeral)
	}
}

// coverAround covers the vacant ids since a process of another disk crashed, which may have been the only node to speak for them.
// Its neighbours do that if it stays silent, but this process may have ended the silence first. Its own id stays owed.
func (b *Book) coverAround(t body.Tenure) {
	n, began := &b.namesakes, b.check.firstEpoch
	if first := max(t.Last-newsTakes, began-b.epochsIn(lagsBy)); (!t.Ended || t.Last < n.ran) && first < cmp.Or(n.coveredFrom, began) {
		n.coveredFrom, b.attendance.uncovered = first, earliest(b.attendance.uncovered, first)
	}
}

// disownEpochsAfter is for a process that has crashed on another disk. If it ran until this log's end or later, the log is wrong to say
// that the node has sat out since. That process may have been cut off, and taken writes until this one began.
func (b *Book) disownEpochsAfter(t body.Tenure) {
	n, c := &b.namesakes, &b.check
	if b.feeders.sound && t.Last >= c.logEnd && !slices.Contains(n.takenOver, t.Disk) {
		n.takenOver = append(n.takenOver, t.Disk)
		b.claim(body.Claim{Disk: t.Disk, Kind: body.Owed, First: t.Last + 1, Last: c.firstEpoch - 1})
	}
}

// othersRows returns those of the name's other processes.
func (b *Book) othersRows(rows []settle.Row) (bodies []*body.Body) {
	for _, r := range rows {
		if !r.ID.Range().Has(b.host.ID) || b.isOwnBoot(r.Boot) { // A write-off has the roster's id, which lacks the last bit.
			continue
		}
		if figures, err := body.Decode(r.Body); err == nil {
			bodies = append(bodies, figures.WithStop(r.Boot))
		}
	}
	return bodies
}

// explainBy looks for the process that the roster has seen last, and for any that this had yet to find.
func (b *Book) explainBy(tenures []body.Tenure, claims []claimed, ended int64) {
	n := &b.namesakes
	if at := slices.IndexFunc(n.others, func(o namesake) bool { return o.disk == 0 }); at >= 0 { // An earlier process of this disk may have seen it.
		n.hasEarlier, n.ran = true, max(n.ran, n.others[at].last)
	}
	if !n.hasEarlier || n.explained || seeksAnother(claims, tenures, b.epochsIn(lagsBy)) {
		return
	}
	tenures = slices.DeleteFunc(slices.Clone(tenures), func(t body.Tenure) bool { return t.Disk == n.own.Disk })
	switch latest := slices.MaxFunc(append(tenures, body.Tenure{}), body.Tenure.Compare); {
	case latest.Ended && latest.Last >= n.ran && latest.Disk != 0:
		b.explain(latest.Last)
	case ended >= max(n.ran, 1), !latest.Ended && latest.Disk != 0 && latest.Last >= n.ran-b.epochsIn(lagsBy):
		b.explain(0)
	}
}

// await has pages claim a disk's epochs after its last, for as long as a silent node is expected.
// An ephemeral one ages from when it was last seen, so that a chain of successors does not keep it awaited.
func (b *Book) await(disk uint32, last int64, ephemeral bool) {
	n, seen := &b.namesakes, max(last, b.open)
	if ephemeral && disk != 0 {
		seen = max(last, min(n.ran, last+b.epochsIn(lagsBy))) + newsTakes
	}
	until := seen + b.epochsIn(b.host.ForgetAfter)
	at := slices.IndexFunc(n.others, func(o namesake) bool { return o.disk == disk })
	if at >= 0 && last <= n.others[at].last || n.hasGivenUp(disk, last) {
		return
	}
	if at >= 0 && n.others[at].until >= last {
		n.others[at].last, n.others[at].until = last, until
		return
	}
	first := last + 1
	if !b.feeders.sound { // Earlier epochs are owed by name.
		first = max(first, b.check.firstEpoch)
	}
	n.others = slices.DeleteFunc(n.others, func(o namesake) bool { return o.disk == disk })
	n.others = append(n.others[max(len(n.others)+1-maxNamesakes, 0):], namesake{disk: disk, last: last, first: first, claimed: first - 1, until: until, ephemeral: ephemeral})
}

// hasGivenUp reports whether a disk is written off, and has delivered nothing since.
func (n *namesakes) hasGivenUp(disk uint32, last int64) bool {
	return slices.ContainsFunc(n.givenUp, func(o namesake) bool { return o.disk == disk && o.last >= last })
}

// waive stops awaiting a disk, and withdraws the claims on its epochs after one.
func (b *Book) waive(disk uint32, last int64) {
	b.namesakes.others = slices.DeleteFunc(b.namesakes.others, func(o namesake) bool {
		if o.disk == disk {
			b.claim(body.Claim{Disk: disk, First: max(o.first, last+1), Last: o.claimed})
		}
		return o.disk == disk
	})
}

// claim puts rows that have nothing but a claim.
func (b *Book) claim(c body.Claim) {
	b.amend(b.host.ID, c.First, c.Last, func(first, last int64) *body.Body {
		return body.Claiming(b.namesakes.own.Disk, body.Claim{Disk: c.Disk, Kind: c.Kind, First: first, Last: last}).Named(b.host.Region, b.host.Name)
	})
}

// sign gives a page that closes its tenure and its claims, and makes up for the claims of the epochs before it.
func (b *Book) sign(p *Page) {
	n := &b.namesakes
	p.tenure = b.tenure(p.epoch)
	if p.tenure.Ended = b.host.IsLast(p.epoch); p.tenure.Ended && (n.others != nil || n.calledIn > 0) {
		b.claim(body.Claim{Disk: n.own.Disk, First: p.epoch + 1, Last: p.epoch + newsTakes}) // Another may stop before it learns of this.
	}
	p.tenure.Ephemeral = p.tenure.Ephemeral || p.tenure.Ended && b.host.Leaves()
	if b.lacksPredecessor() && (p.tenure.Ended || p.epoch > b.check.firstEpoch) { // The first look may take long.
		b.await(0, n.ran, b.host.Ephemeral)
	}
	for i := range n.others {
		o := &n.others[i]
		b.claim(body.Claim{Disk: o.disk, Kind: o.claimKind(), First: o.claimed + 1, Last: min(p.epoch-1, o.until)})
		o.claimed = max(o.claimed, min(p.epoch, o.until))
	}
	p.claims = b.claimsOn(p.epoch, p.epoch)
	b.holdOpen(p)
	b.saveTenure()
}

// claimsOn returns those that a row must have if it covers the node's id in some epochs.
func (b *Book) claimsOn(first, last int64) (claims []body.Claim) {
	for _, o := range b.namesakes.others {
		if c := (body.Claim{Disk: o.disk, Kind: o.claimKind(), First: max(first, o.first), Last: min(last, o.until)}); c.First <= c.Last {
			claims = append(claims, c)
		}
	}
	return claims
}

func (o namesake) claimKind() body.ClaimKind {
	if o.ephemeral {
		return body.Owed
	}
	return body.Lasting
}
