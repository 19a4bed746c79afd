package otlp

// This file reads a request's body, within the memory that the agent has for requests.

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"peerstat/internal/host/budget"
)

const (
	// maxBody holds before and after decompression.
	maxBody = 16 << 20
	// smallBody is the most that is read without a claim on the budget, so that large requests hold up no small one.
	smallBody = 16 << 10
	// queueTime is the longest wait for memory, and for the turn to be decoded.
	queueTime = 2 * time.Second
)

var errLongBody = tooLarge(fmt.Sprintf("the body is larger than %d MiB", maxBody>>20))

// upload is a request on its way in.
type upload struct {
	// ctx ends when its client has gone, or the receiver has stopped.
	ctx   context.Context
	claim *budget.Claim
}

// reserve claims memory.
func (u upload) reserve(bytes int) error {
	ctx, cancel := context.WithTimeout(u.ctx, queueTime)
	defer cancel()
	if err := u.claim.Grow(ctx, bytes); err != nil {
		return &retryLater{0, err.Error()}
	}
	return nil
}

// read returns the body as it was sent. Its length is -1 if unknown.
func (u upload) read(from io.Reader, length int64) ([]byte, error) {
	if length > maxBody {
		return nil, errLongBody
	}
	var body bytes.Buffer
	_, err := body.ReadFrom(io.LimitReader(from, smallBody+1))
	if err == nil && body.Len() > smallBody {
		size := int(length)
		if size < 0 {
			size = maxBody
		}
		if err := u.reserve(size); err != nil {
			return nil, err
		}
		err = budget.ReadRest(&body, from, length, maxBody+1)
		u.claim.Keep(body.Cap())
	}
	switch {
	case err != nil:
		return nil, cutShort(err)
	case body.Len() > maxBody:
		return nil, errLongBody
	}
	return body.Bytes(), nil
}

func cutShort(cause error) error {
	return &retryLater{0, "the body was not read to its end: " + cause.Error()}
}

// isZipped reads the name of a compression, and refuses any but gzip.
func isZipped(coding string) (bool, error) {
	switch coding = strings.ToLower(coding); coding {
	case "", "identity", "gzip":
		return coding == "gzip", nil
	}
	return false, &refusal{http.StatusUnsupportedMediaType, fmt.Sprintf("the body is compressed with %.20q; use gzip or none", coding)}
}

// gunzip returns a body's text. Its last bytes give the size, unless it has several members or is cut short.
func (u upload) gunzip(zipped []byte) ([]byte, error) {
	const sizeField = 4
	var stated int
	if len(zipped) >= sizeField {
		stated = int(min(binary.LittleEndian.Uint32(zipped[len(zipped)-sizeField:]), maxBody))
	}
	plain, err := u.gunzipUpTo(zipped, stated)
	if err == nil && len(plain) > stated && stated < maxBody {
		plain, err = u.gunzipUpTo(zipped, maxBody)
	}
	if len(plain) > maxBody {
		return nil, errLongBody
	}
	return plain, err
}

// gunzipUpTo returns the text, which is cut short if it is longer than size.
func (u upload) gunzipUpTo(zipped []byte, size int) ([]byte, error) {
	if size > smallBody {
		if err := u.reserve(size); err != nil {
			return nil, err
		}
	}
	var plain bytes.Buffer
	text, err := gzip.NewReader(bytes.NewReader(zipped))
	if err == nil {
		plain.Grow(size + 1 + bytes.MinRead)
		_, err = plain.ReadFrom(io.LimitReader(text, int64(size)+1))
	}
	if err != nil {
		return nil, fmt.Errorf("the body is not valid gzip: %w", err)
	}
	return plain.Bytes(), nil
}
