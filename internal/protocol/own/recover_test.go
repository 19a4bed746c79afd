package own_test

import (
	"errors"
	"testing"
	"time"

	"peerstat/internal/protocol/own"
)

func TestALoggedRowThatCannotBeReadIsTriedAgain(t *testing.T) {
	h := newHost(t)
	h.cut = true
	h.write(count(7), own.Feeder{})
	for range 12 {
		h.settle()
	}
	h.cut = false
	h.start(false)
	h.disk.FailReads(errors.New("too many open files"))
	if h.settle(); !h.book.Busy() || h.book.Withheld() == 0 {
		t.Error("a stop would neither wait for the row nor report it")
	}
	h.disk.FailReads(nil)
	h.now.Mono += time.Minute
	if h.settle(); h.total() != 7 || h.book.Busy() {
		t.Errorf("%d of 7 have arrived", h.total())
	}
}
