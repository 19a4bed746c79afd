package query

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"peerstat/internal/base/calendar"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/summary"
)

const (
	maxNumbers    = 1024 // of quantiles, and of limits
	maxBy         = 32
	maxMatchBytes = 1 << 20
	// maxWait outlasts the longest epoch and its deadline.
	maxWait = 3 * time.Hour
)

// SafeCoverage is the least coverage of a safe read that names none.
const SafeCoverage = 0.9

// Parse reads a URL's query string. Every route takes q, metric, by, match, sort, tail, top, window, settled and le, and
// this one also those in extra. Any other is refused: a misspelt min_coverage that was ignored would
// pass answers that it was meant to stop. Without a q, Quantiles is nil.
func Parse(raw string, extra ...string) (Query, error) {
	var q Query
	values, err := url.ParseQuery(raw)
	if err != nil {
		return q, fmt.Errorf("bad query: %w", err)
	}
	delete(values, "_") // what libraries add to defeat caches
	known := append([]string{"q", "metric", "by", "match", "sort", "tail", "top", "window", "settled", "le"}, extra...)
	for name := range values {
		if !slices.Contains(known, name) {
			return q, fmt.Errorf("unknown parameter %.64q: this route takes %s", name, strings.Join(known, ", "))
		}
	}
	for _, name := range known {
		texts := values[name]
		switch {
		case len(texts) == 0:
		case name == "q" || name == "le":
			texts = strings.Split(strings.Join(texts, ","), ",")
		case len(texts) > 1 && name != "metric" && name != "by" && name != "match":
			return q, fmt.Errorf("%s is given %d times: give it once", name, len(texts))
		}
		for _, text := range texts {
			if err := q.set(name, strings.TrimSpace(text)); err != nil {
				return q, fmt.Errorf("%s=%.64q: %w", name, text, err)
			}
		}
	}
	if q.Safe && !values.Has("min_coverage") {
		q.MinCoverage = SafeCoverage
	}
	isRegion := func(m match.Matcher) bool { return m.Label == summary.RegionLabel }
	q.Regions = slices.DeleteFunc(slices.Clone(q.Match), func(m match.Matcher) bool { return !isRegion(m) })
	q.Match = slices.DeleteFunc(q.Match, isRegion)
	q.ByNode = slices.Equal(q.By, []string{summary.NodeLabel}) && len(q.Match) == 0 && !q.HeldOnly
	return q, q.check()
}

func (q *Query) check() error {
	if err := q.checkCalendar(); err != nil {
		return err
	}
	switch {
	case q.Epoch != nil && q.After != nil:
		return errors.New("epoch and after exclude each other: give one")
	case q.End != nil && q.Step == 0 && (q.Window == 0 && q.Start == nil || q.Epoch != nil || q.After != nil):
		return errors.New("end says where a window ends: give it with window or start, and without epoch or after")
	case q.Live && (q.Step > 0 || q.Window > time.Hour):
		return errors.New("settled=false takes a window of up to 1h, and no step, since live answers are kept for an hour")
	case q.HeldOnly && q.Step > 0:
		return errors.New("held_only fetches nothing, so it takes no step")
	case len(q.Quantiles) > maxNumbers:
		return fmt.Errorf("too many quantiles: the limit is %d", maxNumbers)
	case len(q.Limits) > maxNumbers:
		return fmt.Errorf("too many values of le: the limit is %d", maxNumbers)
	case q.Top > 0 && len(q.By) == 0:
		return errors.New("top keeps the first groups: name their labels too, as in by=route")
	case q.Sorted() && len(q.By) == 0 && !q.ByRegion:
		return errors.New("sort orders groups: name their labels too, as in by=route")
	case q.Tail != nil && len(q.By) == 0 && !q.ByRegion:
		return errors.New("tail says what groups have shares of: name their labels too, as in by=route")
	case q.HeldOnly && (q.ByRegion || q.Window > 0):
		return errors.New("held_only fetches nothing, so it takes no window and no by=region")
	case q.Own && q.Window > 0:
		return errors.New("own and window exclude each other: a node keeps its own readings only for the newest epochs")
	}
	return nil
}

func (q *Query) set(name, text string) (err error) {
	switch name {
	case "q":
		var v float64
		v, err = fraction(text, "0.99 for p99")
		q.Quantiles = append(q.Quantiles, v)
	case "le":
		v, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
			return errors.New("want a finite number in the metric's own unit, such as 250")
		}
		q.Limits = append(q.Limits, v)
	case "min_coverage":
		q.MinCoverage, err = fraction(text, "0.9 for 90%")
	case "coverage_of":
		q.OfCounted = text == "counted"
		if !q.OfCounted && text != "expected" {
			return errors.New("want expected or counted")
		}
	case "metric":
		if text == "" {
			return errors.New("want a metric's name")
		}
		q.Metrics = append(q.Metrics, text)
	case "by":
		err = q.addBy(text)
	case "match":
		err = q.addMatch(text)
	case "settled":
		var settled bool
		settled, err = boolean(text)
		q.Live = !settled
	case "limit":
		q.Limit, err = positive(text)
	case "sort":
		if q.SortByTail = text == "tail"; !q.SortByTail {
			q.Sort, err = quantile(text, ", or tail")
		}
	case "tail":
		q.Tail, err = quantile(text, "")
	case "top":
		q.Top, err = positive(text)
	case "region_counts":
		q.RegionCounts, err = boolean(text)
	case "held_only":
		q.HeldOnly, err = boolean(text)
	case "safe":
		q.Safe, err = boolean(text)
	case "own":
		q.Own, err = boolean(text)
	default:
		err = q.setTime(name, text)
	}
	return err
}

