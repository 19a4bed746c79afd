package logline

// This file deals with lines that can be read in two ways. After the identity, "- x" may be a user's name, or no user and a further column.
// In HAProxy's lines, "a=1 - -" may be a cookie with a blank, or a further column and no cookies.
// A format has the same number of words there in every line. In a line that has another, a field that depends on it is a fault.

import (
	"errors"
	"fmt"
	"strings"
)

// variable is the part of a line in which a format may have further columns: all before the common format's date, or HAProxy's cookies.
type variable struct {
	// text is where it may have keys.
	text string
	// words is how many it has. If that varies, so do the indexes from this one on.
	words, from int
	// end is the index of the common format's date.
	end int
	// mayBeClients is set if a client may have added words or keys.
	mayBeClients bool
	shows        evidence
}

// evidence is what a line shows of its format's further columns. A later kind overrules an earlier one.
type evidence uint8

const (
	// noEvidence is that of "ann shop", which may be one name.
	noEvidence evidence = iota
	// likelyColumns is that of "- shop", though a client may give that for a name.
	likelyColumns
	// noColumns is that of a line with no room for any. No client can bring that about.
	noColumns
)

// shape is what a log's lines have shown of their variable part.
type shape struct {
	shown evidence
	// words is how many it usually has, in the lines that have shown that. lead is by how many those lines outnumber the others.
	words, lead int
	// afterUser is how many words the last line with no user had in further columns after that.
	afterUser int
	// usedNumber is set once a field has depended on words, and usedKey once a key may have been a client's.
	usedNumber, usedKey bool
	// wasMisread is set if either has turned out to be wrong.
	wasMisread bool
	// isDisputed is set if a line such as "- shop" has come after many were read as having a name such as "ann shop". Either may be the odd one.
	isDisputed bool
}

// fewLines is how many lines that show nothing may be overruled by one that a client may have shaped.
const fewLines = 8

// note takes a line's variable part.
func (s *shape) note(v *variable) {
	switch {
	case v.shows == s.shown && v.words == s.words:
		s.lead++
	case v.shows == s.shown && s.lead > 0:
		s.lead--
	case v.shows >= s.shown:
		s.wasMisread = s.wasMisread || s.usedNumber && v.words != s.words || s.usedKey && v.shows == noColumns
		s.isDisputed = v.shows == likelyColumns && (s.isDisputed || s.shown == noEvidence && s.wasMisread && s.lead > fewLines)
		s.shown, s.words, s.lead = v.shows, v.words, 1
		s.usedNumber, s.usedKey = s.usedNumber && !s.wasMisread, s.usedKey && !s.wasMisread
	}
}

var errGuessed = errors.New("it shows that earlier lines had more or fewer words, as from a user's name or a cookie, and were misread; give fields by name")

// Misread returns a fault, once, if the line shows that earlier ones were read wrongly.
func (l *Line) Misread() error {
	if s := &l.format.shape; s.wasMisread {
		s.wasMisread = false
		return errGuessed
	}
	return nil
}

// doubtNumber returns a fault if a client may have moved the word that a field gives by its number.
func (l *Line) doubtNumber(f *Field) error {
	switch v, s := &l.access.variable, &l.format.shape; {
	case !v.mayBeClients || f.word <= v.from || l.access.columns == nil:
	case s.isDisputed, v.words != s.words && v.words != s.words+l.listedAfter(f.word):
		return doubted(f.text)
	default:
		s.usedNumber = true
	}
	return nil
}

// listedAfter returns how many words the variable part gains after the nth from lists, such as "a, b" in $upstream_addr.
func (l *Line) listedAfter(n int) (added int) {
	v := &l.access.variable
	for i := n; i < v.end; i++ {
		if strings.HasSuffix(l.words[i], ",") {
			added++
		}
	}
	return added
}

// doubtKey returns a fault if a client may have written the only word that has a key.
func (l *Line) doubtKey(key string, isFound bool) error {
	switch v, s := &l.access.variable, &l.format.shape; {
	case len(l.words) == 0 || !v.mayBeClients || l.access.columns == nil || isFound && s.shown == noColumns || !hasKey(v.text, key):
	case s.shown == noColumns:
		return doubted(key)
	default:
		s.usedKey = true
	}
	return nil
}

func doubted(field string) error {
	return fmt.Errorf("the field %s depends on words in which the log's lines differ, as by a user's name or a cookie; give it by name, or restart this command if the format has changed", field)
}
