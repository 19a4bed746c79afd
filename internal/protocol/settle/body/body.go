// Package body is what settlement's rows hold, and the arithmetic on it.
//
// On the way up the tree a body is a summary.Period, which adds across nodes. Where the tree meets the live answers it
// becomes a summary.Window, which adds across time.
//
// Metric shards travel apart, and an empty one is not sent. So only shard 0 counts every node. It also
// says how much was put into each other shard, which lets a reader tell an empty shard from one that is behind.
package body

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/settle"
)

// Body is the figures of one row. It is immutable.
type Body struct {
	// Exactly one of period and window is set.
	period *summary.Period
	window *summary.Window
	// region is the name of the region that has all the nodes, if one does.
	region string
	// groups has a bit for each group of regions that has any of them.
	groups uint64
	// seriesShards is how many series shards a live headline has.
	seriesShards int
	// own is the account of the processes' rows, and live that of the live answers.
	own, live account
	marks     []Mark
	tenure    Tenure
	claims    []Claim
	// quarters is nil unless the body is of an hour, or is being added to one.
	quarters *quarters
	cutting  Cutting
}

// account says how far one view of some epochs has come. Each field adds up across nodes and across time.
type account struct {
	// owed is the node-epochs that the view lacks. Only a window knows it.
	owed int64
	// sent is the node-epochs that have put metrics into each metric shard, and held those of them whose metrics are in this body.
	sent, held [settle.MetricShards]int64
	// sentSum and heldSum are checksums of those over a window's minutes. Where a view owes, a metric shard may be ahead of
	// shard 0, and the counts alone would let that make up for a minute in which it is behind.
	sentSum, heldSum [settle.MetricShards]uint32
	// amended is zero in the account of live answers.
	amended amendments
}

// close gives the account of the period that starts with an epoch what only a window has.
func (a *account) close(first, owed int64) {
	factor := uint32(ident.Mix(uint64(first), 0, 0)) | 1
	a.owed = owed
	for i := range a.sent {
		a.sentSum[i], a.heldSum[i] = uint32(a.sent[i])*factor, uint32(a.held[i])*factor
	}
}

// matches reports whether a metric shard holds, in every minute, what this account of shard 0 says was sent.
func (a account) matches(metricShard account, i int) bool {
	return a.sentSum[i] == metricShard.heldSum[i]
}

func (a *account) add(more account) {
	a.owed += more.owed
	a.amended.add(more.amended)
	for i := range a.sent {
		a.sent[i], a.held[i] = a.sent[i]+more.sent[i], a.held[i]+more.held[i]
		a.sentSum[i], a.heldSum[i] = a.sentSum[i]+more.sentSum[i], a.heldSum[i]+more.heldSum[i]
	}
}

func (a account) total() (n int64) {
	for i := range a.sent {
		n += a.sent[i] + a.held[i]
	}
	return n
}

// accountOf returns the account of one epoch's period, which stands for so many nodes.
func accountOf(p *summary.Period, nodes int) (a account) {
	for i := range a.sent {
		if p.Has(i) {
			a.sent[i], a.held[i] = int64(nodes), int64(nodes)
		}
	}
	return a
}

// Place is where a process runs, and how many nodes its latest answer expects in the fleet and in its region.
type Place struct {
	Region                 string
	Expected, ExpectedHere int
	// Stopped is how many of the fleet's have stopped cleanly before the epoch.
	Stopped int
	// Lapsing is as in summary.Expectation.
	Lapsing int
}

// Counted returns the body of an epoch that counts a process, given the summary that it froze.
func Counted(leaf *summary.Summary, at Place) *Body {
	p := summary.Counted(leaf, summary.Expectation{Nodes: at.Expected, InRegion: at.ExpectedHere, Stopped: at.Stopped, Lapsing: at.Lapsing})
	return &Body{period: p, region: at.Region, own: accountOf(p, 1)}
}

// Uncounted returns the body of readings that no epoch counts a process for, in the region of a name. See summary.Uncounted.
func Uncounted(leaf *summary.Summary, region string) *Body {
	p := summary.Uncounted(leaf)
	return &Body{period: p, region: region, own: accountOf(p, 1)}
}

