package cli

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"peerstat/api"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/ingest/logline"
	"peerstat/internal/ingest/relabel"
)

// logReader turns a log's lines into readings, and gathers them by their labels.
type logReader struct {
	distribution, numberCounter, lineCounter string
	field                                    logline.Field
	scale                                    float64
	unitName                                 string
	unit                                     time.Duration
	labelArgs                                []string
	labels                                   map[string]string
	labelFields                              []labelField

	groups map[string]*lineGroup
	// lastLabels are the newest group's. A quiet log adds its zero there, so as to invent no series.
	lastLabels map[string]string
	// gathered counts the lines in groups, and groupBytes is the most that their JSON takes without the numbers.
	gathered, groupBytes int
	// keyFound and keyMissed are set once a line has had the number's key, and once one has not.
	keyFound, keyMissed bool

	// Reused from line to line.
	line   logline.Line
	values []string
	key    []byte
}

type labelField struct {
	name string
	logline.Field
}

// lineGroup is the lines that have one set of labels.
type lineGroup struct {
	labels  map[string]string
	lines   uint64
	numbers []float64
}

func (r *logReader) flags() *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.Var(&r.field, "field", "the number is this `FIELD` of the line (default: the whole line)")
	flags.Float64Var(&r.scale, "scale", 1, "multiply each number by this `factor`")
	flags.StringVar(&r.unitName, "unit", "", "record durations such as 1.5s in this `unit`: ns, us, ms or s")
	flags.StringVar(&r.numberCounter, "count", "", "also count the numbers in this `counter`")
	flags.StringVar(&r.lineCounter, "count-lines", "", "count the lines in this `counter`, with or without a number")
	flags.StringSliceVar(&r.labelArgs, "label-field", nil, "take a label from each line, as `NAME=FIELD`; repeatable")
	return flags
}

// configure checks the flags and the arguments.
func (r *logReader) configure(args []string, labels map[string]string) (err error) {
	r.labels, r.lastLabels, r.groups = labels, labels, map[string]*lineGroup{}
	switch {
	case len(args) == 0 && r.lineCounter != "" && r.numberCounter == "":
	case len(args) != 1 || strings.Contains(args[0], "="):
		return errors.New("give one name for the numbers, as in: peerstat record --stdin request_ms")
	default:
		r.distribution = args[0]
		if err := summary.CheckName(summary.Distribution, r.distribution); err != nil {
			return err
		}
	}
	if r.lineCounter != "" && r.lineCounter == r.numberCounter {
		return errors.New("--count and --count-lines need different names")
	}
	if r.scale == 0 || math.IsNaN(r.scale) || math.IsInf(r.scale, 0) {
		return errors.New("--scale must be finite and not zero")
	}
	if r.unitName != "" {
		if r.unit, err = time.ParseDuration("1" + r.unitName); err != nil || len(r.unitName) > 3 || r.unitName[0] < 'a' {
			return fmt.Errorf("--unit %.40q: give ns, us, ms or s", r.unitName)
		}
	}
	return r.readLabelFields()
}

func (r *logReader) readLabelFields() error {
	names := maps.Clone(r.labels)
	for _, arg := range r.labelArgs {
		name, field, found := strings.Cut(arg, "=")
		if !found {
			field = name
		}
		f := labelField{name: strings.TrimSpace(name)}
		if err := f.Set(field); err != nil {
			return fmt.Errorf("--label-field %.80q: %w", arg, err)
		}
		if _, twice := names[f.name]; twice {
			return fmt.Errorf("the label %.80q is given twice", f.name)
		}
		names[f.name], r.labelFields = strings.Repeat("x", summary.MaxLabelValue), append(r.labelFields, f)
	}
	_, err := summary.NewLabels(names) // No line's labels can then be refused.
	return err
}

// names returns the metrics that lines add to.
func (r *logReader) names() api.Names {
	given := func(names ...string) []string {
		return slices.DeleteFunc(names, func(n string) bool { return n == "" })
	}
	return api.Names{Distributions: given(r.distribution), Counters: given(r.numberCounter, r.lineCounter)}
}

// settings returns all that decides what becomes of a line.
func (r *logReader) settings() string {
	return fmt.Sprintf("%q %q %q %v %q %q", r.names(), r.labels, &r.field, r.scale, r.unitName, r.labelArgs)
}

