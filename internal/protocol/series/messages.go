package series

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// key names a layer, or a chunk of one.
type key struct {
	epoch  int64
	lane   engine.Lane
	digest uint64
	chunk  chunk
}

func (k key) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(binary.AppendVarint(b, k.epoch), byte(k.lane), byte(k.chunk)), k.digest)
}

func readKey(r *wire.Reader) key {
	return key{epoch: r.Varint(), lane: engine.Lane(r.Byte()), chunk: chunk(r.Int(2*maxChunks - 1)), digest: r.Uint64()}
}

// mask selects metrics by the hash of their names, in 64 buckets.
type mask uint64

const everything = ^mask(0)

// bucketOf uses other bits of a name than its shard does.
func bucketOf(name string) mask { return 1 << (xxhash.Sum64String("bucket "+name) % 64) }

func (m mask) covers(other mask) bool { return other&^m == 0 }

// append inverts the mask, so that everything takes one byte.
func (m mask) append(b []byte) []byte { return binary.AppendUvarint(b, uint64(^m)) }

func (k key) readMask(r *wire.Reader) mask {
	m := ^mask(r.Uvarint())
	if k.chunk != 0 && m != everything {
		r.Fail("a chunk has no metrics to select")
	}
	return m
}

// mode says who may answer a request.
type mode uint8

const (
	// shared is for any node that holds the layer or is fetching it.
	shared mode = iota
	// held is only for a node that holds it. A retry must not wait for a node that waits for the reader.
	held
	// through is for the receiver, which fetches the layer in the same way if it must.
	through
)

// request asks for some of a layer's metrics to be sent to a reader.
type request struct {
	key
	mask   mask
	reader link.Peer
	id     uint32
	mode   mode
	hops   uint8
	// spare is set if the reader only keeps history.
	spare bool
}

// requestID names one hop of a request.
type requestID struct {
	reader link.Addr
	id     uint32
	hops   uint8
}

func (q request) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(q.reader.Append(q.mask.append(q.key.append(b))), q.id)
	return wire.AppendBool(append(b, byte(q.mode), q.hops), q.spare)
}

func readRequest(r *wire.Reader) request {
	k := readKey(r)
	return request{k, k.readMask(r), link.ReadPeer(r), r.Uint32(), mode(r.Int(int(through))), r.Byte(), r.Bool()}
}

// notice tells a reader that what it asked for is on its way, or that its request has come to nothing.
type notice struct {
	id     uint32
	coming bool
}

func (n notice) append(b []byte) []byte {
	return wire.AppendBool(binary.BigEndian.AppendUint32(b, n.id), n.coming)
}

func readNotice(r *wire.Reader) notice { return notice{r.Uint32(), r.Bool()} }

// piece is a layer, or those of its metrics that a mask selects. It is immutable.
type piece struct {
	key
	mask mask
	// encoded is a summary, and the end of message, which is the piece as it is sent.
	encoded, message []byte
}

func newPiece(k key, m mask, encoded []byte) *piece {
	b := m.append(k.append(make([]byte, 0, len(encoded)+48)))
	b = wire.AppendBytes(binary.BigEndian.AppendUint64(b, xxhash.Sum64(encoded)), encoded)
	return &piece{key: k, mask: m, encoded: b[len(b)-len(encoded):], message: b}
}

func readPiece(r *wire.Reader) *piece {
	message := bytes.Clone(r.Rest())
	in := wire.NewReader(message)
	k := readKey(in)
	p := &piece{key: k, mask: k.readMask(in), message: message}
	sum := in.Uint64()
	p.encoded = in.Bytes(link.MaxMessage)
	if in.Err() != nil || sum != xxhash.Sum64(p.encoded) || p.mask == everything && p.chunk == 0 && sum != p.digest {
		r.Fail("a layer does not match its digest")
	}
	return p
}

func handle[M any](body []byte, read func(*wire.Reader) M, take func(M)) error {
	r := wire.NewReader(body)
	if m := read(r); r.Err() == nil {
		take(m)
	}
	return r.Err()
}
