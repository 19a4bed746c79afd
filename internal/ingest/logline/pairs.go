package logline

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

type pair struct{ key, value string }

var errStrayQuote = errors.New("a stray quote leaves it unclear which words are keys; have the writer escape its values")

// value returns that of a key's last use in the line.
func (l *Line) value(key string) (string, error) {
	if len(l.pairs) == 0 {
		if err := l.readPairs(); err != nil {
			return "", err
		}
	}
	if slices.ContainsFunc(l.unsure, func(part string) bool { return hasKey(part, key) }) {
		return "", errStrayQuote
	}
	for i := len(l.pairs) - 1; i >= 0; i-- {
		if l.pairs[i].key == key {
			return l.pairs[i].value, nil
		}
	}
	if name := key[strings.LastIndexByte(key, '.')+1:]; l.unread != nil && strings.Contains(l.text, name+`"`) {
		return "", l.unread
	}
	return "", ErrNoKey
}

func (l *Line) readPairs() error {
	l.unread, l.unsure = nil, l.unsure[:0]
	before, between, text := "", "", l.text
	if len(l.words) > 0 && l.access.columns != nil {
		before, text = text[:l.access.before], text[len(text)-l.access.after:]
		if v := &l.access.variable; !v.mayBeClients || l.format.shown != noColumns {
			between = v.text
		}
	}
	// Syslog and container runtimes put a header, with no keys, before the object.
	header, _, _ := strings.Cut(text, "{")
	if rest := text[len(header):]; opensObject(rest) && !strings.Contains(header, "=") && !endsInQuotes(header) {
		return l.readObject(rest)
	}
	// A message before an object may hold anything, as in zap's console format. The line's own keys come last, and so win.
	for i := max(len(header), 1); i < len(text); i++ {
		if text[i] == '{' && isBlank(rune(text[i-1])) && opensObject(text[i:]) {
			if l.unread = l.readObject(text[i:]); endsInQuotes(text[:i]) { // A value may end in a brace.
				l.unread = nil
			}
			break
		}
	}
	l.pairs, l.unsure = logfmtPairs(l.pairs, l.unsure, before)
	l.pairs, l.unsure = logfmtPairs(l.pairs, l.unsure, between)
	l.pairs, l.unsure = logfmtPairs(l.pairs, l.unsure, text)
	return nil
}

func opensObject(text string) bool {
	inside, found := strings.CutPrefix(text, "{")
	return found && strings.HasPrefix(strings.TrimLeft(inside, " \t"), `"`)
}

func (l *Line) readObject(object string) (err error) {
	l.pairs, err = l.json.pairs(l.pairs, object)
	if err != nil {
		l.pairs = l.pairs[:0]
		return fmt.Errorf("it is not whole JSON: %w", err)
	}
	return nil
}

// logfmtPairs appends each key=value. Unlike a logfmt library it passes over other
// words and quoted text, with which nginx's lines begin.
// It also returns the parts of the line in which keys may pass for quoted text, or quoted text for keys.
func logfmtPairs(pairs []pair, unsure []string, text string) ([]pair, []string) {
	// quoted is all from the first word with a quote to the last. If any quote is stray, no one knows which of them pair up.
	var fromFirst, quoted string
	hasStray := false
	for text != "" {
		w, rest := cutWord(text)
		if w.hasQuote {
			fromFirst = cmp.Or(fromFirst, text)
			quoted, hasStray = fromFirst[:len(fromFirst)-len(rest)], hasStray || w.hasStray
		}
		if w.quotes > 0 && !w.isSurelyText(rest) {
			unsure = append(unsure, afterFirstBlank(w.text))
		}
		text = rest
		key, value, found := cutKey(w.text)
		if !found {
			continue
		}
		if strings.HasPrefix(value, `"`) {
			if unquoted, err := strconv.Unquote(value); err == nil {
				value = unquoted
			} else {
				value = strings.Trim(value, `"`)
			}
		}
		pairs = append(pairs, pair{key, value})
	}
	// With no second key, it is one value however it is read.
	if hasStray && strings.Contains(afterFirstBlank(quoted), "=") {
		unsure = append(unsure, quoted)
	}
	return pairs, unsure
}

func afterFirstBlank(text string) string {
	return strings.TrimLeftFunc(text, func(r rune) bool { return !isBlank(r) })
}

// hasKey reports whether a word of the text begins with the key, in quotes or not.
func hasKey(text, key string) bool {
	for word := range strings.FieldsFuncSeq(text, isBlank) {
		if strings.HasPrefix(word, key+"=") {
			return true
		}
	}
	return false
}

type jsonReader struct {
	// object is the input's text. Keys and values are parts of it, unless they have escapes.
	object  string
	input   bytes.Buffer
	decoder *jsontext.Decoder
}

var lenient = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// pairs appends an object's members. Those of an inner object have keys such as http.status.
func (r *jsonReader) pairs(pairs []pair, object string) ([]pair, error) {
	if r.decoder == nil {
		r.decoder = new(jsontext.Decoder)
	}
	r.object = object
	r.input.Reset()
	r.input.WriteString(object)
	r.decoder.Reset(&r.input, lenient...)
	pairs, err := r.members(pairs, "")
	if _, next := r.decoder.ReadToken(); err == nil && !errors.Is(next, io.EOF) {
		err = errors.New("more follows the object")
	}
	return pairs, err
}

// maxDepth bounds the cost of keys. Deeper objects are values.
const maxDepth = 8

func (r *jsonReader) members(pairs []pair, prefix string) ([]pair, error) {
	d := r.decoder
	_, err := d.ReadToken()
	for err == nil && d.PeekKind() == '"' {
		var key, value string
		if key, err = r.next(); err != nil {
			break
		}
		if prefix != "" {
			key = prefix + key
		}
		kind := d.PeekKind()
		if kind == '{' && d.StackDepth() < maxDepth {
			pairs, err = r.members(pairs, key+".")
			continue
		}
		switch value, err = r.next(); kind {
		case 'n':
			value = ""
		case '0': // Some encoders write the status 200 as 200.0.
			value = strings.TrimSuffix(value, ".0")
		}
		pairs = append(pairs, pair{key, value})
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return pairs, err
}

// next returns the text of the next name or value, without a string's quotes.
func (r *jsonReader) next() (string, error) {
	raw, err := r.decoder.ReadValue()
	if err != nil {
		return "", err
	}
	end := int(r.decoder.InputOffset())
	switch text := r.object[end-len(raw) : end]; {
	case text[0] != '"':
		return text, nil
	case strings.IndexByte(text, '\\') < 0 && utf8.ValidString(text):
		return text[1 : len(text)-1], nil
	}
	unquoted, _ := jsontext.AppendUnquote(nil, raw) // It fails only for bytes that are not UTF-8, and replaces them.
	return string(unquoted), nil
}
