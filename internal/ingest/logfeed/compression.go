package logfeed

import (
	"bytes"
	"unicode/utf8"

	"peerstat/internal/ingest/follow"
)

const compressed = "the input has compressed data; have it written as plain text, as without gzip in nginx's access_log"

// compression tells gzipped data, whose chance line ends would pass for lines, from text.
type compression struct {
	// hasHeader is set once the input has had gzip's. Until then any line is taken for text.
	hasHeader bool
	// wanted is how many more bytes of text will show that the compressed data has ended.
	wanted int
}

func (c *compression) isOn() bool { return c.wanted > 0 }

// note takes the input's next bytes, before holds takes their lines.
func (c *compression) note(input []byte) {
	// gzip's header has no name if a server has written it, and no client can send that zero in a request.
	const nameless = follow.GzipMagic + "\x00"
	c.hasHeader = c.hasHeader || bytes.HasPrefix(input, []byte(follow.GzipMagic)) || bytes.Contains(input, []byte(nameless))
}

// holds takes the next line, and reports whether it may be part of compressed data.
func (c *compression) holds(line []byte) bool {
	// A few bytes may be text by chance.
	const enough = 8
	if c.hasHeader && !isText(line) {
		c.wanted = enough
	} else {
		c.wanted = max(c.wanted-len(line), 0)
	}
	return c.isOn()
}

// isText reports whether control characters, and bytes that are not UTF-8, are rare. Over half of compressed data's bytes are such.
func isText(line []byte) bool {
	odd := 0
	for _, c := range string(line) {
		if c == utf8.RuneError || c < ' ' && c != '\t' && c != '\x1b' {
			odd++
		}
	}
	return odd <= len(line)/16
}
