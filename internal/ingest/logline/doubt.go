package logline

// This file deals with lines that can be read in two ways. After the identity, "- x" may be a user's name, or no user and a further column.
// In HAProxy's lines, "a=1 - -" may be a cookie with a blank, or a further column and no cookies.
// Such a line always has the words of the format with further columns. If the log has lines without those too, a field that depends on it is a fault.

import (
	"errors"
	"fmt"
	"math"
)

// variable is the part of a line in which a format may have further columns: all before the common format's date, or HAProxy's cookies.
type variable struct {
	// text is where it may have keys.
	text string
	// words is how many it has. If that varies, so do the indexes from this one on.
	words, from int
	// mayBeClients is set if a client may have added words or keys.
	mayBeClients bool
}

var errGuessed = errors.New("it shows that a user's name or a cookie in the first lines was taken for further columns; give fields by name")

// Misread returns a fault, once, if the line shows that earlier ones were read wrongly.
func (l *Line) Misread() error {
	if f := &l.format; f.plainWords > 0 && f.guessedWords > f.plainWords {
		f.guessedWords = 0
		return errGuessed
	}
	return nil
}

// doubtNumber returns a fault if a client may have moved the word that a field gives by its number.
func (l *Line) doubtNumber(f *Field) error {
	if v := &l.access.variable; v.mayBeClients && f.word > v.from && l.access.columns != nil {
		return l.doubt(f.text, v.words)
	}
	return nil
}

// doubtKey returns a fault if a client may have written the only word that has a key.
func (l *Line) doubtKey(key string, isFound bool) error {
	v := &l.access.variable
	if len(l.words) == 0 || !v.mayBeClients || l.access.columns == nil || isFound && l.format.plainWords > 0 || !hasKey(v.text, key) {
		return nil
	}
	return l.doubt(key, math.MaxInt)
}

// doubt takes a field that is right only if the format's variable part has so many words.
func (l *Line) doubt(field string, words int) error {
	switch f := &l.format; {
	case f.plainWords == 0:
		f.guessedWords = max(f.guessedWords, words)
	case words > f.plainWords:
		return fmt.Errorf("the field %s depends on words that other lines lack, which may be a user's name or a cookie; give it by name, or restart this command if the format has changed", field)
	}
	return nil
}