// SatOut returns the body of a node that no process of its own counts in some epochs. See summary.SatOut.
func SatOut(first, last int64) *Body { return &Body{period: summary.SatOut(first, last)} }

// Forgotten returns a body that says only that some nodes have been forgotten. See summary.Forgotten.
func Forgotten(first, last int64, nodes int) *Body {
	return &Body{period: summary.Forgotten(first, last, nodes)}
}

// Nothing returns a body that says nothing of an epoch.
func Nothing(epoch int64) *Body { return &Body{period: summary.Empty(epoch)} }

// Newborn returns a body of SatOut that also says that the node has no epoch before it.
func (b *Body) Newborn() *Body { return &Body{period: b.period.Newborn()} }

// Cover returns a body that only says which ids have nothing more to deliver in the epochs from first to last.
func Cover(first, last int64, ids func(epoch int64) ident.Ranges) *Body {
	covers := make([]ident.Ranges, last-first+1)
	for i := range covers {
		covers[i] = ids(first + int64(i))
	}
	return &Body{period: summary.Cover(first, covers)}
}

// Covering returns a process's body that says so of some ids in all its epochs.
func (b *Body) Covering(ids ident.Ranges) *Body {
	covering := *b
	covering.period = b.period.Covering(ids)
	return &covering
}

// OfSmallFleet returns the body of a process whose fleet has always been small. See summary.Period.OfSmallFleet.
func (b *Body) OfSmallFleet(size int, id ident.ID) *Body {
	marked := *b
	marked.period = b.period.OfSmallFleet(size, id)
	return &marked
}

// Resent returns a process's body as it may be sent again in every epoch of some length. See summary.Period.Resent.
func (b *Body) Resent(epoch time.Duration) *Body {
	within := *b
	within.period = b.period.Resent(epoch)
	return &within
}

// Covers returns the ids of which a process's body says so in an epoch.
func (b *Body) Covers(epoch int64) ident.Ranges { return b.period.Covers(epoch) }

// Live returns the body of a live answer's headline, or of one of its series shards.
func Live(total *summary.Summary, expects summary.Expectation) *Body {
	p := summary.Answered(total, expects)
	return &Body{period: p, seriesShards: total.SeriesShards, live: accountOf(p, total.Counted)}
}

var errReadOnly = errors.New("a row that has been added up for readers cannot be added to other nodes' rows")

// Sum adds up bodies that have no reading in common: those of different processes, or of one process's epochs.
func Sum(parts ...*Body) (*Body, error) { return sumWith(summary.AddPeriods, parts) }

func sumWith(add func(...*summary.Period) (*summary.Period, error), parts []*Body) (sum *Body, err error) {
	periods := make([]*summary.Period, len(parts))
	for i, part := range parts {
		if periods[i] = part.period; part.period == nil {
			return nil, errReadOnly
		}
	}
	sum = accounts(parts)
	sum.period, err = add(periods...)
	return sum, err
}

// accounts returns the sum of bodies but for their figures.
func accounts(parts []*Body) *Body {
	sum := new(Body)
	for _, part := range parts {
		sum.region, sum.groups = cmp.Or(sum.region, part.region), sum.groups|part.groups
		sum.own.add(part.own)
		sum.live.add(part.live)
		sum.addQuarters(part.quarters)
		sum.cutting = max(sum.cutting, part.cutting)
		sum.marks = append(sum.marks, part.marks...)
		if sum.claims = append(sum.claims, part.claims...); sum.tenure == (Tenure{}) || part.tenure.Compare(sum.tenure) > 0 {
			sum.tenure = part.tenure
		}
	}
	sum.marks, sum.claims = latest(sum.marks), merged(sum.claims)
	return sum
}

// mostWithQuarters is the longest body that keeps its counters' quarters.
const mostWithQuarters = settle.MaxBody - settle.MaxBody/16

