package api

import "encoding/json"

// Set is the number of different members of a set, or of one of its groups. Groups, regions and epochs
// may share members, so their numbers do not add up. A group has Labels, and none of the fields that count nodes.
type Set struct {
	Labels map[string]string `json:"labels,omitzero"`
	// Distinct is an estimate, and Error its standard error as a share of the truth: at most 0.0082, and 0 if it is exact.
	Distinct uint64  `json:"distinct"`
	Error    float64 `json:"error"`
	// Low and High bracket the truth, for all but about one in a million sets.
	Low  uint64 `json:"low"`
	High uint64 `json:"high"`
	// Short says that folding may have taken members from it. Distinct and Error are then about the rest, and High allows for all.
	Short bool `json:"short,omitzero"`
	// Nodes is how many counted nodes reported the metric.
	Nodes int `json:"nodes"`
	// Incomplete is how many counted nodes know that they lost some of the metric's input.
	Incomplete int `json:"incomplete,omitzero"`
	// Coverage is the nodes that reported the metric whole, over the expected number of nodes.
	Coverage float64 `json:"coverage"`
	// Intermittent says that in some epoch of a window no node reported the metric, so it counts none.
	Intermittent bool `json:"intermittent,omitzero"`
	// Counted and Fingerprint are set when the metric covers another set of nodes than the answer.
	Counted     int    `json:"counted,omitzero"`
	Fingerprint string `json:"fingerprint,omitzero"`
	// AbsentLabels are named by match= or by=, but no series of the metric has them.
	AbsentLabels []string `json:"absent_labels,omitempty"`
	// Other holds what was folded, and the groups beyond top=.
	Other *Set `json:"other,omitzero"`
	// Groups come with by=, the highest Distinct first.
	Groups []Set `json:"groups,omitzero"`
}

// CountsNodes reports whether Nodes and Coverage say anything. For some groups they are not known.
func (s Set) CountsNodes() bool { return s.Nodes+s.Incomplete+s.Counted > 0 || s.Intermittent }

// MarshalJSON implements json.Marshaler.
func (s Set) MarshalJSON() ([]byte, error) {
	type plain Set
	return json.Marshal(struct {
		Nodes    *int     `json:"nodes,omitzero"`
		Coverage *float64 `json:"coverage,omitzero"`
		*plain
	}{ifMetric(&s.Nodes, s.CountsNodes()), ifMetric(&s.Coverage, s.CountsNodes()), (*plain)(&s)})
}
