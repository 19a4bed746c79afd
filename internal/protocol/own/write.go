package own

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Write is readings that are taken together or not at all. Its entry in the log is:
//
//	epoch | how much later the open one is | nodes expected in the fleet and the region, or zeros if the write only settles | feeder's id, and with one: sequence number, position | batches | any batch checkpoint
type Write struct {
	Batches []*summary.Batch
	Feeder  Feeder
	// BatchCheckpoint, if not nil, is given to the next process by Book.BatchCheckpoints.
	BatchCheckpoint []byte
	// Unawaited is set if windows may not wait for the node.
	Unawaited bool
	// Encoded is set by Encode. It must be if the Book has a disk, or if the write only settles.
	Encoded []byte
}

// IsBlank reports whether the write has nothing to keep.
func (w *Write) IsBlank() bool {
	return w.Feeder.ID == "" && w.BatchCheckpoint == nil && !slices.ContainsFunc(w.Batches, func(b *summary.Batch) bool { return !b.IsBlank() })
}

// amends returns 1 if a write that is not dated counts among a window's amendments.
func (w *Write) amends() int {
	if w.Unawaited && slices.ContainsFunc(w.Batches, (*summary.Batch).MayHaveReadings) {
		return 1
	}
	return 0
}

// Encode sets Encoded, in room, unless it is set already. It needs no lock on the node, and fails if a batch is not valid.
func (w *Write) Encode(room []byte) (err error) {
	if w.Encoded == nil {
		w.Encoded, err = summary.AppendBatches(room[:0], w.Batches)
	}
	return err
}

// unawaitedBit is logged above any count of nodes.
const unawaitedBit = 1 << 30

func (w *Write) head(b []byte, epoch, open int64, at body.Place) []byte {
	if w.Unawaited && at.Expected > 0 {
		at.ExpectedHere |= unawaitedBit
	}
	b = wire.AppendInt(wire.AppendInt(binary.AppendVarint(binary.AppendVarint(b, epoch), open-epoch), at.Expected), at.ExpectedHere)
	b = wire.AppendBytes(b, w.Feeder.ID)
	if w.Feeder.ID != "" {
		b = wire.AppendBytes(binary.AppendUvarint(b, w.Feeder.Sequence), w.Feeder.Position)
	}
	return b
}

type entry struct {
	Write
	batchCheckpoint batchCheckpoint
	epoch, late     int64
	place           body.Place
}

func readEntry(b []byte) (entry, error) {
	r := wire.NewReader(b)
	e := entry{epoch: r.Varint(), late: r.Varint(), place: body.Place{Expected: r.Int(math.MaxInt32), ExpectedHere: r.Int(math.MaxInt32)}}
	e.Unawaited, e.place.ExpectedHere = e.place.ExpectedHere >= unawaitedBit, e.place.ExpectedHere%unawaitedBit
	if e.Feeder.ID = string(r.Bytes(MaxFeederID)); e.Feeder.ID != "" {
		e.Feeder.Sequence, e.Feeder.Position = r.Uvarint(), string(r.Bytes(MaxPosition))
	}
	e.Batches = summary.ReadBatches(r)
	if r.Len() > 0 {
		e.batchCheckpoint = readBatchCheckpoint(r)
	}
	return e, r.Err()
}

// replay adds up a row's entries from the log. Entries that were meant for a live answer are taken to be of an epoch that a crash cut short.
type replay struct {
	origin summary.Origin
	// source is that of the row.
	source  settle.Source
	region  string
	epochs  []*replayed
	figures *body.Body
	// counted are the epochs whose entries are in figures, and count the process there.
	counted []int64
	// hourOf has the length of epochs if the row is an hour, whose quarters are told apart. Otherwise it is zero.
	hourOf clock.Epochs
}

func newReplay(origin summary.Origin, key settle.Key, region string, epochs clock.Epochs) replay {
	p := replay{origin: origin, source: key.Source, region: region}
	if key.Span == settle.Hour {
		p.hourOf = epochs
	}
	return p
}

type replayed struct {
	summary.Readings
	epoch int64
	place body.Place
	// writes counts the writes that have readings, and unawaited those of them that windows may not have waited for.
	writes, unawaited int
}

func (r *replayed) add(e entry) error {
	err := r.Add(e.Batches...)
	if err == nil && slices.ContainsFunc(e.Batches, (*summary.Batch).MayHaveReadings) {
		r.writes, r.unawaited = r.writes+1, r.unawaited+e.amends()
	}
	return err
}

func (p *replay) add(e entry) {
	for _, r := range slices.Backward(p.epochs) {
		if r.epoch == e.epoch {
			if r.add(e) == nil {
				return
			}
			e.place = body.Place{}
			break // Late writes can take a total past what one summary holds.
		}
	}
	if p.held() > replayBytes {
		p.end()
	}
	if slices.Contains(p.counted, e.epoch) {
		e.place = body.Place{}
	}
	r := &replayed{Readings: summary.Readings{Unlimited: true}, epoch: e.epoch, place: e.place}
	if p.epochs = append(p.epochs, r); r.add(e) != nil { // be262857 did not check input that has no receipt.
		_ = r.Add(&summary.Batch{Missing: summary.Keys(e.Batches), Lost: true})
	}
}

// replayBytes is the memory that a replay's earlier epochs may take before they are added up.
const replayBytes = 16 << 20

func (p *replay) held() (bytes int) {
	for _, r := range p.epochs {
		bytes += r.Held()
	}
	return bytes
}

// lose says that an epoch lacks some writes, which may have been of any metric.
func (p *replay) lose(epoch int64) {
	p.add(entry{epoch: epoch, Write: Write{Batches: []*summary.Batch{{LostAny: true}}}})
}

// end returns figures with the entries added, or nil if there is nothing.
func (p *replay) end() *body.Body {
	var parts []*body.Body
	if p.figures != nil {
		parts = append(parts, p.figures)
	}
	for i, r := range p.epochs {
		p.epochs[i] = nil                                                 // Readings take more memory than their figures.
		p.origin.Epoch, p.origin.Stopping = r.epoch, r.place.Expected > 0 // That flags its metrics.
		if leaf := r.Freeze(p.origin); r.place.Expected == 0 {
			parts = append(parts, body.Amending(body.Uncounted(leaf, p.region), r.writes, p.source))
		} else {
			leaf.Stopping, leaf.Incomplete, r.place.Region, p.counted = 0, 1, p.region, append(p.counted, r.epoch)
			parts = append(parts, body.Unawaited(body.Counted(leaf, r.place).Covering(p.origin.ID.Range()), r.unawaited))
		}
		if last := &parts[len(parts)-1]; p.hourOf.Length > 0 {
			*last = body.ByQuarter(*last, p.hourOf)
		}
	}
	p.figures = sumAll(parts)
	p.epochs = nil
	return p.figures
}

// sumAll adds up bodies by halves, so that an hour's epochs have their quantiles pruned only a few times. It returns nil for none.
func sumAll(parts []*body.Body) *body.Body {
	if len(parts) <= 1 {
		return cmp.Or(parts...)
	}
	return sum(sumAll(parts[:len(parts)/2]), sumAll(parts[len(parts)/2:]))
}
