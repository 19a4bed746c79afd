package api

import (
	"encoding/json"
	"math"
)

// JSON has no NaN or infinity, so the types that may hold them write null, or nothing, in their place.
// Each method shadows those fields of a plain copy of its type.

// MarshalJSON implements json.Marshaler. An answer with figures says whom it counts, even if its worst epoch counts nobody.
func (a Answer) MarshalJSON() ([]byte, error) {
	type plain Answer
	if a.Counted > 0 || a.Feeding == nil {
		return json.Marshal(plain(a))
	}
	return json.Marshal(struct {
		Counted  int `json:"counted"`
		Expected int `json:"expected"`
		plain
	}{0, a.Expected, plain(a)})
}

// finite returns v, or nil if JSON cannot hold it.
func finite(v *float64) *float64 {
	if math.IsNaN(*v) || math.IsInf(*v, 0) {
		return nil
	}
	return v
}

// ifMetric returns v, or nil for a group, of which no node is known to have reported.
func ifMetric[T any](v *T, countsNodes bool) *T {
	if !countsNodes {
		return nil
	}
	return v
}

// MarshalJSON implements json.Marshaler.
func (q Quantile) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Q         float64  `json:"q"`
		Value     *float64 `json:"value,omitzero"`
		RankError float64  `json:"rank_error"`
		Low       *float64 `json:"low"`
		High      *float64 `json:"high"`
	}{q.Q, finite(&q.Value), q.RankError, finite(&q.Low), finite(&q.High)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (q *Quantile) UnmarshalJSON(text []byte) error {
	type plain Quantile
	*q = Quantile{Value: math.NaN(), Low: math.Inf(-1), High: math.Inf(1)}
	return json.Unmarshal(text, (*plain)(q))
}

// MarshalJSON implements json.Marshaler.
func (s Spread) MarshalJSON() ([]byte, error) {
	type plain Spread
	return json.Marshal(struct {
		Labels   map[string]string `json:"labels,omitzero"`
		Count    uint64            `json:"count"`
		Nodes    *int              `json:"nodes,omitzero"`
		Coverage *float64          `json:"coverage,omitzero"`
		Mean     *float64          `json:"mean"`
		Min      *float64          `json:"min"`
		Max      *float64          `json:"max"`
		*plain
	}{
		s.Labels, s.Count, ifMetric(&s.Nodes, s.CountsNodes()), ifMetric(&s.Coverage, s.CountsNodes()),
		finite(&s.Mean), finite(&s.Min), finite(&s.Max), (*plain)(&s),
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Spread) UnmarshalJSON(text []byte) error {
	type plain Spread
	*s = Spread{Mean: math.NaN(), Min: math.NaN(), Max: math.NaN()}
	return json.Unmarshal(text, (*plain)(s))
}

// MarshalJSON implements json.Marshaler.
func (c Counter) MarshalJSON() ([]byte, error) {
	type plain Counter
	return json.Marshal(struct {
		Count    *int     `json:"count,omitzero"`
		Coverage *float64 `json:"coverage,omitzero"`
		*plain
	}{ifMetric(&c.Count, c.CountsNodes()), ifMetric(&c.Coverage, c.CountsNodes()), (*plain)(&c)})
}
