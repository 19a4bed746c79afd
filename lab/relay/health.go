package relay

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// Health says how far the relay strayed from its network model.
type Health struct {
	Delivered int64
	// Lateness is the time from when a copy was due until the kernel had taken it.
	LateP50, LateP99, LateMax time.Duration
	// Overflow counts copies that the relay had no room to hold or could not send.
	Overflow int64
	// Strays counts datagrams from sockets of no node.
	Strays int64
	// Oversized counts datagrams too large to forward.
	Oversized int64
}

func (h Health) String() string {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	return fmt.Sprintf("relay: %d datagrams delivered, late by p50 %.2f ms, p99 %.2f ms, max %.1f ms; %d overflowed, %d stray, %d oversized",
		h.Delivered, ms(h.LateP50), ms(h.LateP99), ms(h.LateMax), h.Overflow, h.Strays, h.Oversized)
}

// Health returns the relay's measurements of itself.
func (r *Relay) Health() Health {
	h := Health{Overflow: r.overflow.Load(), Strays: r.strays.Load(), Oversized: r.oversized.Load()}
	h.Delivered = r.lateness.count()
	h.LateP50 = r.lateness.atRank(h.Delivered / 2)
	h.LateP99 = r.lateness.atRank(h.Delivered * 99 / 100)
	h.LateMax = time.Duration(r.lateness.max.Load())
	return h
}

// ResetLateness forgets the lateness so far, such as that of a fleet's start.
func (r *Relay) ResetLateness() {
	for i := range r.lateness.buckets {
		r.lateness.buckets[i].Store(0)
	}
	r.lateness.max.Store(0)
}

// KernelDrops returns how many datagrams the kernel has dropped for want of
// buffer at the relay's ports, and at the sockets of the nodes now attached.
// It needs Linux's /proc.
func (r *Relay) KernelDrops() (atRelay, atNodes int64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	sockets, err := fs.NetUDP()
	if err != nil {
		return 0, 0, err
	}
	drops := make(map[uint16]int64)
	for _, s := range sockets {
		if s.Drops != nil && s.LocalAddr.Equal(r.Addr(0).Addr().AsSlice()) {
			drops[uint16(s.LocalPort)] = int64(*s.Drops)
		}
	}
	for node, p := range r.ports {
		atRelay += drops[r.Addr(node).Port()]
		if target := p.target.Load(); target != nil {
			atNodes += drops[target.Port()]
		}
	}
	return atRelay, atNodes, nil
}

const latenessStep = 50 * time.Microsecond

// histogram counts durations in even steps up to a second; the last bucket takes the rest.
type histogram struct {
	buckets [time.Second / latenessStep]atomic.Int64
	max     atomic.Int64
}

func (h *histogram) add(d time.Duration) {
	h.buckets[min(max(0, int(d/latenessStep)), len(h.buckets)-1)].Add(1)
	for seen := h.max.Load(); int64(d) > seen && !h.max.CompareAndSwap(seen, int64(d)); {
		seen = h.max.Load()
	}
}

func (h *histogram) count() (n int64) {
	for i := range h.buckets {
		n += h.buckets[i].Load()
	}
	return n
}

// atRank returns an upper bound on the duration that has rank others below it.
func (h *histogram) atRank(rank int64) time.Duration {
	most := time.Duration(h.max.Load())
	for i := range len(h.buckets) - 1 {
		rank -= h.buckets[i].Load()
		if rank < 0 {
			return min(most, time.Duration(i+1)*latenessStep)
		}
	}
	return most
}
