package follow

import (
	"bytes"
	"regexp"
	"strings"
	"time"
)

const (
	// block is what C's standard output writes at a time to a file or a pipe.
	block = 4 << 10
	// dateUnit is the precision of a line's date.
	dateUnit = time.Second
	// datedLines is how many of a chunk's lines are searched for dates.
	datedLines = 64

	heldBlocks = "they come in whole blocks, as from grep or awk in a pipe; have each line flushed, as with stdbuf -oL"
	heldDates  = "they are dated well before they appear; turn the writer's buffer off, such as nginx's buffer="
)

// writer watches for signs that the lines' writer keeps them in a buffer.
type writer struct {
	// heard is when the last burst was written, and burst is its size. A burst ends when the input runs dry.
	heard time.Time
	burst int64
	dry   bool
	// late is when lines last came that were dated in the silence before them. It is zero once others come in time.
	late time.Time
}

// holds takes a chunk and the number of bytes that came with it, and returns the sign that there is.
func (w *writer) holds(arrived int64, text []byte, since time.Time) (sign string) {
	silent := since.Sub(w.heard)
	if arrived > 0 {
		if w.dry {
			w.burst = 0
		}
		if !w.late.IsZero() || silent > dateUnit+heldUp {
			w.judgeDates(text, since)
		}
		w.heard, w.burst = since, w.burst+arrived
	}
	w.dry = arrived == 0 && len(text) == 0
	switch {
	case !w.late.IsZero():
		return heldDates
	case w.dry && silent > heldUp && w.burst > 0 && w.burst%block == 0:
		return heldBlocks
	}
	return ""
}

// judgeDates takes two late lines for a sign. One may be a slow request, which some servers date by its start.
func (w *writer) judgeDates(text []byte, since time.Time) {
	late, seen := 0, 0
	for line := range bytes.Lines(text) {
		if at, isEnd := dateOf(line); isEnd && at.After(w.heard.Add(-dateUnit)) && since.Sub(at) > dateUnit+heldUp {
			late++
		}
		seen++
		if seen == datedLines {
			break
		}
	}
	switch {
	case late > 1:
		w.late = since
	case late == 0 && since.Sub(w.late) > heldUp:
		w.late = time.Time{}
	}
}

// date matches the common log format's, and ISO 8601's.
var date = regexp.MustCompile(`(\d\d/[A-Z][a-z][a-z]/\d{4}:|\d{4}-\d\d-\d\d[T ])\d\d:\d\d:\d\d([.,]\d+)?(Z|( ?(UTC|GMT))? ?[-+]\d\d:?\d\d|( ?(UTC|GMT))?[-+]\d\d\b| ?(UTC|GMT)([-+]\d(:\d\d)?)?\b)?`)

// zoneSpellings gives each zone a form that time.Parse knows.
var zoneSpellings = strings.NewReplacer("UTC+", "+", "UTC-", "-", "GMT+", "+", "GMT-", "-", "UTC", "Z", "GMT", "Z")

// shortZone matches an offset whose hours have one digit.
var shortZone = regexp.MustCompile(`([-+])(\d(:\d\d)?)$`)

// haproxyTimers matches what follows the date in HAProxy's lines. The last timer is how long after that date the line was written, in milliseconds.
var haproxyTimers = regexp.MustCompile(`^\] \S+ \S+ (?:-?\d+/){2,4}\+?(\d{1,10}) `)

// DateOf returns when a line was written by its first date, or zero. One that names no zone is in local time.
func DateOf(line []byte) time.Time {
	at, _ := dateOf(line)
	return at
}

// dateOf also reports false for a date that is known to be of the start of something that took an unknown time.
func dateOf(line []byte) (at time.Time, isEnd bool) {
	span := date.FindIndex(line)
	if span == nil {
		return time.Time{}, false
	}
	text := string(line[span[0]:span[1]])
	if at = parseDate(text); at.IsZero() || text[2] != '/' || !strings.Contains(text, ".") { // Only HAProxy writes a date so.
		return at, true
	}
	timers := haproxyTimers.FindSubmatch(line[span[1]:])
	if timers == nil {
		return at, false
	}
	took, _ := time.ParseDuration(string(timers[1]) + "ms") // It has only digits.
	return at.Add(took), true
}

func parseDate(text string) time.Time {
	text = zoneSpellings.Replace(strings.ReplaceAll(text, " ", ""))
	text = shortZone.ReplaceAllString(text, "${1}0$2")
	for _, day := range []string{"02/Jan/2006:", "2006-01-02T", "2006-01-02"} {
		for _, zone := range []string{"", "Z07:00", "Z0700", "Z07"} {
			if at, err := time.ParseInLocation(day+time.TimeOnly+zone, text, time.Local); err == nil {
				return at
			}
		}
	}
	return time.Time{}
}
