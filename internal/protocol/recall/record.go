package recall

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

const (
	// A record has at most maxPieces of maxRecordBytes in all.
	maxPieces      = 4 * ident.MaxRegions
	maxRecordBytes = 32 << 20
	// recordOverhead and pieceOverhead are charged for what surrounds the bytes.
	recordOverhead = 384
	pieceOverhead  = 24
	// maxNames is the most metrics that a query picks from a record. Beyond that it takes all.
	maxNames = 32
	// Among the names of a read, one that begins with labelMark is a label's. No metric's has a space.
	labelMark = " ="
	// A record of up to coarsenAbove keeps all its labels.
	coarsenAbove = 16 << 10
)

// Form says what the pieces of a record are. Each is an encoded summary. Numbers are part of the wire format.
type Form uint8

const (
	// Regions are the shares of a lane's total, in order of region. A region may have several. An abridged total's listings come first.
	Regions Form = iota
	// Layers are a shard's first total, followed by its revisions.
	Layers
	// Zone is the shares that an engine.ZoneRef among a headline's Regions stands for. Its version is that one's fingerprint.
	Zone
)

// Query names a record.
type Query struct {
	// Total is the headline of the record's epoch. It tells where the replicas are.
	Total *total.Total
	Lane  engine.Lane
	Form  Form
	// Version is the fingerprint of the lane's total.
	Version uint64
	// Names, which are sorted, allow the other metrics to be left out. None means all.
	Names []string
	// Labels, if there are any, allow the series of a large record that differ only in others to be added up.
	Labels []string
	// Slow, if not nil, is called if the nearest replica does not have the record ready, for a caller who has another way.
	Slow func()
	// carrier is the node that had a zone's record first, if that is known.
	carrier link.Peer
}

// key is a Query as peers name it.
type key struct {
	epoch   int64
	lane    engine.Lane
	form    Form
	version uint64
	// selection is zero for the whole record, and otherwise a hash of the names.
	selection uint64
}

func (q Query) key() key { return key{q.Total.Epoch, q.Lane, q.Form, q.Version, 0}.selecting(q.Names) }

func (y key) selecting(names []string) key {
	y.selection = 0
	if len(names) > 0 {
		y.selection = xxhash.Sum64(appendNames(nil, names))
	}
	return y
}

func (y key) compare(z key) int {
	return cmp.Or(cmp.Compare(y.epoch, z.epoch), cmp.Compare(y.lane, z.lane), cmp.Compare(y.form, z.form),
		cmp.Compare(y.version, z.version), cmp.Compare(y.selection, z.selection))
}

// append leaves out the selection, which travels as its names.
func (y key) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(binary.AppendVarint(b, y.epoch), byte(y.lane), byte(y.form)), y.version)
}

func readKey(r *wire.Reader) key {
	return key{epoch: r.Varint(), lane: engine.Lane(r.Byte()), form: Form(r.Int(int(Zone))), version: r.Uint64()}
}

func appendNames(b []byte, names []string) []byte {
	b = wire.AppendInt(b, len(names))
	for _, name := range names {
		b = wire.AppendBytes(b, name)
	}
	return b
}

func readNames(r *wire.Reader) []string {
	names := make([]string, r.Int(maxNames))
	for i := range names {
		names[i] = string(r.Bytes(r.Len()))
	}
	return names
}

func (y key) finalTier() tier {
	switch {
	case y.form == Layers:
		return shardFigures
	case y.lane != engine.Headline:
		return shardRegions
	}
	return headlineRegions
}

// copies is how many nodes hold the record. A shard's regions are large, so fewer do.
func (y key) copies() int {
	if y.finalTier() == shardRegions {
		return 2
	}
	return 3
}

// matches reports whether pieces cover exactly the nodes of the key's version.
func (y key) matches(pieces [][]byte) bool {
	var fingerprint uint64
	for _, piece := range pieces {
		if y.form == Regions && total.IsListing(piece) {
			continue
		}
		if ref, found := engine.ZoneRefIn(piece); found && y.form == Regions && y.lane == engine.Headline {
			fingerprint += ref.Fingerprint
			continue
		}
		head, err := summary.DecodeHead(piece)
		if err != nil || head.Epoch != y.epoch || head.Epochs > 0 || (head.Prefix == ident.Fleet) != (y.form == Layers) {
			return false
		}
		fingerprint += head.Fingerprint
	}
	return fingerprint == y.version
}

// headOf returns a piece's head. That of a reference has only its count.
func headOf(piece []byte) (summary.Head, error) {
	if ref, found := engine.ZoneRefIn(piece); found {
		return summary.Head{Counted: ref.Counted}, nil
	}
	return summary.DecodeHead(piece)
}

// record is the pieces that a key names.
type record struct {
	key
	pieces [][]byte
	tier   tier
	// sites are where its replicas belong, once that is known.
	sites []site
	// sources are the peers that gave a root each piece, and that have it until the deadline.
	sources []link.Peer
	// rooted is set if this node has it as the lane's root, deputy or courier.
	rooted bool
	// relieved is set once a headline's root or deputy has seen a replica have it. The rest is up to the courier.
	relieved bool
	// inherited is set if a node that was stopping has left it here.
	inherited bool
	// partners are the replicas that this node has offered the record to or taken an offer from.
	partners []ident.ID
	// While it lacks partners it is placed again at placeAt, which is placePause after the last try.
	placeAt, placePause time.Duration
	// readers have lately copied the record, and are forgotten at readersUntil.
	readers      []link.Peer
	readersUntil time.Duration
	// readAt is when a cached record was last used, and zero for any other.
	readAt time.Duration
}

func (r *record) lacksPartners() bool { return len(r.partners) < r.copies()-1 }

// counted returns how many nodes a record of one epoch counts.
func (r *record) counted() (nodes int) {
	for _, piece := range r.pieces {
		if head, err := headOf(piece); err == nil {
			nodes += head.Counted
		}
	}
	return nodes
}

func (r *record) size() int {
	size := recordOverhead
	for _, p := range r.pieces {
		size += pieceOverhead + len(p)
	}
	return size
}

// selection returns the names that a read of the record carries.
func (q Query) selection() []string {
	names := slices.Clip(q.Names)
	if len(names) > maxNames {
		names = nil
	}
	if len(names)+len(q.Labels) <= maxNames {
		for _, label := range q.Labels {
			names = append(names, labelMark+label)
		}
	}
	return names
}

// cut returns pieces with only the named metrics and labels, or nil if one does not decode.
func cut(pieces [][]byte, names []string) [][]byte {
	var metrics, labels []string
	for _, name := range names {
		if label, is := strings.CutPrefix(name, labelMark); !is {
			metrics = append(metrics, name)
		} else if (&record{pieces: pieces}).size() > coarsenAbove {
			labels = append(labels, label)
		}
	}
	smaller := make([][]byte, len(pieces))
	for i, piece := range pieces {
		if smaller[i] = piece; total.IsListing(piece) || isZoneRef(piece) {
			continue
		}
		s, err := summary.Decode(piece)
		if err != nil {
			return nil
		}
		if s = s.Select(summary.Named(metrics)); labels != nil {
			s = s.CoarsenEpoch(labels)
		}
		smaller[i] = s.Append(nil)
	}
	return smaller
}
