package otlp

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool/known"
)

func TestAFirstLargeRiseFromZeroCounts(t *testing.T) {
	known.Bug(t, "A running total's first large rise from zero is lost", "counts 0 of 5000000", func(t *testing.T) {
		r := newRig()
		log := &books{Sink: r.sink}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		const rise = 5_000_000
		for i, total := range []int{0, 0, 0, rise, rise, rise} {
			r.close()
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(10, 18+10*i, fmt.Sprint(`"asInt": `, total))))))
		}
		if r.close(); log.n != rise {
			t.Errorf("it counts %d of %d", log.n, rise)
		}
	})
}
