package scrape

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/prometheus/common/expfmt"
)

const (
	maxLine = 256 << 10
	// chunk is how much of a page is read at a time.
	chunk = 64 << 10
	// oldestCreated tells a _created series from a gauge such as jobs_created: it is 1973 as a time.
	oldestCreated = 1e8
)

// parsers bounds the memory and the cores that many targets take at once.
// A target holds a place only while it computes, and never while it waits.
var parsers = make(chan struct{}, 2)

// readText streams a page of the text format, or of OpenMetrics. Only the wanted metrics' sample
// lines reach the parser, each by itself and without their TYPE lines, so that a histogram's
// _count is a series like any other and memory does not grow with the page.
// Unless the body is framed, only its last line feed shows that it is whole.
func (p *page) readText(body io.Reader, openMetrics, framed bool) error {
	unterminated, ended := false, false
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, chunk), maxLine)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, line, err := bufio.ScanLines(data, atEOF)
		if n > 0 {
			unterminated = data[n-1] != '\n'
		}
		return n, line, err
	})
	var parseErr error
	for parseErr == nil && lines.Scan() {
		if len(p.unwanted) > 0 && bytes.HasPrefix(lines.Bytes(), p.unwanted) {
			continue
		}
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if comment, ok := bytes.CutPrefix(line, []byte("#")); ok {
			ended = ended || string(comment) == " EOF"
			p.noteType(comment)
			continue
		}
		name := metricOf(line)
		if _, wanted := p.uses[string(name)]; !wanted && !isStartMetric(string(name)) {
			if p.markup = p.markup || bytes.HasPrefix(line, []byte("<")); 0 < len(name) && len(name) < len(line) && line[0] != '{' {
				p.unwanted = append(p.unwanted[:0], line[:len(name)+1]...)
			}
			continue
		}
		if openMetrics {
			p.rest = appendAsText(p.rest[:0], line)
			line = p.rest
		}
		parseErr = p.readSample(line, openMetrics)
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("a line is longer than %d KiB", maxLine>>10)
	case err != nil:
		return err
	case parseErr != nil:
		return parseErr
	case openMetrics && !ended:
		return errors.New("the page is cut off, since it is OpenMetrics and does not end with # EOF")
	case unterminated && !ended && !framed:
		return errors.New("the page may have been cut off, since it has no length and does not end with a line feed")
	}
	return nil
}

// noteType takes a wanted metric's type from a comment. Any blanks and tabs may set its words apart.
func (p *page) noteType(comment []byte) {
	if !bytes.HasPrefix(bytes.TrimSpace(comment), []byte("TYPE")) {
		return
	}
	if words := strings.Fields(string(comment)); len(words) == 3 && words[0] == "TYPE" && p.families[words[1]] {
		p.types[words[1]] = strings.ToLower(words[2])
	}
}

func (p *page) readSample(line []byte, openMetrics bool) (err error) {
	series, s := splitSample(line)
	if s.identity, _ = p.Get(series); s.identity == nil {
		if s, err = p.parse(line, series); err != nil {
			return err
		}
	}
	if owner, isCreated := strings.CutSuffix(s.name, createdSuffix); isCreated && (openMetrics || s.value > oldestCreated) {
		p.noteCreated(owner, s.birthID, seconds(s.value))
	}
	return p.add(s)
}

// splitSample returns a line's name and labels as they are spelt, and its numbers. Unless those are plain, it returns nothing, and leaves the line to the parser.
func splitSample(line []byte) (series []byte, s sample) {
	end := bytes.LastIndexByte(line, '}') + 1
	if end == 0 {
		end = len(metricOf(line))
	}
	numbers, apart := bytes.CutPrefix(line[end:], []byte(" "))
	value, stamp, dated := bytes.Cut(numbers, []byte(" "))
	var err error
	if s.value, err = strconv.ParseFloat(string(value), 64); err != nil || !apart || bytes.ContainsAny(value, "pP_") {
		return nil, s
	}
	if dated {
		millis, err := strconv.ParseInt(string(stamp), 10, 64)
		if err != nil {
			return nil, s
		}
		s.stamp = stampOf(&millis)
	}
	return line[:end], s
}

// parse reads a line whose series is not known. If that is not nil, it is from then on.
func (p *page) parse(line, series []byte) (s sample, err error) {
	parsers <- struct{}{}
	defer func() { <-parsers }()
	p.key = append(append(p.key[:0], line...), '\n')
	families, err := p.parser.TextToMetricFamilies(bytes.NewReader(p.key))
	for name, family := range families {
		if err == nil {
			m := family.GetMetric()[0]
			return sample{identity: p.identify(series, name, m.GetLabel()), value: m.GetUntyped().GetValue(), stamp: stampOf(m.TimestampMs)}, nil
		}
	}
	bad, _ := errors.AsType[expfmt.ParseError](err)
	return s, fmt.Errorf("the line %.80q is not in Prometheus's text format: %.120q", line, bad.Msg)
}
