package otlp

import (
	"maps"
	"strings"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// unitOf returns a unit without what OpenTelemetry calls annotations, as in {request}. It is empty for a plain number.
func unitOf(unit string) string {
	if unit == "1" || strings.HasPrefix(unit, "{") && strings.HasSuffix(unit, "}") {
		return ""
	}
	return unit
}

// units finds the metrics that come in two units, whose figures cannot be added.
type units map[summary.Key]unitUse

type unitUse struct {
	unit string
	// until is how long the unit is taken to be in use, and clashUntil the same for another.
	until, clashUntil time.Duration
}

// note takes a metric's unit, which is in use until a time. It returns the other unit if that is still in use too.
func (u units) note(key summary.Key, unit string, now, until time.Duration) (other string) {
	use := u[key]
	if use.unit != unit && now < use.until {
		other, use.clashUntil = use.unit, max(use.clashUntil, use.until)
		use.until = 0
	}
	put(u, key, unitUse{unit, max(use.until, until), use.clashUntil})
	return other
}

func (u units) clash(key summary.Key, now time.Duration) bool { return now < u[key].clashUntil }

func (u units) sweep(now time.Duration) {
	maps.DeleteFunc(u, func(_ summary.Key, use unitUse) bool { return now > use.until+growth.MaxAge })
}
