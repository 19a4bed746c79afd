package logline

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// MaxLine is the most that a line's parts may add up to. nginx takes 32 KiB of headers, and logs four bytes for each that it escapes.
	MaxLine = 256 << 10
	// dockerPart is the size of the parts into which Docker cuts a line. A shorter one with no line end is a container's last output.
	dockerPart = 16 << 10
)

var (
	// ErrLongLine is the fault of a line of over MaxLine.
	ErrLongLine = fmt.Errorf("it is longer than %d KiB", MaxLine>>10)
	errLostPart = fmt.Errorf("its first parts are no longer in the log, or it is longer than %d KiB", MaxLine>>10)

	streams = [...]string{"stdout", "stderr"}
)

// Decoder turns a log's records into the lines that a program wrote. It joins the parts into which a container
// runtime has cut them, expands syslog's repeats, and removes colours. The zero value is ready, and one in use must not be copied.
//
// A line comes out with its last part. So a reader that stops between two parts need only show the records before
// that place to a new Decoder, and then call Expect.
type Decoder struct {
	// begun has the first parts of each stream's unfinished line.
	begun [len(streams)]struct {
		text []byte
		// fault is set once the line cannot be made whole.
		fault error
	}
	// last and lastMessage are the latest line that may have a header, which syslog may say was repeated.
	last, lastMessage string
	unquoted          []byte
	// block holds the text of many lines, which saves an allocation for each.
	block strings.Builder
}

// Unfinished is how many bytes of each stream's unfinished line have been read.
type Unfinished [len(streams)]int

// Unfinished returns the zero value unless the last record left some line unfinished.
func (d *Decoder) Unfinished() (u Unfinished) {
	for i, b := range d.begun {
		if u[i] = len(b.text); b.fault != nil {
			u[i] = MaxLine + 1
		}
	}
	return u
}

// Expect takes what an earlier Decoder had at this place. A line of which this one has not seen as much will be a fault.
func (d *Decoder) Expect(u Unfinished) {
	for i, have := range d.Unfinished() {
		if b := &d.begun[i]; u[i] == 0 {
			b.text, b.fault = nil, nil
		} else if have != u[i] {
			b.text, b.fault = nil, errLostPart
		}
	}
}

// Decode takes the next record, and returns how many times it stands for the line that it has put in l.
// That is zero for a blank line, and for any part but the last.
func (d *Decoder) Decode(record []byte, l *Line) (times uint64, err error) {
	p, isWrapped := d.unwrap(record)
	if isWrapped {
		if p.text, err = d.join(p); err != nil || !p.isLast {
			return 0, err
		}
	}
	if bytes.IndexByte(p.text, colour[0]) >= 0 {
		p.text = withoutColours(p.text, colour)
	}
	body := bytes.TrimSpace(p.text)
	if len(body) == 0 {
		return 0, nil
	}
	text := d.keep(p.header, body)
	times, message := 1, text[len(text)-len(body):]
	if header := syslogHeader(message); header > 0 {
		if times, text, message, err = d.fromSyslog(text, message[header:]); times == 0 {
			return 0, err
		}
	} else if message[0] == '<' { // HAProxy's short format and systemd's have only a priority, with no blank after it.
		message = withoutPriority(message)
		text = text[:len(text)-len(body)] + message
	}
	if len(message) < len(text) || mayBeSyslog(text) {
		d.last, d.lastMessage = text, message
	}
	if l.reset(text, message); isWrapped {
		l.stream = streams[p.stream]
		if p.header == nil {
			l.wrapper = string(record)
		}
	}
	return times, nil
}

// keep returns a line as a string.
func (d *Decoder) keep(header, body []byte) string {
	const blockSize = 16 << 10
	if size := len(header) + 1 + len(body); d.block.Cap()-d.block.Len() < size {
		d.block.Reset()
		d.block.Grow(max(size, blockSize))
	}
	start := d.block.Len()
	if header != nil {
		d.block.Write(header)
		d.block.WriteByte(' ')
	}
	d.block.Write(body)
	return d.block.String()[start:]
}

