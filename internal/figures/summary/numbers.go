package summary

import (
	"encoding/binary"
	"math"
	"sync"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/sketch"
)

// People and programs mostly report decimals, such as 41.7, which as a float64 take all 8
// bytes. So a value is written as a whole number of units of 10^-places where that is exact.
const maxPlaces = 9

// The form of readings is in the low four bits of their first number. Forms up to
// maxPlaces are one reading with that many places, whose units are in the other bits.
const (
	formFloat   = maxPlaces + 1 + iota // one reading, in 8 bytes
	formList                           // a sum and every reading; the other bits are the places
	formSketch                         // a sum and a sketch
	formBuckets                        // a histogram, after its sum if the other bits are 1
	formBits    = 4
)

// units returns v as a whole number of 10^-places, if it is one.
func units(v float64, places int) (int64, bool) {
	n := math.Round(v * math.Pow10(places))
	return int64(n), math.Abs(n) < 1<<50 && n/math.Pow10(places) == v
}

func fromUnits(n int64, places int) float64 { return float64(n) / math.Pow10(places) }

// placesOf returns the fewest places, from least on, that state v. It is past maxPlaces if none do.
func placesOf(v float64, least int) int {
	for ; least <= maxPlaces; least++ {
		if _, exact := units(v, least); exact {
			break
		}
	}
	return least
}

func appendNumber(b []byte, v float64) []byte {
	places := placesOf(v, 0)
	if places > maxPlaces {
		return binary.BigEndian.AppendUint64(append(b, formFloat), math.Float64bits(v))
	}
	n, _ := units(v, places)
	return binary.AppendUvarint(b, uint64(n<<1^n>>63)<<formBits|uint64(places))
}

// readNumber reads the rest of a number that starts with first.
func readNumber(r *wire.Reader, first uint64) float64 {
	form, rest := int(first%(1<<formBits)), first>>formBits
	if form <= maxPlaces {
		return fromUnits(int64(rest>>1)^-int64(rest&1), form)
	}
	v := math.Float64frombits(r.Uint64())
	if form != formFloat || !finite(v) {
		r.Fail("reading is not finite")
		return 0
	}
	return v + 0
}

// list is room for the readings of a sketch that knows them all, and their encoding.
type list struct {
	obs     []Observation
	encoded []byte
}

var lists = sync.Pool{New: func() any { return new(list) }}

// encode writes the readings as steps in units, if the sketch is exact and all are decimals.
func (l *list) encode(ranks sketch.Sketch) (places int, ok bool) {
	if placesOf(ranks.Min(), 0) > maxPlaces {
		return 0, false
	}
	l.obs, ok = ranks.Observations(l.obs[:0])
	if !ok {
		return 0, false
	}
	for _, o := range l.obs {
		places = placesOf(o.Value, places)
		if places > maxPlaces {
			return 0, false
		}
	}
	previous, _ := units(l.obs[0].Value, places)
	l.encoded = binary.AppendVarint(wire.AppendInt(l.encoded[:0], len(l.obs)), previous)
	for _, o := range l.obs {
		n, exact := units(o.Value, places)
		if !exact {
			return 0, false
		}
		l.encoded = binary.AppendUvarint(l.encoded, uint64(n-previous)<<1|min(o.Weight-1, 1))
		if o.Weight > 1 {
			l.encoded = binary.AppendUvarint(l.encoded, o.Weight)
		}
		previous = n
	}
	return places, true
}

// listFits reports whether all the readings can be sent in so many bytes.
func listFits(ranks sketch.Sketch, budget int) bool {
	if ranks.Len() > budget {
		return false
	}
	l := lists.Get().(*list)
	defer lists.Put(l)
	_, ok := l.encode(ranks)
	return ok && len(l.encoded) <= budget
}

// read fills obs, and returns the number of readings.
func (l *list) read(r *wire.Reader, places int) (count uint64) {
	l.obs = l.obs[:0]
	length, n := r.Int(min(r.Len(), sketch.MaxEntries)), r.Varint()
	for range length {
		step, weight := r.Uvarint(), uint64(1)
		n += int64(step >> 1)
		if step&1 != 0 {
			weight = r.Uvarint()
		}
		count += min(weight, sketch.MaxCount+1)
		if count > sketch.MaxCount {
			r.Fail("too many readings")
			l.obs = l.obs[:0]
			return 0
		}
		l.obs = append(l.obs, Observation{Value: fromUnits(n, places), Weight: weight})
	}
	return count
}

// resume goes on reading after another package's decoder.
func resume(r *wire.Reader, rest []byte, err error) {
	if err != nil {
		r.Fail(err.Error())
	} else if r.Err() == nil {
		*r = *wire.NewReader(rest)
	}
}
