package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// parser reads one request body. It works on tokens rather than by reflection so that
// whole numbers stay exact in any notation and each error names its place and cause.
type parser struct {
	input bytes.Buffer
	dec   jsontext.Decoder
	body  []byte
	// names counts the metrics that have been read.
	names int
	// recent are short strings that were read lately, by hash. The writes of a body repeat their fields, names and labels.
	recent [256]string
}

// maxRecent is the longest string that a parser remembers.
const maxRecent = 64

var parsers = sync.Pool{New: func() any { return new(parser) }}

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
	p := parsers.Get().(*parser)
	defer func() {
		p.reset(nil)
		parsers.Put(p)
	}()
	p.reset(body)
	if p.dec.PeekKind() == 'n' {
		return errors.New("the body must be a JSON object")
	}
	if err := value(p); err != nil {
		return err
	}
	if _, err := p.dec.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("more follows the JSON value: send one object in each request, or several writes in one array")
	}
	return nil
}

func (p *parser) reset(body []byte) {
	p.body, p.names, p.input = body, 0, *bytes.NewBuffer(body)
	p.dec.Reset(&p.input)
}

func array[V any](p *parser, value func(*parser) (V, error)) ([]V, error) {
	var values []V
	err := p.elements(func(p *parser) error {
		v, err := value(p)
		values = append(values, v)
		return err
	})
	return values, err
}

// elements reads an array, or null.
func (p *parser) elements(element func(*parser) error) error {
	if p.null() {
		return nil
	}
	if _, err := p.expect('[', "an array"); err != nil {
		return err
	}
	for p.dec.PeekKind() != ']' {
		if err := element(p); err != nil {
			return err
		}
	}
	_, err := p.expect(']', "the end of the array")
	return err
}

// object reads an object, or null, which is how many encoders write an empty one.
func (p *parser) object(member func(name string) error) error {
	if p.null() {
		return nil
	}
	if _, err := p.expect('{', "a JSON object"); err != nil {
		return err
	}
	for p.dec.PeekKind() != '}' {
		name, err := p.str("a name")
		if err != nil {
			return err
		}
		if err := member(name); err != nil {
			return err
		}
	}
	_, err := p.expect('}', "the end of the object")
	return err
}

// null skips the next value if it is null.
func (p *parser) null() bool { return p.dec.PeekKind() == 'n' && p.dec.SkipValue() == nil }

var kindNames = map[jsontext.Kind]string{
	'n': "null (which is how some encoders write NaN and infinity)", 't': "true", 'f': "false",
	'"': "a string", '0': "a number", '{': "an object", '[': "an array",
}

func (p *parser) expect(kind jsontext.Kind, want string) (jsontext.Token, error) {
	token, err := p.dec.ReadToken()
	if err != nil {
		return token, p.syntax(err)
	}
	if token.Kind() != kind {
		return token, p.errorf("want %s, got %s", want, kindNames[token.Kind()])
	}
	return token, nil
}

func (p *parser) text() (string, error) { return p.str("a string") }

func (p *parser) str(want string) (string, error) {
	quoted, err := p.literal('"', want)
	if err != nil {
		return "", err
	}
	text := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		text, _ = jsontext.AppendUnquote(nil, quoted) // The decoder has checked it.
	}
	if len(text) > maxRecent {
		return string(text), nil
	}
	known := &p.recent[uint8(xxhash.Sum64(text))]
	if *known != string(text) {
		*known = string(text)
	}
	return *known, nil
}

func (p *parser) number() ([]byte, error) { return p.literal('0', "a number") }

// literal returns the text of the next value, which must be of that kind.
func (p *parser) literal(kind jsontext.Kind, want string) ([]byte, error) {
	if p.dec.PeekKind() != kind {
		_, err := p.expect(kind, want)
		return nil, err
	}
	text, err := p.dec.ReadValue()
	if err != nil {
		return nil, p.syntax(err)
	}
	return text, nil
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

// errorf returns an error about the value that was read last.
func (p *parser) errorf(format string, args ...any) error {
	return fmt.Errorf("%s: %s", place(p.dec.StackPointer()), fmt.Sprintf(format, args...))
}

func place(at jsontext.Pointer) string {
	if at == "" {
		return "the body"
	}
	return fmt.Sprintf("%.160q", strings.TrimPrefix(string(at), "/"))
}

// syntax rewords the decoder's error.
func (p *parser) syntax(err error) error {
	e, ok := errors.AsType[*jsontext.SyntacticError](err)
	if !ok {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("%s: duplicate name: give each name once in a request", place(e.JSONPointer))
	}
	value := bytes.TrimLeft(p.body[p.dec.InputOffset():], ":,+- \t\r\n")
	if start := value[:min(len(value), 3)]; bytes.EqualFold(start, []byte("nan")) || bytes.EqualFold(start, []byte("inf")) {
		return fmt.Errorf("%s: NaN and Infinity are not JSON: a value must be a finite number", place(e.JSONPointer))
	}
	return fmt.Errorf("%s: invalid JSON at byte %d: %w", place(e.JSONPointer), e.ByteOffset, e.Err)
}
