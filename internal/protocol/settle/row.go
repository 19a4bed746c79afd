package settle

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// MetricShards is how many parts the metrics are cut into, by name, from the region up. Each has a tree of history shards of its own.
const MetricShards = 16

// MaxBody is the longest body of a row, which must fit one message.
const MaxBody = link.MaxMessage - 64<<10

// Level says whose readings a row adds up. The numbers are stored and sent.
type Level uint8

// Each level up to Fleet adds up the one before it.
const (
	Process Level = iota // one boot of one node
	Cluster              // the nodes of a region that share clusterBits of their hash
	Block                // those that share blockBits
	Region
	Group // the regions that share groupBits of their hash
	Fleet
	// History rows are hours and days as readers see them: the best of Fleet and Live for each part.
	History
	// Live rows are final answers of one epoch. They overlap Fleet rows, and are never added to them.
	Live
	// Answer rows are final answers as nodes show them. They have a shard to themselves, and are never added up (answers.go).
	Answer
)

const clusterBits, blockBits, groupBits = 10, 5, 6

// Source is the nodes and the metrics that a row speaks for.
type Source struct {
	// ID has only the leading bits that the level's nodes share. In a Live row it tells one answer from another.
	ID ident.ID
	// Boot is zero but in a Process row, and in a Live row, where it is the lane.
	Boot  uint32
	Level Level
	// MetricShard is zero in Process and Cluster rows, which have all the metrics.
	MetricShard uint8
}

// Shard is a history shard: it holds the rows that add up to one source. It has that source's name.
type Shard Source

// Shard returns the one place in the tree where the source's rows are kept.
func (s Source) Shard() Shard {
	if s.Level == Answer {
		return AnswersShard
	}
	above := Shard{Level: min(s.Level+1, History), MetricShard: s.MetricShard}
	switch above.Level {
	case Cluster:
		above.ID = s.ID.Prefix(clusterBits).First()
	case Block:
		above.ID = s.ID.Prefix(blockBits).First()
	case Region:
		above.ID.Region = s.ID.Region
	case Group:
		above.ID.Region = s.ID.Region &^ (math.MaxUint32 >> groupBits)
	}
	return above
}

// TopShard returns the shard at the History level, which has the whole fleet's figures for a metric shard.
func TopShard(metricShard int) Shard { return Shard{Level: History, MetricShard: uint8(metricShard)} }

// GroupShard returns the shard that has a region's figures for a metric shard, with those of the other regions of its group.
func GroupShard(region uint32, metricShard int) Shard {
	return Source{Level: Region, ID: ident.ID{Region: region}, MetricShard: uint8(metricShard)}.Shard()
}

// Span is the length of time that a row covers. The numbers are stored and sent.
type Span uint8

// Each span is made of whole ones of the span before it. Only Live and Answer rows cover an Epoch.
const (
	Epoch Span = iota
	Minute
	Hour
	Day
)

// Seconds returns the span's length. An epoch counts as the second in which it opens.
func (s Span) Seconds() int64 { return [...]int64{1, 60, 3600, 86400}[s] }

// Period is a span of UTC that begins at a multiple of its length.
type Period struct {
	// Start is in seconds since 1970.
	Start int64
	Span  Span
}

// EpochOf returns the period of an epoch's Live rows.
func EpochOf(epochs clock.Epochs, epoch int64) Period {
	return Period{Start: int64(epochs.Open(epoch) / time.Second), Span: Epoch}
}

// MinuteOf returns the minute that has an epoch's readings: the one in which it opens.
func MinuteOf(epochs clock.Epochs, epoch int64) Period { return EpochOf(epochs, epoch).In(Minute) }

// In returns the period of a longer span that holds this one.
func (p Period) In(s Span) Period { return Period{Start: p.Start - p.Start%s.Seconds(), Span: s} }

// End returns the Start of the next period.
func (p Period) End() int64 { return p.Start + p.Span.Seconds() }

// Key names a row. Copies of one key are chosen between, and never added.
type Key struct {
	Source
	Period
	Booked Booking
}

// OwnKey returns the key of the row that has one process's readings of an epoch.
func OwnKey(id ident.ID, boot uint32, epochs clock.Epochs, epoch int64) Key {
	return Key{Source: Source{ID: id, Boot: boot}, Period: MinuteOf(epochs, epoch)}
}

// LiveKey returns the key of metric shard 0 of the total that a lane has made of an epoch.
func LiveKey(epochs clock.Epochs, epoch int64, lane uint8, fingerprint uint64) Key {
	return Key{Source: Source{Level: Live, ID: ident.ID{Node: fingerprint}, Boot: uint32(lane)}, Period: EpochOf(epochs, epoch)}
}

// Compare orders keys by span, then start, then source, then booking.
func (k Key) Compare(o Key) int {
	if k.Period != o.Period {
		return cmp.Or(cmp.Compare(k.Span, o.Span), cmp.Compare(k.Start, o.Start))
	}
	return cmp.Or(cmp.Compare(k.Level, o.Level), cmp.Compare(k.MetricShard, o.MetricShard), k.ID.Compare(o.ID), cmp.Compare(k.Boot, o.Boot), cmp.Compare(k.Booked, o.Booked))
}

