package logfeed

// This file tests logs in which the number of words before the date varies.

import (
	"strings"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

func TestAWordKeepsItsNumberOrItsLineIsFlagged(t *testing.T) {
	for _, c := range []struct{ name, heads, label, bytes, want string }{
		{"a column after the user", "a - - shop|a - ann shop|a - Jo Example shop|a - - shop", "10", "11", "200:4x36"},
		{"its users", "a - - shop|a - ann shop|a - Jo Example shop", "user", "11", ":1x9 Jo Example:1x9 ann:1x9"},
		{"the column itself", "a - - shop|a - ann cart|a - Jo Example cart", "4", "11", "cart:2x18 shop:1x9"},
		{"two columns, one in quotes", `a - - 1 "b c"|a - ann 1 "d"|a - Jo Example 1 "e f g"`, "11", "12", "200:3x27"},
		{"a user before the column shows", "a - ann shop|a - - shop|a - ann shop", "10", "bytes", "200:2x18 9:1x9 flagged"},
		{"no column", "a - -|a - ann|a - Jo Example", "9", "10", "200:3x27"},
		{"no column, and always a user", "a - ann|a - - x|a - Jo Example", "9", "10", "200:2x18 flagged"},
		{"a client's dash comes first", "a - - x|a - - x|a - -|a - Jo Example", "status", "10", "200:4x418 flagged"},
		{"a dash after many long names", strings.Repeat("a - Jo Example|", 9) + "a - - x|a - Jo Example|a - -|a - Jo Example", "9", "10", "200:11x99 flagged flagged"},
		{"a list of clients", "a - -|a, b - -|a - -", "9", "10", "200:3x27"},
		{"a list with no comma", "a - -|a - -|a b - -|a - -", "9", "10", "200:3x27 flagged"},
		{"such a list by name", "a - -|a b - -|a - -", "status", "bytes", "200:3x27"},
		{"a column with a blank", "a - - b|a - - b|a - - b, c|a - - b", "10", "11", "200:3x27 flagged"},
		{"a list after the field", "a - - 5 b|a - - 5 b, c, d|a - - 5 b", "4", "bytes", "5:3x27"},
		{"a list before it", "a - - 5 b|a - - 6, 7, 5 b", "4", "bytes", "5:1x9 flagged"},
		{"a dash in a format that has none", "a x|a x|a x - y|a x|a x|a x", "8", "9", "/:1x0 200:4x36 flagged flagged flagged"},
		{"a redirect after the field", "a x 5 b|a x 5 b : c|a x 5 b, c : d|a x 5 b", "3", "3", "5:4x20"},
		{"a redirect in the field", "a x 5 b|a x 5 : 6 b", "3", "3", "5:1x5 flagged"},
		{"a list in the first line", "a x 5 b, c|a x 5 b|a x 5 b|a x 5 b", "3", "3", "5:4x20"},
		{"a list that changes sides", "a x 5 b, c|a x, y 5 b", "3", "3", "5:1x5 flagged"},
		{"a list in every line", "a x, y 5|a x, y 5", "4", "4", "5:2x10"},
		{"a key after a dash", "a - n=5|a ann n=5|a - n=5", "method", "n", "GET:3x15"},
		{"a key for a name", "a - ann|a - n=5", "9", "n", "200:2x0 flagged flagged"},
		{"longer lines in the majority", strings.Repeat("a - -|", 9) + strings.Repeat("a b - -|", 20) + "a - -", "9", "10", "200:10x90" + strings.Repeat(" flagged", 20)},
		{"longer lines come first", strings.Repeat("a b - -|", 9) + strings.Repeat("a - -|", 11) + "a - -", "9", "bytes", "200:3x27 HTTP/1.1:9x81" + strings.Repeat(" flagged", 10)},
		{"many users before the column shows", strings.Repeat("a - ann shop|", 9) + strings.Repeat("a - - shop|", 10) + "a - ann shop", "10", "bytes", "200:3x27 9:9x81" + strings.Repeat(" flagged", 8)},
		{"an empty first column", "shop a - -|shop a - -|a - -|shop a - -", "10", "11", "200:3x27 flagged"},
	} {
		lines := strings.Split(c.heads, "|")
		for i := range lines {
			lines[i] += served
		}
		if got := requestsIn(t, c.label, c.bytes, lines...); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestAFollowerKnowsOfAColumnAfterTheUserFromEarlierLines(t *testing.T) {
	const anonymous, named = "a - - shop" + served + "\n", "a - ann shop" + served + "\n"
	for _, from := range []*place{nil, {}} {
		path := testtool.File(t, anonymous+named)
		s, read := followed(t, path, Metric{Sum: "n", Field: "11"})
		s.startOn(s.log, from)
		addLines(t, path, named+anonymous+named)
		read()
		if taken, _ := s.lines.take(); s.skipped > 0 || decode(t, taken)[0].Counters["n"] != 27 {
			t.Errorf("from %v: got %s, and %d skipped", from, taken, s.skipped)
		}
	}
}

func TestARestartedFollowerKnowsTheUsualNumberOfWords(t *testing.T) {
	const short, long = "a - -" + served + "\n", "a b - -" + served + "\n"
	for name, c := range map[string]struct {
		before, field string
		counted       uint64
	}{
		"a client adds a word":      {strings.Repeat(short, 30), "10", 1},
		"it has done so before":     {strings.Repeat(short, 30) + long + short + short, "10", 1},
		"the format has gained one": {strings.Repeat(short, 30) + strings.Repeat(long, 10), "11", 12},
	} {
		path := testtool.File(t, c.before)
		s, read := followed(t, path, Metric{Sum: "n", Field: c.field})
		s.startOn(s.log, &place{})
		addLines(t, path, strings.Repeat(long, 12)+short)
		read()
		if taken, _ := s.lines.take(); uint64(s.skipped) != 13-c.counted || decode(t, taken)[0].Counters["n"] != 9*c.counted {
			t.Errorf("%s: got %s, and %d skipped", name, taken, s.skipped)
		}
	}
}

func TestLongerLinesAtALogsStartMoveNoWord(t *testing.T) {
	known.Bug(t, "A client can move the numbered words of a log's first lines", `gives 200:1x9 HTTP/1.1:2x400 flagged`, func(t *testing.T) {
		const long = "a b - -" + served
		if got := requestsIn(t, "9", "10", "a - -"+served, long, long, long); got != "200:1x9 flagged flagged flagged" {
			t.Errorf("a header with a blank gives %s", got)
		}
	})
}
