package summary

import (
	"slices"

	"peerstat/internal/figures/match"
)

// UnitLabel holds the unit that an OTLP sender gave a series.
const UnitLabel = "otlp_unit"

// MixedUnits returns the units of the series that pass the matchers, in order, if there are several. Their figures cannot be added.
func (m *Metric) MixedUnits(matchers match.Set) (units []string) {
	if !m.hasSeveralUnits() {
		return nil
	}
	for _, g := range m.Query([]string{UnitLabel}, matchers, 0).Groups {
		if unit := g.Labels.Get(UnitLabel); unit != "" {
			units = append(units, unit)
		}
	}
	if len(units) < 2 {
		return nil
	}
	slices.Sort(units)
	return units
}

// Up to fewUnitChecks series are looked through for each reader.
const fewUnitChecks = 256

func (m *Metric) hasSeveralUnits() bool {
	if m.oneUnit != nil && m.oneUnit.Load() {
		return false
	}
	first := ""
	for i := range m.Series {
		switch unit := m.Series[i].Labels.Get(UnitLabel); {
		case first == "":
			first = unit
		case unit != "" && unit != first:
			return true
		}
	}
	if m.oneUnit != nil {
		m.oneUnit.Store(true)
	}
	return false
}
