package own_test

import (
	"math/rand/v2"
	"testing"

	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/wal"
)

// Each write adds its own power of three, so the total's digits say how often each was counted.
func TestAfterACrashOnAFullDiskLoggedWritesAreDuplicatesAndLostOnesAreNot(t *testing.T) {
	const writes = 30
	for seed := range uint64(600) {
		h, random := newHost(t), rand.New(rand.NewPCG(seed, 3))
		var tickets []wal.Ticket
		for amount, n := uint64(1), 1+random.IntN(writes); len(tickets) < n; {
			switch step := random.IntN(100); {
			case step < 35:
				tickets, amount = append(tickets, h.write(count(amount), own.Feeder{ID: "f", Sequence: uint64(len(tickets) + 1)})), 3*amount
			case step < 50:
				h.close()
			case step < 70:
				h.runJob()
			case step < 85:
				h.log.Sync()
			case step < 88:
				h.disk.Fail(errFull)
			case step < 92:
				h.refusesAppends = true
			case step < 97:
				h.disk.Fail(nil)
				h.refusesAppends = false
			default:
				h.cut = !h.cut
			}
		}
		h.disk.Fail(nil)
		h.cut, h.refusesAppends = false, false
		h.start(false)
		h.check(nil)
		h.settle()
		for i, rest := 0, h.total(); i < len(tickets); i, rest = i+1, rest/3 {
			seen, err := h.book.Seen(own.Feeder{ID: "f", Sequence: uint64(i + 1)})
			if isLogged := tickets[i].Written.Err() == nil; isLogged && !seen.Taken || seen.Taken && rest%3 != 1 {
				t.Fatalf("seed %d: write %d of %d (logged: %v) is counted %d times, and its retry gives %+v, %v", seed, i+1, len(tickets), isLogged, rest%3, seen, err)
			}
		}
	}
}
