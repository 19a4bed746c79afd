package roster

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// Two copies are made the same by an exchange. Each side cuts the shard into buckets, and sends the entries of those whose digests differ.

const (
	// A bucket has about bucketSize entries, so that the digests cost about as much as one bucket that differs.
	bucketSize, maxBucketBits = 16, 8
	// compareAfter is how long a node waits for the rest of a roll before it takes its digest to differ from a peer's.
	compareAfter = time.Second
	// In a large region a cell may get its totals from another shard, and so no digests. Each node compares every compareEpochs.
	compareEpochs = 16
	// newcomerTries is how many peers a new copy asks for the names from before it, since the first may be as new.
	newcomerTries = 4
)

// exchangeGap is the time between attempts at an exchange.
var exchangeGap = clock.Backoff{First: compareAfter, Longest: 64 * time.Second}

// turn is a part's place in an exchange. Numbers are part of the wire format.
type turn uint8

const (
	// telling has entries, and asks for nothing.
	telling turn = iota
	// asking has digests, and wants an answer. So does checking, but only if they differ.
	asking
	checking
	// answering has digests and the entries of the buckets that differ. So does ending, which gets no answer.
	answering
	ending
)

// The flags of a roster message.
const (
	isLabelled = 1 << iota
	// isAll is set if the sender wants the shards that it has not listed too.
	isAll
)

// part is one shard's share of a roster message.
type part struct {
	prefix  ident.Prefix
	turn    turn
	entries []entry
	// The rest is left out when telling. Known, falls and version are the copy's.
	digests      []uint32
	horizon      time.Duration
	known, falls int
	version      int64
}

func (p *part) bits() int { return bits.Len(uint(len(p.digests))) - 1 }

func entriesMessage(flags int, epoch int64, parts ...part) []byte {
	b := wire.AppendInt(binary.AppendVarint(wire.AppendInt(nil, flags), epoch), len(parts))
	for _, p := range parts {
		item := appendEntries(append(p.prefix.Append(nil), byte(p.turn)), p.entries, flags&isLabelled != 0)
		if p.turn != telling {
			item = binary.AppendVarint(wire.AppendInt(wire.AppendInt(appendTime(item, p.horizon, 0), p.known), p.falls), epoch-p.version)
			item = wire.AppendInt(item, p.bits())
			for _, digest := range p.digests {
				item = binary.BigEndian.AppendUint32(item, digest)
			}
		}
		b = wire.AppendBytes(b, item)
	}
	return b
}

func readParts(in *wire.Reader, epoch int64) (parts []part) {
	for range in.Int(min(maxShards, in.Len())) {
		r := wire.NewReader(in.Bytes(in.Len()))
		p := part{prefix: readShardPrefix(r), turn: turn(r.Byte()), entries: readEntries(r)}
		if p.turn > ending {
			p.turn = telling
		}
		if p.turn != telling {
			p.horizon, p.known, p.falls, p.version = readTime(r, 0), r.Int(summary.MaxNodes), r.Int(total.MaxFalls), epoch-max(r.Varint(), 0)
			for range 1 << r.Int(maxBucketBits) {
				p.digests = append(p.digests, r.Uint32())
			}
		}
		if r.Err() != nil {
			in.Fail("bad shard")
			return nil
		}
		parts = append(parts, p)
	}
	return parts
}

// exchanges is when the node begins one.
type exchanges struct {
	// peer has given a total of an epoch, and had this digest. Unless the node's own is the same by dueAt, they exchange.
	peer   link.Peer
	epoch  int64
	digest uint32
	dueAt  time.Duration
	// owed asks for one until one is answered. Unlike a copy's behind, it leaves the weight of the node's reports as it is.
	owed bool
	// teacher has just given the node floors whose names it lacks, and is asked for those at once.
	teacher *link.Peer
	// isAnswered is set once any has been.
	isAnswered bool
	// next is the earliest time for another, and tries counts those since the last answer.
	next  time.Duration
	tries int

	cached struct {
		epoch   int64
		changes int
		digest  uint32
	}
}

// askTeacher is called when a peer's floors have been news.
func (r *Roster) askTeacher(peer link.Peer) {
	if r.shares(r.home, peer.ID) && !r.host.Link.Strained() && (r.home.version == 0 || !r.hasAllNames(r.home)) {
		r.exchanges.teacher = &peer
	}
}

