package scrape

import (
	"strings"
	"time"

	"peerstat/internal/ingest/growth"
)

// Most Prometheus client libraries export these.
const (
	startMetric = "process_start_time_seconds"
	cpuMetric   = "process_cpu_seconds_total"
)

// tick is the unit in which Linux dates a process's start, after a boot time in whole seconds.
const tick = 10 * time.Millisecond

// process is what a page says of the process that wrote it. Zero is unknown.
type process struct {
	started time.Duration
	cpu     float64
	// starts and cpus count the samples. A page with several is about other processes.
	starts, cpus int
	// unprefixed is set once startMetric has come under its plain name.
	unprefixed bool
}

// isStartMetric also accepts the name with a prefix, as in haproxy_process_start_time_seconds.
func isStartMetric(name string) bool { return strings.HasSuffix(name, startMetric) }

func (p *process) note(s sample) {
	if s.name == startMetric && !p.unprefixed { // Beside the plain name, one with a prefix dates some other process.
		p.started, p.starts, p.unprefixed = 0, 0, true
	}
	switch {
	case s.name == startMetric, isStartMetric(s.name) && !p.unprefixed:
		p.started, p.starts = max(p.started, seconds(s.value)), p.starts+1
	case s.name == cpuMetric:
		p.cpu, p.cpus = s.value, p.cpus+1
	}
}

// runsBeside reports whether p is surely neither the process that answered at some time nor its successor.
// Workers that were forked together give themselves away by this, however alike their totals are.
func (p process) runsBeside(last process, at time.Duration) bool {
	later := p.started - last.started
	if p.starts != 1 || last.starts != 1 || later > growth.Wobble || at-last.started <= growth.Wobble {
		return false
	}
	// The boot time may move, but not the ticks since.
	otherTick := multipleOf(p.started, tick) && multipleOf(last.started, tick) && !multipleOf(later, time.Second)
	return otherTick || p.cpus == 1 && last.cpus == 1 && p.cpu < last.cpu
}

// multipleOf allows for a float64's precision.
func multipleOf(d, unit time.Duration) bool { return (d - d.Round(unit)).Abs() < 10*time.Microsecond }
