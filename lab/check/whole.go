package check

import (
	"fmt"
	"slices"
	"strings"

	"peerstat/lab/scenario"
)

// Whole reports whether every connected node ends on one answer that counts them all, and so does every reader of series.
func (e *EpochReport) Whole() bool {
	if e.Connected == 0 || e.Holders < e.Connected || e.Wait.Infinite > 0 {
		return false
	}
	return !slices.ContainsFunc(e.Violations, Violation.IsLateness)
}

// IsLateness reports whether the fault is a late or short answer, as opposed to a wrong one.
func (v Violation) IsLateness() bool { return v.Rule == Convergence || v.Rule == Resilience }

// ExcuseStarvation drops the violations that are only late or short answers in epochs whose hosts were starved.
// Those epochs' own reports keep them.
func (r *Report) ExcuseStarvation(s *scenario.Scenario) {
	r.Violations = slices.DeleteFunc(r.Violations, func(v Violation) bool { return v.IsLateness() && s.Starves(v.Epoch) })
}

// Wholeness says in one line which measured epochs were whole, and how many datagrams a node sent for one.
func (r *Report) Wholeness() string {
	const mostListed = 30
	var short []string
	measured := 0
	for _, e := range r.Epochs {
		if !e.Measured {
			continue
		}
		measured++
		if !e.Whole() {
			short = append(short, fmt.Sprint(e.Epoch))
		}
	}
	line := fmt.Sprintf("whole: %d of %d epochs, in %.1f datagrams a node", measured-len(short), measured, r.Bytes.Datagrams)
	if len(short) > mostListed {
		short = append(short[:mostListed], "and more")
	}
	if len(short) > 0 {
		line += "; not whole: " + strings.Join(short, " ")
	}
	return line
}
