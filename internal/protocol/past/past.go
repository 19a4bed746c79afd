// Package past answers for what a node's latest totals do not hold: windows, a series shard's
// past epochs, and the regions' shares of either.
//
// A window takes its whole minutes from the settled view (settled.go), and its ends from live answers (live.go).
// Each epoch comes from one of the two only (window.go).
//
// Of the live answers, every node archives the headlines, and whom each shard counted. A shard's figures stay
// with three replicas, drawn by lot, who read it like any other node (hold.go), and in its live rows (rows.go). A read fetches its epochs' records
// all at once (read.go), and adds them up (add.go, lanes.go, regions.go). An epoch of which
// anything asked for cannot be had is left out whole, so every figure is over the same epochs.
//
// Like the node that drives it, a Reader is a pure state machine and is not safe for concurrent use.
package past

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

const (
	// maxReads bounds the different reads under way, and maxWaiters those who wait for one.
	maxReads, maxWaiters = 64, 1024
	// Watchers ask the same in a burst, so the last maxShared results are kept for shareFor.
	// Older ones go sooner if all would encode to over sharedBytes, since decoded they take about eight times that.
	maxShared   = 4
	sharedBytes = 512 << 10
	shareFor    = time.Second
)

// ErrTooLarge refuses a read that would have to fetch more than maxBytes.
var ErrTooLarge = errors.New("it would take over 40 MiB to fetch, so name fewer metrics with metric, or ask for a shorter window")

// Host is what a node lends its Reader.
type Host struct {
	Epochs  clock.Epochs
	Now     *clock.Time
	Recall  *recall.Service
	History *recall.History
	Series  *series.Store
	// Answer returns what the node answers for an epoch, if anything.
	Answer func(epoch int64) (Answer, bool)
	// Settled reads the settled view.
	Settled func(settle.Query, func([]settle.Row, error))
	// ReachesHistory reports whether some of the history's own replicas are within reach, and not only stand-ins for them.
	ReachesHistory func() bool
	// IsWithMost reports whether the node hears most of the fleet, and is heard by it. Only one side of a cut can.
	IsWithMost func() bool
	// RegionNames returns the names that the node knows, by their regions' ids.
	RegionNames func() map[uint32]string
	// Expect is the size of the fleet that the operator has given this process, or 0. Started is the monotonic time of its start.
	Expect  int
	Started time.Duration
	// Turns is shared by all the node's heavy sums, so that their memory does not add up.
	Turns *body.Turns
	// Reading is held by the one large read that runs, of live answers or of rows. A read keeps its sum so far between turns.
	Reading sync.Locker
}

// Answer is an epoch's live answer.
type Answer struct {
	recall.Entry
	// Expects is how many nodes the node shows as expected, which may be more than the total says.
	Expects int
	Partial bool
}

// Reader is one node's reads of the past, and its part in keeping it.
type Reader struct {
	Host
	reads   []*read
	windows map[uint64]*sharedWindow
	adding  recall.Queue
	// rejoining has one large total at a time be decoded from its live rows. A read fetches those of twelve epochs at once.
	rejoining body.Turns
	// unheld is the newest epoch whose series shards the replicas have been found to lack, and until when that is believed.
	unheld struct {
		epoch int64
		until time.Duration
	}
	// substitutes are by the live key of the total that they stand in for.
	substitutes map[settle.Key]substitute
}

// New returns a reader.
func New(h Host) *Reader {
	return &Reader{Host: h, windows: map[uint64]*sharedWindow{}, substitutes: map[settle.Key]substitute{}, adding: recall.Queue{AtOnce: 1}}
}

// Ask says what to read.
type Ask struct {
	// Entries are the epochs that have an answer, oldest first.
	Entries []recall.Entry
	// Metrics are names. None selects all.
	Metrics []string
	// Labels, if there are any, are the only ones that the result must tell apart.
	Labels []string
	// Window is unset if there is one entry, and its own summaries are wanted.
	Window, ByRegion bool
	// viaSeriesShards takes the regions' shares from the series shards, also of the metrics that the headlines hold.
	viaSeriesShards bool
	// apart shares the read only with asks that have the same labels. Replicas may then leave out the others.
	apart bool
}

