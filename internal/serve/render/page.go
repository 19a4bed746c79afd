package render

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/api"
	"peerstat/internal/agent"
)

// Page is an answer as one query shows it at one moment, in JSON on one line. It must be released.
type Page struct {
	*text
	age string
}

func newPage(t *text, a agent.Answer) Page {
	return Page{t, strconv.FormatFloat(seconds(a.Age), 'f', -1, 64)}
}

// Refusal returns a page that gives reason in place of a's figures.
// It is never final, since the figures may be had by asking again.
func Refusal(a agent.Answer, reason string) Page {
	a.Final = false
	return newPage(encode(refused(a, reason)), a)
}

// HasFigures reports whether the page is converged or partial.
func (p Page) HasFigures() bool { return p.status != api.NotConverged }

// Final reports whether the answer will not change.
func (p Page) Final() bool { return p.final }

// Digest is equal for pages that differ at most in their age, their wait and being final.
func (p Page) Digest() uint64 { return p.digest }

// Len returns the bytes that WriteTo writes.
func (p Page) Len() int { return p.size + len(p.age) }

// WriteTo implements io.WriterTo.
func (p Page) WriteTo(w io.Writer) (written int64, err error) {
	write := func(b []byte) {
		if err == nil {
			var n int
			n, err = w.Write(b)
			written += int64(n)
		}
	}
	write(p.beforeAge)
	write([]byte(p.age))
	for _, chunk := range p.chunks {
		write(chunk)
	}
	return written, err
}

func seconds(d time.Duration) float64 {
	return float64(d.Round(time.Millisecond).Milliseconds()) / 1000
}

// maxChunk is the size of the pieces in which a large text is kept, so that growing never copies it.
const maxChunk = 64 << 10

// text is the part of a Page that does not change with time. Pages share it.
type text struct {
	lease
	status api.AnswerStatus
	final  bool
	digest uint64

	beforeAge []byte
	chunks    [][]byte
	size      int
}

// encode writes what json.Marshal would, but a group at a time.
func encode(a api.Answer) *text {
	metrics, own, regions := a.Metrics, a.Own, a.Regions
	a.Metrics, a.Own, a.Regions, a.AgeSeconds = api.Metrics{}, nil, nil, 0
	// Inside a string these quotes would be escaped.
	const field = `"age_seconds":`
	head := open(a)
	at := bytes.Index(head, []byte(field)) + len(field)
	t := &text{status: a.Status, final: a.Final, beforeAge: head[:at], size: at}
	t.add(head[at+len("0"):])
	t.addMetrics(",", metrics)
	if own != nil {
		t.add([]byte(`,"own":{`))
		t.addMetrics("", *own)
		t.add([]byte("}"))
	}
	if len(regions) > 0 {
		addArray(t, "regions", regions, func(r api.RegionAnswer) {
			t.add(open(r.Region))
			t.addMetrics(",", r.Metrics)
			t.add([]byte("}"))
		})
	}
	t.add([]byte("}"))
	a.WaitSeconds, a.Final = 0, false
	t.digest = t.digestWith(open(a), len(head)-at-len("0"))
	return t
}

// digestWith hashes the text with another head in place of its own, which ends so far into the first chunk.
func (t *text) digestWith(head []byte, end int) uint64 {
	h := xxhash.New()
	for _, piece := range slices.Concat([][]byte{head, t.chunks[0][end:]}, t.chunks[1:]) {
		_, _ = h.Write(piece) // never fails
	}
	return h.Sum64()
}

func (t *text) add(pieces ...[]byte) {
	for _, piece := range pieces {
		if n := len(t.chunks); n == 0 || cap(t.chunks[n-1])-len(t.chunks[n-1]) < len(piece) {
			t.chunks = append(t.chunks, make([]byte, 0, max(min(t.size+1024, maxChunk), len(piece))))
		}
		last := &t.chunks[len(t.chunks)-1]
		*last, t.size = append(*last, piece...), t.size+len(piece)
	}
}

// memory returns the bytes that the text holds.
func (t *text) memory() (bytes int) {
	for _, chunk := range t.chunks {
		bytes += cap(chunk)
	}
	return bytes + cap(t.beforeAge)
}

// addMetrics adds the members of m to an open object, after the separator.
func (t *text) addMetrics(separator string, m api.Metrics) {
	if m.Gauges == nil {
		return
	}
	spread := func(s api.Spread) {
		groups := s.Groups
		s.Groups = nil
		addMetric(t, s, groups)
	}
	addObject(t, separator+`"gauges":`, m.Gauges, spread)
	addObject(t, `,"counters":`, m.Counters, func(c api.Counter) {
		groups := c.Groups
		c.Groups = nil
		addMetric(t, c, groups)
	})
	if len(m.Distributions) > 0 {
		addObject(t, `,"distributions":`, m.Distributions, spread)
	}
	if len(m.Histograms) > 0 {
		addObject(t, `,"histograms":`, m.Histograms, spread)
	}
	if len(m.Sets) > 0 {
		addObject(t, `,"sets":`, m.Sets, func(s api.Set) {
			groups := s.Groups
			s.Groups = nil
			addMetric(t, s, groups)
		})
	}
	if m.Late != nil {
		t.add([]byte(`,"late":{`))
		t.addMetrics("", *m.Late)
		t.add([]byte("}"))
	}
	if m.Dropped != nil {
		t.add([]byte(`,"dropped":`), must(json.Marshal(m.Dropped)))
	}
}

func addMetric[M json.Marshaler](t *text, whole M, groups []M) {
	t.add(bytes.TrimSuffix(must(whole.MarshalJSON()), []byte("}")))
	if groups != nil {
		addArray(t, "groups", groups, func(group M) { t.add(must(group.MarshalJSON())) })
	}
	t.add([]byte("}"))
}

func addObject[V any](t *text, lead string, members map[string]V, addValue func(V)) {
	t.add([]byte(lead + "{"))
	for i, name := range slices.Sorted(maps.Keys(members)) {
		t.add([]byte(",")[:min(i, 1)], must(json.Marshal(name)), []byte(":"))
		addValue(members[name])
	}
	t.add([]byte("}"))
}

func addArray[V any](t *text, name string, values []V, addValue func(V)) {
	t.add([]byte(`,"` + name + `":[`))
	for i, v := range values {
		t.add([]byte(",")[:min(i, 1)])
		addValue(v)
	}
	t.add([]byte("]"))
}

// open returns an object's JSON without its closing brace.
func open[T any](v T) []byte { return bytes.TrimSuffix(must(json.Marshal(v)), []byte("}")) }

func must(text []byte, err error) []byte {
	if err != nil {
		panic(err) // package api has a form for every figure, so this is a fault of the program's
	}
	return text
}
