//go:build !linux || !(amd64 || arm64) || race

package quiet

import (
	"sync/atomic"
	"time"
)

func (h *Heartbeat) run(interval time.Duration) {
	for ; atomic.LoadInt32(&h.stopped) == 0; time.Sleep(interval) {
		h.beat(int64(time.Since(h.start)))
	}
}
