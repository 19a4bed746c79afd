package logline

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// upstreams are nginx's times for a request that went to more than one upstream server.
	upstreams = regexp.MustCompile(`^(\d+\.\d{3}|-)((, | : )(\d+\.\d{3}|-))+$`)
	timers    = regexp.MustCompile(`^[-+]?\d+(/[-+]?\d+)+$`)
)

// Number returns a field as a number. It finds none, and no fault, where the log says that there is none:
// an empty field, a dash, or HAProxy's -1. If unit is not zero, a duration such as 1.5s is given in that unit.
func (l *Line) Number(f *Field, unit time.Duration) (v float64, found bool, err error) {
	v, found, err = l.number(f, unit)
	return v, found, l.excuse(f, err)
}

func (l *Line) number(f *Field, unit time.Duration) (v float64, found bool, err error) {
	text, err := l.get(f)
	if err == nil && f.word != 0 && f.part == 0 {
		err = l.checkNeighbours(f)
	}
	if err != nil || text == "" || text == "-" || text == "-1" && f.part != 0 {
		return 0, false, err
	}
	if v, err = ParseNumber(text); err == nil {
		return v, true, nil
	}
	duration, notDuration := time.ParseDuration(text)
	switch {
	case notDuration == nil && unit != 0:
		return float64(duration) / float64(unit), true, nil
	case notDuration == nil:
		err = fmt.Errorf("%.40q has a unit; choose the one to record, as with --unit ms", text)
	case upstreams.MatchString(text):
		return addUp(text)
	case timers.MatchString(text):
		err = fmt.Errorf("%.40q is several numbers; choose one, as with --field %d/-1 for the last", text, cmp.Or(f.word, 1))
	case f.word == 0 && f.key == "" && strings.ContainsAny(text, " \t{"):
		err = fmt.Errorf("%w; give one number a line, or choose a word or a key with --field", err)
	case strings.HasPrefix(l.text, "{") && f.key == "":
		err = fmt.Errorf("%w; in JSON, give --field a key", err)
	}
	return 0, false, err
}

func addUp(times string) (sum float64, found bool, err error) {
	for text := range strings.FieldsSeq(times) {
		if v, err := ParseNumber(strings.TrimSuffix(text, ",")); err == nil {
			sum, found = sum+v, true
		}
	}
	return sum, found, nil
}

// checkNeighbours fails if a word looks like a piece of something longer.
func (l *Line) checkNeighbours(f *Field) error {
	i := position(f.word, len(l.words))
	for first := max(i-2, 0); first <= i; first++ {
		for last := max(i, first+1); last < min(first+3, len(l.words)); last++ {
			if joint := l.words[last-1]; joint == "" || joint != ":" && joint[len(joint)-1] != ',' {
				continue
			}
			if text := strings.Join(l.words[first:last+1], " "); upstreams.MatchString(strings.Trim(text[strings.IndexByte(text, '=')+1:], `"`)) {
				return fmt.Errorf(`%.40q may be the times of several upstreams; log them as urt="..." and give --field urt, which adds them up`, text)
			}
		}
	}
	for last := max(i, 1); last < min(i+2, len(l.words)); last++ {
		// Without the zero, "200 512" is a status and a size.
		if high, low := l.words[last-1], l.words[last]; len(low) >= 3 && low[0] == '0' && isDigits(low[:3]) && (len(low) == 3 || low[3] == '.') && high != "" && len(high) <= 3 && isDigits(high) {
			return fmt.Errorf("%q looks like one number with its digits in groups; write it without the space", high+" "+low)
		}
	}
	return nil
}

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// ParseNumber reads a finite number. It takes no comma, since 1,234 has two meanings.
func ParseNumber(text string) (float64, error) {
	v, err := strconv.ParseFloat(text, 64)
	switch {
	case err == nil && !math.IsNaN(v) && !math.IsInf(v, 0):
		return v, nil
	case strings.Contains(text, ",") && strings.Trim(text, "+-0123456789,.") == "":
		return 0, fmt.Errorf("%.40q has a comma; write one number, with a decimal point and no grouping", text)
	default:
		return 0, fmt.Errorf("%.40q is not a finite number", text)
	}
}