// add gathers a line, or as much of it as can be read.
func (r *logReader) add(text []byte) error {
	r.line.Reset(string(text))
	if err := r.readLabels(); err != nil {
		return err
	}
	var v float64
	var found bool
	var fault error
	if r.distribution != "" {
		v, found, fault = r.line.Number(&r.field, r.unit)
		if errors.Is(fault, logline.ErrNoKey) {
			r.keyMissed, fault = true, nil
			if len(r.key) == len(r.labelFields) {
				return nil // It has no label either. An application's log has other messages too.
			}
		} else {
			r.keyFound = true
		}
		v *= r.scale
		if math.IsInf(v, 0) {
			found, fault = false, errors.New("its number is too large once scaled")
		}
	}
	g := r.group()
	g.lines, r.gathered = g.lines+1, r.gathered+1
	if found {
		g.numbers = append(g.numbers, v)
	}
	return fault
}

// misspelt returns an error while there have been lines, and none had the number's key.
func (r *logReader) misspelt() error {
	if r.keyMissed && !r.keyFound {
		return fmt.Errorf("no line has had the key %s", &r.field)
	}
	return nil
}

// readLabels sets values, and key to the same with a byte after each.
func (r *logReader) readLabels() error {
	r.values, r.key = r.values[:0], r.key[:0]
	for i := range r.labelFields {
		value, err := r.line.Label(&r.labelFields[i].Field)
		if err != nil {
			return err
		}
		value = relabel.Value(value)
		r.values, r.key = append(r.values, value), append(append(r.key, value...), 0xff) // which no UTF-8 has
	}
	return nil
}

func (r *logReader) group() *lineGroup {
	g, ok := r.groups[string(r.key)]
	if !ok {
		g = &lineGroup{labels: maps.Clone(r.labels)}
		for i, f := range r.labelFields {
			g.labels[f.name] = r.values[i]
		}
		r.groups[string(r.key)], r.lastLabels = g, g.labels
		const escaped, punctuation = len(`\u003c`), 100
		r.groupBytes += punctuation + escaped*(len(r.distribution)+len(r.numberCounter)+len(r.lineCounter))
		for name, value := range g.labels {
			r.groupBytes += escaped * (len(name) + len(value) + 1)
		}
	}
	return g
}

func (r *logReader) readings(g *lineGroup) api.Readings {
	w := api.Readings{Labels: g.labels, Counters: map[string]uint64{r.numberCounter: uint64(len(g.numbers)), r.lineCounter: g.lines}}
	delete(w.Counters, "")
	if len(g.numbers) > 0 {
		w.Distributions = map[string][]float64{r.distribution: g.numbers}
	}
	return w
}

// zeros adds nothing to the counters, so that a quiet node is still in their coverage.
func (r *logReader) zeros() []api.Readings {
	return []api.Readings{r.readings(&lineGroup{labels: r.lastLabels})}
}

// take returns what has been gathered, and how many numbers that is, or lines if no number is read.
func (r *logReader) take() (writes []api.Readings, n int) {
	for _, g := range r.groups {
		writes, n = append(writes, r.readings(g)), n+len(g.numbers)
	}
	if r.distribution == "" {
		n = r.gathered
	}
	clear(r.groups)
	r.gathered, r.groupBytes = 0, 0
	return writes, n
}

var errLongLine = fmt.Errorf("it is longer than %d KiB", follow.MaxLine>>10)

// lineSplitter numbers the lines of successive chunks. A line ends in LF, CRLF or CR.
type lineSplitter struct {
	number int
	// unread is how many of the chunk's bytes come after the line that was yielded last, and from is the same with that line.
	unread, from    int
	afterCR, inLong bool
}

// lines yields those of a chunk that are not blank, or once for a line that is too long an error.
func (s *lineSplitter) lines(chunk []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for len(chunk) > 0 {
			if s.afterCR && chunk[0] == '\n' {
				chunk, s.afterCR = chunk[1:], false
				continue
			}
			end := bytes.IndexAny(chunk, "\r\n")
			line, continued := chunk, s.inLong
			s.from = len(chunk)
			s.inLong, s.afterCR = end < 0, end >= 0 && chunk[end] == '\r'
			if end < 0 {
				chunk = nil
			} else {
				line, chunk = chunk[:end], chunk[end+1:]
			}
			if s.unread = len(chunk); continued {
				continue
			}
			var err error
			s.number++
			if s.inLong || len(line) > follow.MaxLine {
				err = errLongLine
			}
			line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
			if (len(line) > 0 || err != nil) && !yield(line, err) {
				return
			}
		}
		s.unread = 0
	}
}
