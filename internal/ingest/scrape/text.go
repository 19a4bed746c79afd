package scrape

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	maxLine = 256 << 10
	// chunk is how much text the parser gets at a time. It needs some thirty times that in memory.
	chunk = 16 << 10
	// oldestCreated tells a _created series from a gauge such as jobs_created: it is 1973 as a time.
	oldestCreated = 1e8
)

// parsers bounds the memory and the cores that many targets take at once.
// A target holds a place only while it computes, and never while it waits.
var parsers = make(chan struct{}, 2)

// readText streams a page of the text format, or of OpenMetrics. Only the wanted metrics' sample
// lines reach the parser, a chunk at a time and without their TYPE lines, so that a histogram's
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
	var kept []byte
	var parseErr error
	for parseErr == nil && lines.Scan() {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if comment, ok := bytes.CutPrefix(line, []byte("#")); ok {
			ended = ended || string(comment) == " EOF"
			p.noteType(comment)
			continue
		}
		if _, wanted := p.uses[string(metricOf(line))]; !wanted {
			p.markup = p.markup || bytes.HasPrefix(line, []byte("<"))
			continue
		}
		if openMetrics {
			kept = appendAsText(kept, line)
		} else {
			kept = append(kept, line...)
		}
		kept = append(kept, '\n')
		if len(kept) >= chunk {
			parseErr, kept = p.parse(kept, openMetrics), kept[:0]
		}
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
	return p.parse(kept, openMetrics)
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

func (p *page) parse(text []byte, openMetrics bool) error {
	parsers <- struct{}{}
	defer func() { <-parsers }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if bad, ok := errors.AsType[expfmt.ParseError](err); ok {
		lines := bytes.Split(text, []byte("\n"))
		return fmt.Errorf("the line %.80q is not in Prometheus's text format: %.120q", lines[min(bad.Line, len(lines))-1], bad.Msg)
	} else if err != nil {
		return err
	}
	for name, family := range families {
		owner, isCreated := strings.CutSuffix(name, createdSuffix)
		for _, m := range family.GetMetric() {
			value := m.GetUntyped().GetValue()
			if isCreated && (openMetrics || value > oldestCreated) {
				p.noteCreated(owner, m.GetLabel(), seconds(value))
			}
			if err := p.add(sample{name: name, labels: m.GetLabel(), value: value, stamp: stampOf(m)}); err != nil {
				return err
			}
		}
	}
	return nil
}
