package budget

import (
	"bytes"
	"io"
)

// ReadRest adds the rest of a body to what has been read of it, up to a limit on both. Its stated length is -1 if unknown.
// Room for all of it is made only once a sixteenth has come. A sender that stalls and is cut off gives up its claim at once,
// but its buffer stays until the next collection.
func ReadRest(body *bytes.Buffer, from io.Reader, stated, limit int64) error {
	if _, err := body.ReadFrom(io.LimitReader(from, min(stated, limit)/16-int64(body.Len()))); err != nil {
		return err
	}
	body.Grow(max(int(min(stated, limit))-body.Len(), 0) + bytes.MinRead)
	_, err := body.ReadFrom(io.LimitReader(from, limit-int64(body.Len())))
	return err
}
