package logfeed

import "bytes"

const compressed = "the input is compressed; have it written as plain text, as without gzip in nginx's access_log"

// compression tells a gzipped input, whose chance line ends would pass for lines, from text.
type compression struct {
	// isOn is set from the start of compressed data until there is text again, as after a rotation.
	isOn bool
}

// note takes the input's next bytes.
func (c *compression) note(input []byte) {
	// gzip's header has no name if a server has written it, and no client can send that zero in a request.
	const magic, nameless = "\x1f\x8b\x08", "\x1f\x8b\x08\x00"
	// A few bytes may be anything by chance.
	const enough = 32
	switch {
	case bytes.HasPrefix(input, []byte(magic)) || bytes.Contains(input, []byte(nameless)):
		c.isOn = !isText(input)
	case c.isOn && len(input) >= enough:
		c.isOn = !isText(input)
	}
}

// resume takes the bytes before the place from which a log is read. Only its last ones tell what it is now.
func (c *compression) resume(before []byte) {
	c.note(before)
	c.note(before[max(len(before)-256, 0):])
}

// isText reports whether control characters are rare. A ninth of compressed data's bytes are such.
func isText(input []byte) bool {
	controls := 0
	for _, c := range input {
		if c < ' ' && c != '\t' && c != '\n' && c != '\r' && c != '\x1b' {
			controls++
		}
	}
	return controls <= len(input)/64
}
