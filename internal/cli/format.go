package cli

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"peerstat/internal/base/words"
)

func grouped(digits string) string { return words.Grouped(digits) }

func whole[N int | uint64](n N) string { return grouped(fmt.Sprint(n)) }

func countOf[N int | uint64](n N, noun string) string { return words.Count(n, noun) }

// figure writes a value to six digits, or all the digits before the point if there are more.
func figure(v float64) string {
	if size := math.Abs(v); size >= 1e5 && size < 1e15 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'g', 6, 64)
}

// share writes a fraction as a percentage, rounded down so that only all of it reads as 100%.
func share(fraction float64) string {
	return strconv.FormatFloat(math.Floor(fraction*1000+1e-9)/10, 'f', -1, 64) + "%"
}

// span writes a duration as exactly as a person cares to read it.
func span(seconds float64) string {
	d := time.Duration(seconds * float64(time.Second))
	if d.Abs() < time.Second {
		return d.Round(time.Millisecond).String()
	}
	if d.Abs() < 10*time.Second {
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}
