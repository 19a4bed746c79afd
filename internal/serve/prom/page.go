package prom

import (
	"bufio"
	"math"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A page streams Prometheus's text format. A family's series must be added together.
type page struct {
	out *bufio.Writer
	// failed is set once the scraper has gone.
	failed bool
	// visitor, if there is one, gets the series in place of out.
	visitor Visitor
}

func newPage(w http.ResponseWriter) *page {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	return &page{out: bufio.NewWriterSize(w, 64<<10)}
}

// A family is the series that share a name. One that gets none is left out.
type family struct {
	page             *page
	kind, name, help string
	begun            bool
	visit            func(labels string, value float64)
}

func (p *page) family(kind, name, help string) *family {
	f := &family{page: p, kind: kind, name: name, help: help}
	if p.visitor != nil {
		f.visit = p.visitor(Family{Name: name, Type: kind, Help: help})
	}
	return f
}

// unread reports whether nobody will see the family's series.
func (f *family) unread() bool { return f.page.failed || f.page.visitor != nil && f.visit == nil }

func (p *page) gauge(name, help string) *family {
	return p.family("gauge", name, help)
}

func (p *page) counter(name, help string) *family {
	return p.family("counter", name, help)
}

// byLimit returns a family whose series have the label le. It states no type, because
// Prometheus's linter allows that label on no type but its own histogram.
func (p *page) byLimit(name, help string) *family {
	return p.family("untyped", name, help)
}

func (f *family) add(value float64, all ...labels) {
	if f.unread() {
		return
	}
	if f.visit != nil {
		var joined labels
		for _, l := range all {
			joined += l
		}
		f.visit(strings.TrimPrefix(string(joined), ","), value)
		return
	}
	b := f.page.out.AvailableBuffer()
	if !f.begun {
		b, f.begun = append(b, "# HELP "+f.name+" "+f.help+"\n# TYPE "+f.name+" "+f.kind+"\n"...), true
	}
	b = append(b, f.name...)
	next := byte('{')
	for _, l := range all {
		if l != "" {
			b, next = append(append(b, next), l[1:]...), ','
		}
	}
	if next == ',' {
		b = append(b, '}')
	}
	if _, err := f.page.out.Write(append(appendNumber(append(b, ' '), value), '\n')); err != nil {
		f.page.failed = true
	}
}

func appendNumber(b []byte, v float64) []byte {
	if v >= 1 && v < 1e6 && v == math.Trunc(v) { // The text is the same, in a third of the time.
		return strconv.AppendInt(b, int64(v), 10)
	}
	return strconv.AppendFloat(b, v, 'g', -1, 64)
}

// labels are pairs as the page has them, each after a comma, so that + joins them.
type labels string

var escaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func label(name, value string) labels {
	var room [128]byte
	return labels(appendLabel(room[:0], name, value))
}

// appendLabel mends a value that is not UTF-8, for which Prometheus would refuse the whole page.
func appendLabel(b []byte, name, value string) []byte {
	for _, c := range []byte(value) {
		if c == '\\' || c == '"' || c == '\n' || c >= utf8.RuneSelf {
			value = escaper.Replace(strings.ToValidUTF8(value, "\ufffd"))
			break
		}
	}
	b = append(append(append(b, ','), name...), `="`...)
	return append(append(b, value...), '"')
}

func numberLabel(name string, v float64) labels {
	return label(name, strconv.FormatFloat(v, 'g', -1, 64))
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