// Bytes returns the encoding: a section of accounts, which may grow, and then the period or the window.
// An hour that would not fit a row otherwise loses its counters' quarters.
func (b *Body) Bytes() []byte {
	encoded := b.encode()
	if b.quarters == nil || len(encoded) <= mostWithQuarters {
		return encoded
	}
	plain := *b
	plain.placeCounters(summary.NoQuarter)
	return plain.encode()
}

func (b *Body) encode() []byte {
	if b.window != nil {
		return b.window.Append(b.encodeHead())
	}
	return b.period.Append(b.encodeHead())
}

// encodeHead returns what comes before the figures.
func (b *Body) encodeHead() []byte {
	flags, optional := byte(0), b.encodeSections()
	if b.window != nil {
		flags |= isWindowFlag
	}
	if optional != nil {
		flags |= hasSectionsFlag
	}
	head := wire.AppendBytes(wire.AppendInt([]byte{flags}, b.seriesShards), b.region)
	head = b.own.append(binary.AppendUvarint(head, b.groups), b.window != nil)
	head = append(appendMarks(b.live.append(head, b.window != nil), b.marks), optional...)
	return wire.AppendBytes(nil, b.appendTenure(head))
}

func (a account) append(b []byte, ofWindow bool) []byte {
	mask := 0
	for i := range a.sent {
		if a.sent[i]+a.held[i] > 0 {
			mask |= 1 << i
		}
	}
	b = wire.AppendInt(binary.AppendUvarint(b, uint64(a.owed)), mask)
	for i := range a.sent {
		if mask&(1<<i) == 0 {
			continue
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(a.sent[i])), uint64(a.held[i]))
		if ofWindow {
			b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, a.sentSum[i]), a.heldSum[i])
		}
	}
	return b
}

func readAccount(r *wire.Reader, ofWindow bool) (a account) {
	count := func() int64 {
		n := r.Uvarint()
		if n > math.MaxInt64>>12 {
			r.Fail("too many node-epochs")
		}
		return int64(n)
	}
	a.owed = count()
	for i, mask := 0, r.Int(1<<settle.MetricShards-1); i < settle.MetricShards; i++ {
		if mask&(1<<i) == 0 {
			continue
		}
		a.sent[i], a.held[i] = count(), count()
		if ofWindow {
			a.sentSum[i], a.heldSum[i] = r.Uint32(), r.Uint32()
		}
	}
	return a
}

// decodeHead returns a body without its figures, and whether those are a window. They follow in the reader.
func decodeHead(encoded []byte) (b *Body, isWindow bool, r *wire.Reader) {
	r = wire.NewReader(fullest(encoded))
	head := wire.NewReader(r.Bytes(len(encoded)))
	flags := head.Int(isWindowFlag | hasSectionsFlag)
	isWindow = flags&isWindowFlag != 0
	b = &Body{seriesShards: head.Int(engine.MaxSeriesShards), region: string(head.Bytes(ident.MaxName)), groups: head.Uvarint(), own: readAccount(head, isWindow), live: readAccount(head, isWindow)}
	if b.marks = readMarks(head); flags&hasSectionsFlag != 0 {
		b.readSections(head)
	}
	if b.readTenure(head, isWindow); head.Err() != nil { // In the sums of ac96335f, names of late rows may follow.
		r.Fail("bad accounts")
	}
	return b, isWindow, r
}

// Decode reads what Bytes returned, with only the metrics of some names, or all if none is given.
func Decode(encoded []byte, names ...string) (*Body, error) {
	return decode(encoded, summary.Wanted{Names: names, Quarters: true})
}

func decode(encoded []byte, wanted summary.Wanted) (b *Body, err error) {
	if encoded = fullest(encoded); isSeriesShard(encoded) {
		return decodeSeriesShard(encoded, wanted.Names)
	}
	b, isWindow, r := decodeHead(encoded)
	if !wanted.Quarters {
		b.quarters = nil
	}
	if isWindow {
		b.window, err = wanted.Window(r.Rest())
	} else {
		b.period, err = wanted.Period(r.Rest())
	}
	if err != nil {
		return nil, err
	}
	if _, signed := b.Tenure(); signed && !isWindow {
		_, b.tenure.Last = b.period.Span()
	}
	return b, nil
}
