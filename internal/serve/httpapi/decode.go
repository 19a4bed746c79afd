package httpapi

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// parser reads one request body, as strictly as RFC 7493 asks. Whole numbers stay exact in any notation.
//
// It reads punctuation, plain strings and numbers itself, so that it can step over labels that it has seen before.
// A library would have to read them again. Escapes, values that are not wanted and the wording of errors are left to one.
type parser struct {
	body []byte
	// at is how many bytes have been read.
	at int
	// names counts the metrics that have been read.
	names int

	// skipper and its input are for skip.
	skipper *jsontext.Decoder
	input   bytes.Buffer
}

// parse reads body as one JSON value.
func parse(body []byte, value func(*parser) error) error {
	if len(body) > 0 && body[0] >= 0xef { // how every byte order mark starts, and no JSON does
		var err error
		if body, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), body); err != nil {
			return err
		}
	}
	if len(bytes.TrimSpace(body)) == 0 {
		return errors.New("the body is empty: send a JSON object")
	}
	p := &parser{body: body}
	if p.peek() == 'n' {
		return errors.New("the body must be a JSON object")
	}
	if err := value(p); err != nil {
		return err
	}
	if p.peek(); p.at < len(body) {
		return errors.New("more follows the JSON value: send one object in each request, or several writes in one array")
	}
	return nil
}