func (x *exchanges) compareSoon(with link.Peer, epoch int64, digest uint32, now time.Duration) {
	if epoch >= x.epoch || x.dueAt == 0 {
		x.peer, x.epoch, x.digest, x.dueAt = with, epoch, digest, now+compareAfter
	}
}

// shardsDigest is equal for two nodes that agree on the shards that they share.
func (r *Roster) shardsDigest(epoch int64) uint32 {
	c, shared, changes := &r.exchanges.cached, r.shared(), 0
	for _, h := range shared {
		changes += h.changes
	}
	if c.epoch != epoch || c.changes != changes {
		c.epoch, c.changes, c.digest = epoch, changes, 0
		for _, h := range shared {
			c.digest += h.digests(epoch, r.detail()&withLabels, 0)[0]
		}
	}
	return c.digest
}

// shared returns the shards that the nodes of this one's shard all hold.
func (r *Roster) shared() []*held {
	if r.isSmall {
		return r.shards
	}
	return []*held{r.home}
}

// isShared reports whether a copy is one of those, so that rolls and riders keep it up to date.
func (r *Roster) isShared(h *held) bool { return r.isSmall || h == r.home }

func (r *Roster) stepExchanges() time.Duration {
	x := &r.exchanges
	// Without the roll a copy is bound to differ, and the next close shows whether it has come.
	if x.dueAt != 0 && (r.shardsDigest(x.epoch) == x.digest || r.now() >= x.dueAt && r.home.rolled < x.epoch) {
		x.dueAt = 0
	}
	at := x.dueAt
	isBehind := slices.ContainsFunc(r.shared(), func(h *held) bool { return h.behind })
	switch {
	case !r.own.announced && x.teacher == nil || r.own.hasEnded:
		return clock.Never
	case isBehind || x.owed || x.teacher != nil:
		at = r.now()
	case at == 0:
		return clock.Never
	}
	if at = max(at, x.next); at > r.now() && x.teacher == nil {
		return at
	}
	// An overloaded node has usually missed nothing but time. But a new one's named writes wait for an exchange, so it has a few tries.
	canWait := r.own.hadEarlierNames || x.tries >= 3
	if x.next = r.now() + min(exchangeGap.After(x.tries), 2*r.host.Epochs.Length); r.host.Link.Strained() && r.hasAllNames(r.home) && canWait {
		x.next = r.now() + r.host.Epochs.Length
		if x.tries++; x.tries%4 != 0 {
			return x.next
		}
	}
	among := r.host.Contacts.In(r.home.prefix)
	if farther := among[len(among)*2/3:]; !r.home.isWhole() && member.Live(farther) > 0 {
		among = farther
	}
	peers := r.pick(among, 1)
	if r.isSmall && (len(peers) == 0 || x.tries%2 == 1) {
		peers = append(r.pick(r.host.Contacts.Far(), 1), peers...)
	}
	if x.dueAt != 0 {
		peers = []link.Peer{x.peer}
	}
	if x.teacher != nil {
		peers = []link.Peer{*x.teacher}
	}
	x.dueAt, x.tries, x.teacher = 0, x.tries+1, nil
	if len(peers) == 0 {
		if r.home.behind, x.owed = false, false; !r.isSmall {
			r.push(r.home) // Only its replicas can know more.
		}
		return clock.Never
	}
	flags := (isLabelled | isAll) * oneIf(r.isSmall)
	var parts []part
	for _, h := range r.shared() {
		parts = append(parts, r.partOf(h, asking, flags, r.closed, bitsFor(h)))
	}
	r.send(peers[0], link.KindRoster, entriesMessage(flags, r.closed, parts...))
	return x.next
}

func bitsFor(h *held) int { return min(bits.Len(uint(len(h.entries)/bucketSize)), maxBucketBits) }

func detailFor(flags int) detail { return withSilence | withLabels*detail(flags&isLabelled) }

func (r *Roster) partOf(h *held, t turn, flags int, epoch int64, bits int) part {
	r.tallyOf(h, r.closed)
	return part{h.prefix, t, nil, h.digests(epoch, detailFor(flags), bits), h.horizon, h.known, h.falls, h.version}
}