// fromSyslog takes a line that has syslog's header, and returns the line that it stands for.
func (d *Decoder) fromSyslog(text, message string) (times uint64, _, _ string, err error) {
	header := text[:len(text)-len(message)]
	times, original, err := repeats(message)
	switch {
	case err != nil:
		return 0, "", "", err
	case times == 0:
		times, original = 1, message
	case original == "" && d.last == "":
		return 0, "", "", errNoOriginal
	case original == "":
		return times, d.last, d.lastMessage, nil
	}
	if strings.Contains(original, escapedColour) {
		original = string(withoutColours([]byte(original), escapedColour))
	}
	if original = strings.TrimSpace(original); original != message {
		text = header + original
	}
	return times, text, original, nil
}

// part is what a record has of a line.
type part struct {
	// header is that of the CRI's format. It stays in the line, where its three words have numbers.
	header, text []byte
	stream       int
	isLast       bool
}

// unwrap reads a record in either format of a container runtime. Any other is all text.
//
//	2027-01-10T04:19:19.000000001Z stdout F TEXT                  the CRI's, with P for F in any part but the last
//	{"log":"TEXT\n","stream":"stdout","time":"2027-01-10T..."}    Docker's, with no \n in any part but the last
func (d *Decoder) unwrap(record []byte) (p part, isWrapped bool) {
	const beforeLog, afterLog = `{"log":`, `,"stream":"`
	switch {
	case len(record) > len("2027-01-10T") && record[4] == '-' && record[10] == 'T':
		_, rest, _ := bytes.Cut(record, []byte{' '})
		stream, rest, _ := bytes.Cut(rest, []byte{' '})
		tags, text, _ := bytes.Cut(rest, []byte{' '})
		tag, _, _ := bytes.Cut(tags, []byte{':'})
		p = part{record[:len(record)-len(rest)+len(tags)], text, streamOf(stream), string(tag) == "F"}
		isWrapped = p.stream >= 0 && (p.isLast || string(tag) == "P")
	case bytes.HasPrefix(record, []byte(beforeLog)):
		quoted, rest, _ := bytes.Cut(record[len(beforeLog):], []byte(afterLog))
		stream, _, _ := bytes.Cut(rest, []byte{'"'})
		var err error
		d.unquoted, err = jsontext.AppendUnquote(d.unquoted[:0], quoted)
		p = part{nil, d.unquoted, streamOf(stream), len(d.unquoted) < dockerPart || bytes.HasSuffix(d.unquoted, []byte{'\n'})}
		isWrapped = err == nil && p.stream >= 0
	}
	if !isWrapped {
		return part{text: record}, false
	}
	return p, true
}

func streamOf(name []byte) int {
	for i, stream := range streams {
		if string(name) == stream {
			return i
		}
	}
	return -1
}

// join adds a part to its line, and returns that if the part is its last.
func (d *Decoder) join(p part) (text []byte, fault error) {
	b := &d.begun[p.stream]
	switch {
	case b.fault != nil:
	case len(b.text)+len(p.text) > MaxLine:
		b.text, b.fault = nil, ErrLongLine
	case len(b.text) == 0 && p.isLast:
		return p.text, nil
	default:
		b.text = append(b.text, p.text...)
	}
	if p.isLast {
		text, fault = b.text, b.fault
		b.text, b.fault = b.text[:0], nil
	}
	return text, fault
}

// colour begins a terminal's control sequence, and escapedColour is how rsyslog writes that.
const colour, escapedColour = "\x1b[", "#033["

// withoutColours removes a terminal's control sequences, which begin with some text and end in a letter.
func withoutColours(text []byte, start string) []byte {
	plain, rest, found := bytes.Cut(text, []byte(start))
	plain = append(make([]byte, 0, len(text)), plain...)
	for found {
		var piece []byte
		if rest = bytes.TrimLeft(rest, "0123456789;:?"); len(rest) > 0 && fits(string(rest[:1]), "a") { // A quote or a blank is the line's own.
			rest = rest[1:]
		}
		piece, rest, found = bytes.Cut(rest, []byte(start))
		plain = append(plain, piece...)
	}
	return plain
}
