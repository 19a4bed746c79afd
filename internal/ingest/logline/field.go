// Package logline picks numbers and labels out of a log's lines: values by key, as in logfmt and JSON,
// the fields of nginx's, Apache's and HAProxy's logs by name, or words by position.
//
// A Decoder first takes off what a container runtime, syslog or a terminal's colours have added.
package logline

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Field is a place in a line. The zero value is the whole line. It is a flag's value.
type Field struct {
	text string
	// word and part count from 1, or from -1 at the end. Parts have slashes or blanks between them.
	word, part int
	key        string
}

// Set reads N, N/M or a key.
func (f *Field) Set(text string) error {
	*f = Field{text: strings.TrimSpace(text)}
	word, part, hasPart := strings.Cut(f.text, "/")
	var err error
	if f.word, err = strconv.Atoi(word); err != nil {
		// A dot at the start is jq's way, and an equals sign at the end the log's.
		f.key = strings.TrimSuffix(strings.TrimPrefix(f.text, "."), "=")
		if f.key == "" {
			return errors.New("give a word's number, such as 7 or -1, or a key")
		}
		return nil
	}
	f.part, _ = strconv.Atoi(part)
	if hasPart && (f.part == 0 || f.word == 0) {
		return errors.New("a part of a word is N/M, such as 10/5; both count from 1, or from -1 at the end")
	}
	return nil
}

func (f *Field) String() string { return f.text }

// Type names the value in a flag's usage.
func (*Field) Type() string { return "field" }

// ErrNoKey is the fault of a line that does not have a field's key.
var ErrNoKey = errors.New("it has no such key")

// Line is one line of a log, as a Decoder gives it. It keeps what it has worked out, for the next field.
type Line struct {
	// message is the end of text, after the headers of a container runtime and of syslog.
	text, message string
	// stream is the one to which a container has written the line. wrapper is Docker's object, if the text came out of one.
	stream, wrapper string
	// outer reads the wrapper's keys.
	outer *Line
	// words and pairs are empty until they are needed.
	words []string
	// request is the index of the first of an HTTP request's three words, or -1.
	request int
	access  access
	// format outlasts the line, so a Line serves one log.
	format format
	// notice is set for a server's message, once isSorted is.
	notice, isSorted bool
	pairs            []pair
	json             jsonReader
	// unread is why an object after the line's words is not among its pairs.
	unread error
	// unsure are the parts of the line in which quotes leave it unclear which words are keys.
	unsure []string
}

func (l *Line) reset(text, message string) {
	l.text, l.message, l.stream, l.wrapper, l.words, l.pairs = text, message, "", "", l.words[:0], l.pairs[:0]
	l.isSorted = false
}

// Label is Text, but empty for an absent key.
func (l *Line) Label(f *Field) (string, error) {
	text, err := l.Text(f)
	if errors.Is(err, ErrNoKey) {
		return "", nil
	}
	return text, err
}

// Text returns a field as a label's value or a set's member. It is empty for a dash, and a path loses its query.
func (l *Line) Text(f *Field) (string, error) {
	text, err := l.get(f)
	if text == "-" {
		return "", nil
	}
	if strings.HasPrefix(text, "/") {
		text, _, _ = strings.Cut(text, "?")
	}
	return text, l.excuse(f, err)
}

func (l *Line) get(f *Field) (string, error) {
	switch {
	case l.format.isAccess && l.isNotice() && f.meansColumn():
		return "", ErrNotice
	case f.key != "":
		return l.byKey(f.key)
	case f.word == 0 && strings.ContainsFunc(l.message, isBlank):
		return strings.Trim(l.message, `"`), nil
	case f.word == 0:
		return bare(l.message), nil
	}
	i, err := l.index(f)
	if err != nil {
		return "", err
	}
	word := bare(l.words[i])
	if f.part == 0 {
		return word, nil
	}
	part, found := partOf(word, f.part)
	if !found {
		return "", fmt.Errorf("%.40q has too few parts for the field %s", word, f)
	}
	return part, nil
}

// byKey looks in the line, and then in what a container runtime has put around it.
func (l *Line) byKey(key string) (string, error) {
	if text, found, err := l.named(key); found || err != nil {
		return text, err
	}
	text, err := l.value(key)
	if err := l.doubtKey(key, err == nil); err != nil {
		return "", err
	}
	switch {
	case err == nil:
	case key == "stream" && l.stream != "":
		return l.stream, nil
	case l.wrapper != "":
		if l.outer == nil {
			l.outer = new(Line)
		}
		if l.outer.text != l.wrapper {
			l.outer.reset(l.wrapper, l.wrapper)
		}
		if text, err := l.outer.value(key); err == nil {
			return text, nil
		}
	}
	if errors.Is(err, ErrNoKey) {
		err = cmp.Or(l.lacksColumn(key), err)
	}
	return text, err
}

// partOf returns the nth of a word's parts, which have slashes or blanks between them.
func partOf(word string, n int) (part string, found bool) {
	cuts := append(make([]int, 0, 16), -1)
	for i := range len(word) {
		if word[i] == '/' || word[i] == ' ' {
			cuts = append(cuts, i)
		}
	}
	i := position(n, len(cuts))
	if i < 0 {
		return "", false
	}
	cuts = append(cuts, len(word))
	return word[cuts[i]+1 : cuts[i+1]], true
}

func (l *Line) index(f *Field) (int, error) {
	l.split()
	if err := l.doubtNumber(f); err != nil {
		return 0, err
	}
	i := position(f.word, len(l.words))
	if i < 0 {
		return 0, fmt.Errorf("it has too few words for the field %s, only %d", f, len(l.words))
	}
	return i, nil
}

// position returns the index of the nth of some things, or a negative number.
func position(n, of int) int {
	switch {
	case n < 0:
		return of + n
	case n > of:
		return -1
	}
	return n - 1
}