// handleEntries takes a roster message. If it was routed here, this node is to keep its shards.
func (r *Roster) handleEntries(from link.Peer, body []byte, routed bool) error {
	in := wire.NewReader(body)
	flags, epoch := in.Int(math.MaxInt32)&(isLabelled|isAll), in.Varint()
	parts := readParts(in, epoch)
	if in.Err() != nil {
		return in.Err()
	}
	if epoch < r.closed-StopEpochs || epoch > r.closed+StopEpochs {
		return link.ErrEpoch
	}
	if flags&isAll != 0 && r.isSmall {
		for _, h := range r.shards {
			if !slices.ContainsFunc(parts, func(p part) bool { return p.prefix == h.prefix }) {
				parts = append(parts, part{prefix: h.prefix, turn: asking, digests: []uint32{0}})
			}
		}
	}
	var answers []part
	for _, p := range parts {
		h := r.copyFor(p.prefix, routed || p.turn == telling)
		if h == nil {
			continue
		}
		if routed {
			h.kept = r.closed
		}
		if routed && p.turn == checking && h.prefix.Has(from.ID) && !from.Reachable() {
			h.guest = from
		}
		if h == r.home && p.turn >= answering && p.prefix == h.prefix && h.prefix.Has(from.ID) {
			h.met = max(h.met, min(epoch, r.closed))
		}
		if answer, ok := r.takePart(h, p, flags, epoch); ok && from.ID != r.self {
			answers = append(answers, answer)
		} else if reminder, ok := r.remind(h, from.ID, p); ok && routed {
			answers = append(answers, reminder)
		}
	}
	if len(answers) > 0 {
		r.send(from, link.KindRoster, entriesMessage(flags&isLabelled, epoch, answers...))
	}
	return nil
}

// takePart joins a part into a copy, and returns the answer if it needs one.
func (r *Roster) takePart(h *held, p part, flags int, epoch int64) (answer part, ok bool) {
	// What a copy that was behind learns is no news to the rest.
	r.learn(h, r.asOfClosed(p.entries, epoch), (r.closed+1)*int64(oneIf(!h.behind || p.turn == telling)))
	if p.turn == telling || p.prefix != h.prefix {
		return answer, false
	}
	own := h.digests(epoch, detailFor(flags), p.bits())
	agrees := func(e *entry) bool { at := h.bucket(e.key, p.bits()); return own[at] == p.digests[at] }
	if p.turn >= answering || slices.Equal(own, p.digests) {
		r.catchUp(h, p, agrees)
		own = h.digests(epoch, detailFor(flags), p.bits())
	}
	if p.turn >= answering {
		if h.behind = h.behind && h == r.home && r.exchanges.tries < newcomerTries && r.lacksOlderNames(h); h == r.home && !h.behind {
			r.exchanges.tries = 0
		}
		r.exchanges.owed, r.exchanges.isAnswered = r.exchanges.owed && h != r.home, true
	}
	// No digest covers how long a node has been silent, and a copy from disk may have stopped counting long ago.
	lacks := func(e entry) bool { return !agrees(&e) || p.version == 0 && e.isSilent() }
	switch same := slices.Equal(own, p.digests) && !slices.ContainsFunc(h.entries, lacks); {
	case p.turn == ending, same && p.turn != asking:
		return answer, false
	case same || p.turn == answering:
		answer = r.partOf(h, ending, flags, epoch, p.bits())
	case p.bits() == 0 && bitsFor(h) > 1 && p.digests[0] != 0 && p.digests[0] != own[0]:
		return r.partOf(h, asking, flags, epoch, bitsFor(h)), true
	default:
		answer = r.partOf(h, answering, flags, epoch, p.bits())
	}
	for _, e := range h.entries {
		if lacks(e) {
			answer.entries = append(answer.entries, e)
		}
	}
	return answer, true
}

// catchUp adopts a peer's horizon, known and version, once this copy has all the peer's entries. The running nodes on which the two agree
// are kept, however old their stamps are here, since the peer's horizon has not passed them.
func (r *Roster) catchUp(h *held, p part, agrees func(*entry) bool) {
	if p.horizon > h.horizon && p.horizon < r.host.Now.Wall {
		for i := range h.entries {
			if e := &h.entries[i]; e.state == up && agrees(e) {
				e.stamp = max(e.stamp, p.horizon)
			}
		}
		h.trim(p.horizon)
	}
	if r.tallyOf(h, r.closed); p.falls == h.falls {
		h.known = max(h.known, p.known)
	}
	h.version = max(h.version, min(p.version, r.closed))
}
