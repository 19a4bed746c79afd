package rollcall

import (
	"errors"
	"slices"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

func TestARollIsReadAgainstTheOfferThatItWasWrittenAgainst(t *testing.T) {
	const region = 7
	book := func(keys ...roll.Key) roll.Book { return roll.Book{{Region: region, Roll: keys}} }
	earlier, later := book(10, 20, 40, 50, 60, 70), book(10, 20, 30, 40, 50, 60, 70)
	written := append(appendBook(nil, earlier, earlier), 99)

	in := wire.NewReader(written)
	got, err := readBook(in, []roll.Book{nil, later, earlier})
	if err != nil || !slices.Equal(got.Of(region), earlier.Of(region)) || in.Byte() != 99 {
		t.Errorf("it read %v: %v", got, err)
	}
	_, err = readBook(wire.NewReader(written), []roll.Book{nil, later})
	if !errors.Is(err, roll.ErrBase) {
		t.Errorf("without that offer: %v", err)
	}
}
