package limits

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"text/tabwriter"
)

// goal measures a series, and has the range that the figures should be in.
type goal struct {
	what      string
	low, high float64
	measure   func(*series) (low, high float64)
}

func sum(counts []atomic.Int64) (total float64) {
	for i := range counts {
		total += float64(counts[i].Load())
	}
	return total
}

// minutes returns the lowest and the highest sliding minute of some seconds, in multiples of the limit.
func (s *series) minutes(from, to int) (low, high float64) {
	low = math.Inf(1)
	for t := from; t+60 <= to; t++ {
		minute := sum(s.admitted[t:t+60]) / 60 / s.rate
		low, high = min(low, minute), max(high, minute)
	}
	return low, high
}

func earlyAtMost(most float64) goal {
	return goal{"highest early minute", 0, most, func(s *series) (float64, float64) {
		_, high := s.minutes(0, early)
		return high, high
	}}
}

func later(low, high float64) goal {
	return goal{"later minutes", low, high, func(s *series) (float64, float64) { return s.minutes(early, len(s.admitted)) }}
}

func deniedAtMost(percent float64, from int) goal {
	return goal{"% denied", 0, percent, func(s *series) (float64, float64) {
		denied := 100 * (1 - sum(s.admitted[from:])/sum(s.offered[from:]))
		return denied, denied
	}}
}

// quotaGoals count all admissions to the end, so a quota that reopens after a heal or a restart misses them.
var quotaGoals = []goal{{"seconds of traffic over", 0, 20, func(s *series) (float64, float64) {
	over := (sum(s.admitted) - quotaSeconds*s.rate) / (s.load(0) * s.rate)
	return over, over
}}}

// Row is one goal of one case, with the lowest and the highest figure of some trials.
type Row struct {
	Fault      Fault
	Case, What string
	Low, High  float64
	// Least and Most are the goal.
	Least, Most float64
}

// Met reports whether every figure was within the goal.
func (r Row) Met() bool { return r.Low >= r.Least && r.High <= r.Most }

func (r Row) String() string {
	verdict := "met"
	if !r.Met() {
		verdict = "MISSED"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%.3g to %.3g\t%g to %g\t%s", r.Fault, r.Case, r.What, r.Low, r.High, r.Least, r.Most, verdict)
}

// Result is the outcome of some trials.
type Result struct {
	Rows  []Row
	Notes []string
}

func (tr *traffic) result() (r Result) {
	for _, c := range tr.cases {
		for _, g := range c.goals {
			low, high := g.measure(c)
			r.Add(Result{Rows: []Row{{tr.Fault, c.name, g.what, low, high, g.low, g.high}}})
		}
	}
	return r
}

// Add widens the rows to cover another trial's.
func (r *Result) Add(other Result) {
	for _, row := range other.Rows {
		at := slices.IndexFunc(r.Rows, func(o Row) bool { return o.Fault == row.Fault && o.Case == row.Case && o.What == row.What })
		if at < 0 {
			r.Rows = append(r.Rows, row)
		} else {
			r.Rows[at].Low, r.Rows[at].High = min(r.Rows[at].Low, row.Low), max(r.Rows[at].High, row.High)
		}
	}
	r.Notes = append(r.Notes, other.Notes...)
}

// Met reports whether every row's goal was.
func (r Result) Met() bool {
	return !slices.ContainsFunc(r.Rows, func(row Row) bool { return !row.Met() })
}

// Print writes the notes and the table.
func (r Result) Print(w io.Writer) error {
	for _, note := range r.Notes {
		fmt.Fprintln(w, note)
	}
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "FAULT\tCASE\tFIGURE\tMEASURED\tGOAL")
	for _, row := range r.Rows {
		fmt.Fprintln(columns, row)
	}
	return columns.Flush()
}
