package logline

// This file deals with lines that can be read in two ways. After the identity, "- x" may be a user's name, or no user and a further column.
// In HAProxy's lines, "a=1 - -" may be a cookie with a blank, or a further column and no cookies.
// A format has the same number of words there in every line. In a line that has another, a field that depends on it is a fault.

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
)

// variable is the part of a line in which a format may have further columns: all before the common format's date, or HAProxy's cookies.
type variable struct {
	// text is where it may have keys.
	text string
	layout
	// from is the first index of a word that moves if the layout varies.
	from int
	// mayBeClients is set if a client may have added words or keys.
	mayBeClients bool
	shows        evidence
}

// layout says how many words a variable part has, and which of them are in lists, such as "a, b : c" in nginx's $upstream_addr.
type layout struct {
	words int
	// listed has a bit for the index of each word that another of its list follows.
	listed uint64
}

// layoutOf returns that of the words from an index on.
func layoutOf(words []string, first int) layout {
	y := layout{words: len(words) - first}
	for i := first; i < len(words)-1; i++ {
		if strings.HasSuffix(words[i], ",") || words[i] == ":" || words[i+1] == ":" {
			y.listed |= 1 << i
		}
	}
	return y
}

// agrees reports whether the layouts differ only by lists after the nth word.
func (y layout) agrees(other layout, n int) bool {
	return y.words-bits.OnesCount64(y.listed>>n) == other.words-bits.OnesCount64(other.listed>>n)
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
	// usual is the layout of most lines that have shown that, and lead is by how many they outnumber the others.
	usual layout
	lead  int
	// afterUser is how many words the last line with no user had in further columns after that.
	afterUser int
	// usedNumber is the highest number of a field that has depended on usual. usedKey is set once a key may have been a client's.
	usedNumber int
	usedKey    bool
	// wasMisread is set if either has turned out to be wrong.
	wasMisread bool
	// isDisputed is set if a line such as "- shop" has come after many were read as having a name such as "ann shop". Either may be the odd one, until over fewLines have come.
	isDisputed bool
}

// fewLines is the lead up to which the usual layout may be that of one client's lines.
const fewLines = 8

// note takes a line's variable part.
func (s *shape) note(v *variable) {
	switch {
	case v.shows == s.shown && v.layout == s.usual:
		s.lead++
		s.isDisputed = s.isDisputed && s.lead <= fewLines
	case v.shows == s.shown && s.lead > fewLines && v.words > s.usual.words: // A client can add words to any number of lines.
	case v.shows == s.shown && s.lead > 0:
		s.lead--
	case v.shows >= s.shown:
		s.wasMisread = s.wasMisread || s.usedNumber > 0 && !v.agrees(s.usual, s.usedNumber) || s.usedKey && v.shows == noColumns
		s.isDisputed = v.shows == likelyColumns && (s.isDisputed || s.shown == noEvidence && s.wasMisread && s.lead > fewLines)
		if s.shown, s.usual, s.lead = v.shows, v.layout, 1; s.wasMisread {
			s.usedNumber, s.usedKey = 0, false
		}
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
	case s.isDisputed, !v.agrees(s.usual, f.word):
		return doubted(f.text)
	default:
		s.usedNumber = max(s.usedNumber, f.word)
	}
	return nil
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
