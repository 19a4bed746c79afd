package recall

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// A page of regions that is longer than packAbove is compressed, since each region spells the same names.
const packAbove = 1 << 10

var packers = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return w
}}

// appendPacked appends the last field of a message, compressed if asked.
func appendPacked(b, body []byte, compress bool) []byte {
	b = wire.AppendBool(b, compress)
	if !compress {
		return append(b, body...)
	}
	out, w := bytes.NewBuffer(b), packers.Get().(*flate.Writer)
	defer packers.Put(w)
	w.Reset(out)
	_, _ = w.Write(body) // a buffer does not fail
	_ = w.Close()
	return out.Bytes()
}

// readPacked returns a reader of what appendPacked was given.
func readPacked(r *wire.Reader) *wire.Reader {
	if !r.Bool() {
		return r
	}
	body, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(r.Rest())), link.MaxMessage))
	unpacked := wire.NewReader(body)
	if err != nil {
		unpacked.Fail("a page does not decompress")
	}
	return unpacked
}