// Result is the figures of some epochs. It is immutable.
type Result struct {
	// Entries are those that the figures are over. Their Covers are zero for the series shards that were not needed.
	// By region, their totals have all rows.
	Entries []recall.Entry
	// Summaries are the headline's and then those of the series shards needed, as in series.Figures.
	Summaries []*summary.Summary
	// Regions are the same for each region, by its id.
	Regions map[uint32][]*summary.Summary
	// lowest has, for each region whose size has changed, its metrics' lowest coverage in the epochs that have them.
	lowest map[uint32]map[summary.Key]summary.Coverage
	// only is the ask's labels, if the series were so many that the others have been left out.
	only []string
	// substituted is set if some series shard is not the total that the node ended on. A later read may find that one.
	substituted bool
}

// size estimates the bytes that the result would encode to.
func (r Result) size() (bytes int) {
	for _, s := range slices.Concat(append(slices.Collect(maps.Values(r.Regions)), r.Summaries)...) {
		bytes += s.Size()
	}
	return bytes
}

// hash is equal for asks that share a read.
func (a Ask) hash() uint64 {
	b := wire.AppendInt(wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, a.Window), a.ByRegion), a.viaSeriesShards), len(a.Metrics))
	for _, name := range a.Metrics {
		b = wire.AppendBytes(b, name)
	}
	if a.apart {
		b = fmt.Appendf(b, "%q", a.Labels)
	}
	for _, e := range a.Entries {
		b = binary.BigEndian.AppendUint64(b, e.Digest)
		for _, c := range e.Covers {
			b = binary.BigEndian.AppendUint64(b, c.Fingerprint)
		}
	}
	return xxhash.Sum64(b)
}

// Read calls done once. Its error is that of the last epoch to be left out, if none is left.
func (p *Reader) Read(ask Ask, done func(Result, error)) {
	ask.Metrics = slices.Compact(slices.Sorted(slices.Values(ask.Metrics)))
	// Series that fill several series shards cost more to send and decode than to have added up where they are.
	ask.apart = ask.apart || ask.Labels != nil && slices.ContainsFunc(ask.Entries, func(e recall.Entry) bool { return len(e.Covers) > 1 })
	p.read(ask, func(result Result, err error) {
		switch {
		case errors.Is(err, errRegionsDiffer) && !ask.viaSeriesShards:
			// Two sums of the same nodes may leave different metrics to the series shards, and the shares may be those of the other.
			ask.viaSeriesShards = true
		case result.only != nil && !slices.Equal(result.only, ask.Labels):
			ask.apart = true
		default:
			done(result, err)
			return
		}
		p.Read(ask, done)
	})
}

func (p *Reader) read(ask Ask, done func(Result, error)) {
	hash := ask.hash()
	switch at := slices.IndexFunc(p.reads, func(r *read) bool { return r.hash == hash }); {
	case at < 0 && len(p.reads) < maxReads:
		r := &read{reader: p, Ask: ask, hash: hash, waiters: []func(Result, error){done}, until: p.Now.Mono + readFor}
		p.reads = append(p.reads, r)
		r.start()
	case at < 0 || len(p.reads[at].waiters) >= maxWaiters:
		done(Result{}, recall.ErrBusy)
	case p.reads[at].waiters == nil:
		done(p.reads[at].result, nil)
	default:
		p.reads[at].waiters = append(p.reads[at].waiters, done)
	}
}

// Step does what is due, and returns when more will be.
func (p *Reader) Step() time.Duration {
	next, shared, bytes := clock.Never, 0, 0
	for i, r := range slices.Backward(p.reads) {
		if r.waiters == nil {
			shared, bytes = shared+1, bytes+r.bytes
			if shared > maxShared || shared > 1 && bytes > sharedBytes || r.until <= p.Now.Mono {
				p.reads = slices.Delete(p.reads, i, i+1)
				continue
			}
		}
		if !r.adding {
			next = min(next, r.until)
		}
	}
	for _, r := range slices.Clone(p.reads) {
		if r.waiters != nil && r.until <= p.Now.Mono {
			r.advance()
		}
	}
	return next
}