// peek passes over white space, and returns the next byte, or 0 at the end.
func (p *parser) peek() byte {
	for ; p.at < len(p.body); p.at++ {
		if c := p.body[p.at]; c > ' ' || c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

// accept reads a mark if it comes next.
func (p *parser) accept(mark byte) bool {
	if p.peek() != mark {
		return false
	}
	p.at++
	return true
}

// null skips the next value if it is null.
func (p *parser) null() bool { return p.word("null") }

// word is accept for a word.
func (p *parser) word(text string) bool {
	if p.peek() != text[0] || !bytes.HasPrefix(p.body[p.at:], []byte(text)) {
		return false
	}
	p.at += len(text)
	return true
}

// skip passes over any value.
func (p *parser) skip() error {
	if p.skipper == nil {
		p.skipper = new(jsontext.Decoder)
	}
	p.input = *bytes.NewBuffer(p.body[p.at:])
	p.skipper.Reset(&p.input)
	err := p.skipper.SkipValue()
	p.at += int(p.skipper.InputOffset())
	return err
}

func array[V any](p *parser, value func(*parser) (V, error)) (values []V, err error) {
	_, _, err = appendArray(p, &values, value)
	return values, err
}

// appendArray adds an array's values to a list, and returns where they are in it.
func appendArray[V any](p *parser, list *[]V, value func(*parser) (V, error)) (from, to int32, err error) {
	const usualRoom = 64 // for the short lists of many writes
	if from = int32(len(*list)); cap(*list) == 0 {
		*list = make([]V, 0, min(usualRoom, 1+len(p.body)/usualRoom))
	}
	err = p.elements(func(p *parser) error {
		v, err := value(p)
		*list = append(*list, v)
		return err
	})
	return from, int32(len(*list)), err
}

// elements reads an array, or null.
func (p *parser) elements(element func(*parser) error) error {
	if !p.accept('[') {
		return p.nullOr("an array")
	}
	for first := true; !p.accept(']'); first = false {
		if !first && !p.accept(',') {
			return p.unexpected("the end of the array")
		}
		if err := element(p); err != nil {
			return err
		}
	}
	return nil
}

// object reads an object, or null, which is how many encoders write an empty one.
func (p *parser) object(member func(name []byte) error) error {
	if !p.accept('{') {
		return p.nullOr("a JSON object")
	}
	var seen nameSet
	for !p.accept('}') {
		if seen.n > 0 && !p.accept(',') {
			return p.unexpected("the end of the object")
		}
		name, err := p.str("a name")
		if err != nil {
			return err
		}
		if !seen.add(name) || !p.accept(':') {
			return p.unexpected("a colon")
		}
		if err := member(name); err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) nullOr(want string) error {
	if p.null() {
		return nil
	}
	return p.unexpected(want)
}

// nameSet is the names of one object.
type nameSet struct {
	n     int
	first [6][]byte
	rest  map[string]bool
}

// add reports whether the name is new.
func (s *nameSet) add(name []byte) bool {
	for _, earlier := range s.first[:s.n] {
		if bytes.Equal(earlier, name) {
			return false
		}
	}
	if s.n < len(s.first) {
		s.first[s.n], s.n = name, s.n+1
		return true
	}
	if s.rest == nil {
		s.rest = map[string]bool{}
	}
	before := len(s.rest)
	s.rest[string(name)] = true
	return len(s.rest) > before
}

func (p *parser) text() (string, error) {
	text, err := p.str("a string")
	return string(text), err
}

// str returns a string's text, which may be a part of the body.
func (p *parser) str(want string) ([]byte, error) {
	if p.peek() != '"' {
		return nil, p.unexpected(want)
	}
	rest, isPlain := p.body[p.at:], true
	for i := 1; i < len(rest); i++ {
		switch c := rest[i]; {
		case c == '"' && isPlain:
			p.at += i + 1
			return rest[1:i], nil
		case c == '"':
			text, err := jsontext.AppendUnquote(nil, rest[:i+1])
			if err != nil {
				return nil, p.unexpected(want)
			}
			p.at += i + 1
			return text, nil
		case c == '\\':
			i, isPlain = i+1, false
		case c < ' ' || c >= utf8.RuneSelf:
			isPlain = false
		}
	}
	return nil, p.unexpected(want)
}

// number returns a number's text.
func (p *parser) number() ([]byte, error) {
	p.peek()
	rest, end := p.body[p.at:], 0
	takes := func(a, b byte) bool {
		found := end < len(rest) && (rest[end] == a || rest[end] == b)
		if found {
			end++
		}
		return found
	}
	digits := func() bool {
		start := end
		for end < len(rest) && rest[end]-'0' <= 9 {
			end++
		}
		return end > start
	}
	takes('-', '-')
	valid := (takes('0', '0') || digits()) && (!takes('.', '.') || digits())
	if valid && takes('e', 'E') {
		takes('+', '-')
		valid = digits()
	}
	if !valid {
		return nil, p.unexpected("a number")
	}
	p.at += end
	return rest[:end], nil
}

func (p *parser) float() (float64, error) {
	text, err := p.number()
	if err != nil {
		return 0, err
	}
	v, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return 0, p.errorf("%.40s is out of range: a value must be a finite float64", text)
	}
	return v, nil
}

// whole reads a whole number from 0 to 2^63-1, exactly, in any notation.
func (p *parser) whole() (uint64, error) {
	text, err := p.number()
	if err != nil {
		return 0, err
	}
	if n, err := strconv.ParseUint(string(text), 10, 63); err == nil {
		return n, nil
	}
	// Rounded first, so that exact arithmetic never meets a huge exponent.
	rounded, _ := strconv.ParseFloat(string(text), 64)
	digits, _, _ := strings.Cut(strings.ToLower(string(text)), "e")
	cause := "is too large"
	switch {
	case strings.Trim(digits, "-0.") == "":
		return 0, nil
	case text[0] == '-':
		cause = "is negative"
	case rounded < 1:
		cause = "is fractional"
	case len(text) > 100:
		cause = "has too many digits"
	case rounded <= math.MaxInt64:
		exact, _ := new(big.Rat).SetString(string(text))
		if !exact.IsInt() {
			cause = "is fractional"
		} else if exact.Num().IsInt64() {
			return exact.Num().Uint64(), nil
		}
	}
	return 0, p.errorf("%.40s %s: want a whole number from 0 to 2^63-1", text, cause)
}