// Append appends the level and the metric shard, as much of the id as the level has, and the boot if it has one.
func (s Source) Append(b []byte) []byte {
	b = append(b, byte(s.Level)<<4|s.MetricShard)
	b = s.ID.Append(b)[:len(b)+idBytes[s.Level]]
	if s.Level == Process || s.Level == Live {
		b = binary.BigEndian.AppendUint32(b, s.Boot)
	}
	return b
}

var idBytes = [...]int{Process: 12, Cluster: 6, Block: 5, Region: 4, Group: 1, Fleet: 0, History: 0, Live: 12, Answer: 0}

func readSource(r *wire.Reader) (s Source) {
	first := r.Byte()
	s.Level, s.MetricShard = Level(first>>4), first%MetricShards
	if s.Level > Answer || (s.Level < Block || s.Level == Answer) && s.MetricShard != 0 {
		r.Fail("unknown source")
		return Source{}
	}
	var id [12]byte
	copy(id[:], r.Take(idBytes[s.Level]))
	s.ID = ident.ReadID(wire.NewReader(id[:]))
	if s.Level == Process || s.Level == Live {
		s.Boot = r.Uint32()
	}
	return s
}

// Append appends the source, the period, and the booking if there is one.
func (k Key) Append(b []byte) []byte { return k.appendTimes(k.Source.Append(b)) }

// ReadKey reads what Append wrote.
func ReadKey(r *wire.Reader) Key { return readTimes(r, readSource(r)) }

// isBooked is added to an encoded period that a booking follows.
const isBooked = 1 << 41

func (k Key) appendTimes(b []byte) []byte {
	period := uint64(k.Start/k.Span.Seconds())<<2 | uint64(k.Span)
	if k.Booked == 0 {
		return binary.AppendUvarint(b, period)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, period|isBooked), uint64(k.Booked))
}

func readTimes(r *wire.Reader, source Source) Key {
	period := int64(r.Int(2*isBooked - 1))
	k := Key{Source: source, Period: Period{Span: Span(period & 3)}}
	if k.Start = (period &^ isBooked >> 2) * k.Span.Seconds(); period&isBooked != 0 {
		k.Booked = Booking(r.Int(math.MaxUint32))
	}
	return k
}

// OnTime is the weight from which a process's row of its own epochs starts, while those of late writes start from nothing.
// So however many late writes a sum has gained, it does not replace a sum of which it lacks such a row.
const OnTime = 1 << 24

// Row is the figures of one source in one period.
type Row struct {
	Key
	// Weight decides between copies: the heavier replaces the lighter. It is at least 1. A process gives its row
	// a greater weight whenever it adds to it, and a sum weighs as much as its parts together.
	Weight uint64
	// Body is the figures, which only Figures reads, after any list of members. It is never changed, and has at most MaxBody bytes.
	Body []byte
	// OneSided is set in a read's result that may be of one side of a cut (sides.go), and Dropped in one that lacks rows which were dropped for room (dropped.go).
	OneSided, Dropped bool
	// Cut is set in an hour that is given to Over or BestOver, if only the counters of some of its quarters are wanted.
	Cut Cut
	// deferred is set if the figures have been left in the store (deferred.go).
	deferred *deferral
}

// Figures is the arithmetic on rows' bodies. Its methods run beside the node, several at once. Each keeps only the
// named metrics, or all of them if none is named. One that is given a row which it cannot decode returns a *MalformedError.
type Figures interface {
	// Add adds up rows of one period and of different sources.
	Add(rows []Row) ([]byte, error)
	// Join adds up a source's rows of one hour: its minutes, or its bookings. It returns a body that Add takes.
	Join(rows []Row) ([]byte, error)
	// Combine adds up rows of one source and period that have no write in common.
	Combine(rows []Row) ([]byte, error)
	// Over adds up rows of the same nodes, oldest first. Those of one period have different bookings. Given one row of a process,
	// and no metric or label, it does as Join does. Labels are as in a Query.
	Over(rows []Row, metrics []string, labels ...string) ([]byte, error)
	// BestOver is Over for a top shard, whose rows of one period overlap, so that only their best counts. They are the Fleet rows of all
	// bookings, and either the History row or, for a minute, the Live rows of its epochs. Any may be absent, and an epoch may have several answers.
	// A subtotal is alone in its period.
	BestOver(periods [][]Row, metrics []string, labels ...string) ([]byte, error)
	// JoinBest is BestOver for all the figures of some minutes of one hour. Like Join, it returns a body that can be cut.
	JoinBest(periods [][]Row) ([]byte, error)
	// Brief returns a body with a brief before it, or as it is if that would save little (brief.go).
	Brief(body []byte) []byte
	// Lacking is given the rows of one period, with only the briefs of those that have one. It returns the places of those that Over or BestOver must have whole.
	Lacking(rows []Row, metrics, labels []string) []int
	// Split cuts a body by metric. A metric shard with no metric is nil, but metric shard 0 never is.
	Split(body []byte) ([MetricShards][]byte, error)
	// Amounts returns those of a body, or of its brief.
	Amounts(body []byte) Amounts
	// Owing returns a body that has no figures, and says that a key's nodes have yet to deliver its period.
	Owing(Key) []byte
	// Nothing returns a body that says nothing of a period.
	Nothing(Period) []byte
	// Reopen returns a body that no longer says of any node that it has delivered the epochs after one, or nil if it does not say so.
	Reopen(body []byte, after int64) []byte
}
