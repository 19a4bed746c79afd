// Package logline picks numbers and labels out of a log's lines: words by position, as in
// nginx's and HAProxy's logs, or values by key, as in logfmt and JSON.
package logline

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Field is a place in a line. The zero value is the whole line. It is a flag's value.
type Field struct {
	text string
	// word and part count from 1, or from -1 at the end. Parts have slashes between them.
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

// Line is one line of a log. It keeps what it has worked out, for the next field.
type Line struct {
	text string
	// words and pairs are empty until they are needed.
	words []string
	pairs []pair
	json  jsonReader
	// unread is why an object after the line's words is not among its pairs.
	unread error
	// unsure are the parts of the line in which quotes leave it unclear which words are keys.
	unsure []string
}

// Reset starts on a line that is not empty.
func (l *Line) Reset(text string) { l.text, l.words, l.pairs = text, l.words[:0], l.pairs[:0] }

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
	return text, err
}

func (l *Line) get(f *Field) (string, error) {
	switch {
	case f.key != "":
		return l.value(f.key)
	case f.word == 0:
		return bare(l.text), nil
	}
	i, err := l.index(f)
	if err != nil {
		return "", err
	}
	word := bare(l.words[i])
	if f.part == 0 {
		return word, nil
	}
	parts := strings.Split(word, "/")
	i = position(f.part, len(parts))
	if i < 0 {
		return "", fmt.Errorf("%.40q has too few parts for the field %s", word, f)
	}
	return parts[i], nil
}

func (l *Line) index(f *Field) (int, error) {
	if len(l.words) == 0 {
		// A no-break space divides no words, since it groups digits.
		for rest := strings.ReplaceAll(l.text, "\t", " "); rest != ""; {
			word := rest
			if end := strings.IndexByte(rest, ' '); end < 0 {
				rest = ""
			} else {
				word, rest = rest[:end], rest[end+1:]
			}
			if word != "" {
				l.words = append(l.words, word)
			}
		}
	}
	i := position(f.word, len(l.words))
	if i < 0 {
		return 0, fmt.Errorf("it has too few words for the field %s, only %d", f, len(l.words))
	}
	return i, nil
}

func isBlank(r rune) bool { return r == ' ' || r == '\t' }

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

// bare strips a word of its key and quotes, as in urt="0.015" and "GET.
func bare(word string) string {
	if key, value, found := strings.Cut(word, "="); found && isKey(key) && !strings.ContainsFunc(value, isBlank) {
		word = value
	}
	return strings.Trim(word, `"`)
}

func isKey(text string) bool {
	return text != "" && !strings.ContainsAny(text, "/?\" \t")
}
