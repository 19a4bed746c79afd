package scenario

import (
	"testing"
	"time"
)

func TestWorkThatOutlastsTheSpikeEndsAtTheUsualPace(t *testing.T) {
	cpu := CPU{Cost: 5 * time.Millisecond, Spike: 1000}
	for start, want := range map[time.Duration]time.Duration{
		SpikeSpan.From:             5 * time.Second,
		SpikeSpan.To - time.Second: time.Second + 4*time.Millisecond,
		SpikeSpan.To:               5 * time.Millisecond,
	} {
		if took := cpu.Takes(start, cpu.CostAt(start)); took != want {
			t.Errorf("an event at %v takes %v, and not %v", start, took, want)
		}
	}
}