// setTime takes the parameters that say which epochs are read, and how long to wait for them.
func (q *Query) setTime(name, text string) (err error) {
	switch name {
	case "epoch":
		q.Epoch, err = epochNumber(text)
	case "after":
		q.After, err = epochNumber(text)
	case "wait":
		d, err := time.ParseDuration(text)
		if err != nil || d < 0 || d > maxWait {
			return errors.New("want a duration with its unit, such as 15s, up to 3h")
		}
		q.Wait = &d
	case "window":
		if q.Window, err = ParseDuration(text); err != nil || q.Window <= 0 || q.Window > MaxWindow {
			return errors.New("want a duration with its unit, such as 5m or 7d, up to 35d")
		}
	case "end":
		q.End, err = parseBound(text)
	case "start":
		q.Start, err = parseBound(text)
	case "month":
		q.Month, err = parseMonth(text)
	case "tz":
		if q.Zone, err = calendar.Zone(strings.Replace(text, " ", "+", 1)); err != nil || text == "" { // as in Etc/GMT+5
			return errors.New("want a time zone's name, such as UTC or Asia/Kolkata")
		}
	case "step":
		if q.Step, err = ParseDuration(text); err != nil || q.Step <= 0 || q.Step > MaxWindow || q.Step%time.Minute != 0 {
			return errors.New("want whole minutes, such as 1m, 1h or 1d")
		}
	}
	return err
}

// addBy reads a list of labels' names. One that holds a comma is put in double quotes.
func (q *Query) addBy(text string) error {
	for {
		name, rest, _ := strings.Cut(text, ",")
		if quoted, err := strconv.QuotedPrefix(text); err == nil {
			name, _ = strconv.Unquote(quoted)
			rest = text[len(quoted):]
		}
		name = strings.TrimSpace(name)
		switch {
		case name == "" || strings.ContainsFunc(name, unicode.IsSpace):
			return errors.New("want labels' names with commas between them, such as route,status")
		case name == "region":
			q.ByRegion = true
		case summary.ExportedName(name) != name:
			return exportedError(name)
		case !slices.Contains(q.By, name):
			q.By = append(q.By, name)
			if len(q.By) > maxBy {
				return fmt.Errorf("too many labels: the limit is %d", maxBy)
			}
		}
		text = strings.TrimLeft(rest, ", ")
		if text == "" {
			return nil
		}
	}
}

func (q *Query) addMatch(text string) error {
	ms, err := q.Match.With(text)
	if err != nil {
		return err
	}
	for _, m := range ms[len(q.Match):] {
		// No series has these labels, so the answer would be a silent zero.
		switch m.Label {
		case "region":
			continue
		case "metric", "__name__":
			return errors.New("a metric's name is not a label: ask for metric=NAME")
		}
		if summary.ExportedName(m.Label) != m.Label {
			return exportedError(m.Label)
		}
	}
	q.Match = ms
	if q.Match.Size() > maxMatchBytes {
		return errors.New("the patterns are too large: use shorter ones, with smaller repeat counts")
	}
	return nil
}

func exportedError(label string) error {
	return fmt.Errorf("a source's label %s is kept as %s: ask for that", label, summary.ExportedName(label))
}

func fraction(text, example string) (float64, error) {
	if v, err := strconv.ParseFloat(text, 64); err == nil && v >= 0 && v <= 1 {
		return v, nil
	}
	return 0, errors.New("want a number from 0 to 1, such as " + example)
}

func quantile(text, otherwise string) (*float64, error) {
	v, err := Fraction(text)
	if err != nil {
		return nil, errors.New("want a quantile, such as p99 or 0.99" + otherwise)
	}
	return &v, nil
}

// Fraction reads 0.99, p99 or 99%.
func Fraction(text string) (float64, error) {
	number := strings.ToLower(strings.TrimSpace(text))
	if percent := strings.TrimSuffix(strings.TrimPrefix(number, "p"), "%"); percent != number {
		number = percent + "e-2" // Dividing 99.9 by 100 does not give 0.999.
	}
	v, err := strconv.ParseFloat(number, 64)
	if err != nil || !(v >= 0 && v <= 1) {
		return 0, fmt.Errorf("%q is not a share from 0 to 1", text)
	}
	return v, nil
}

func positive(text string) (int, error) {
	if n, err := strconv.Atoi(text); err == nil && n >= 1 {
		return n, nil
	}
	return 0, errors.New("want a whole number from 1")
}

func boolean(text string) (bool, error) {
	if b, err := strconv.ParseBool(text); err == nil {
		return b, nil
	}
	return false, errors.New("want true or false")
}

func epochNumber(text string) (*int64, error) {
	n, err := strconv.ParseUint(text, 10, 62)
	if err != nil {
		return nil, errors.New("want an epoch's number: Unix time divided by the epoch's length")
	}
	return new(int64(n)), nil
}
