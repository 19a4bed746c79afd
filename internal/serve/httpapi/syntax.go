package httpapi

// This file words the parser's errors. The JSON library reads the body again up to the fault, and so knows its place and its cause.

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

var kindNames = map[jsontext.Kind]string{
	'n': "null (which is how some encoders write NaN and infinity)", 't': "true", 'f': "false",
	'"': "a string", '0': "a number", '{': "an object", '[': "an array",
}

// reread returns the kind and the place of the first token that ends at or after an offset, or the fault that comes before it.
func (p *parser) reread(offset int) (kind jsontext.Kind, where string, err error) {
	dec := jsontext.NewDecoder(bytes.NewBuffer(p.body))
	for dec.InputOffset() < int64(offset) {
		token, err := dec.ReadToken()
		if err != nil {
			return 0, place(dec.StackPointer()), syntaxError(err, p.body[dec.InputOffset():])
		}
		kind = token.Kind()
	}
	return kind, place(dec.StackPointer()), nil
}

// unexpected returns an error about what comes next.
func (p *parser) unexpected(want string) error {
	kind, where, err := p.reread(p.at + 1)
	if err != nil {
		return err
	}
	return fmt.Errorf("%s: want %s, got %s", where, want, kindNames[kind])
}

// errorf returns an error about what was read last.
func (p *parser) errorf(format string, args ...any) error {
	_, where, _ := p.reread(p.at) // Any other fault comes later.
	return fmt.Errorf("%s: %s", where, fmt.Sprintf(format, args...))
}

func place(at jsontext.Pointer) string {
	if at == "" {
		return "the body"
	}
	return fmt.Sprintf("%.160q", strings.TrimPrefix(string(at), "/"))
}

// syntaxError rewords the library's error about the start of rest.
func syntaxError(err error, rest []byte) error {
	e, ok := errors.AsType[*jsontext.SyntacticError](err)
	if !ok {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("%s: duplicate name: give each name once in a request", place(e.JSONPointer))
	}
	value := bytes.TrimLeft(rest, ":,+- \t\r\n")
	if start := value[:min(len(value), 3)]; bytes.EqualFold(start, []byte("nan")) || bytes.EqualFold(start, []byte("inf")) {
		return fmt.Errorf("%s: NaN and Infinity are not JSON: a value must be a finite number", place(e.JSONPointer))
	}
	return fmt.Errorf("%s: invalid JSON at byte %d: %w", place(e.JSONPointer), e.ByteOffset, e.Err)
}
