// Package clock is time as the protocol sees it: readings handed in by the
// caller, and the calendar of epochs. Nothing here reads a real clock.
package clock

import (
	"math"
	"time"
)

// Never is a monotonic time that does not come.
const Never = time.Duration(math.MaxInt64)

// Time is one reading of a node's two clocks.
type Time struct {
	// Mono counts from any origin and never steps. All timers use it.
	Mono time.Duration
	// Wall counts from the Unix epoch. It may be wrong and may step.
	Wall time.Duration
	// Slewed is how much both have gained on the machine's oscillator, by NTP running them fast or slow. It counts from any origin.
	Slewed time.Duration
}

// MonoAt returns the monotonic time at which the wall clock will show wall, if it does not step.
func (t Time) MonoAt(wall time.Duration) time.Duration { return t.Mono + wall - t.Wall }

// Oscillator counts from any origin, and is neither stepped nor slewed.
func (t Time) Oscillator() time.Duration { return t.Mono - t.Slewed }

// StepSince returns how far the wall clock has been set forward since an earlier reading.
func (t Time) StepSince(earlier Time) time.Duration {
	return t.Wall - earlier.Wall - (t.Mono - earlier.Mono)
}

// Epochs is the calendar for one epoch length. Its times count from the Unix epoch.
type Epochs struct{ Length time.Duration }

// At returns the epoch whose window is open at wall.
func (e Epochs) At(wall time.Duration) int64 { return int64(wall / e.Length) }

// Open returns when the epoch's window opens.
func (e Epochs) Open(epoch int64) time.Duration { return time.Duration(epoch) * e.Length }

// Close returns when the epoch's readings freeze.
func (e Epochs) Close(epoch int64) time.Duration { return e.Open(epoch + 1) }

// Deadline returns when the epoch's answer becomes final.
func (e Epochs) Deadline(epoch int64) time.Duration { return e.Close(epoch) + e.Length*3/2 }

// FirstInFlight returns the oldest epoch whose deadline has not passed at wall.
func (e Epochs) FirstInFlight(wall time.Duration) int64 { return e.At(wall-e.Deadline(0)) + 1 }
