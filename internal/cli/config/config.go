// Package config reads the agent's YAML file, whose keys are the names of its flags.
//
// A value means what it would on the command line, since the flag itself reads it. Errors name the file and the line.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"peerstat/internal/ingest/logfeed"
)

const maxBytes = 1 << 20

// File is what a file said when it was read. The zero value says nothing.
type File struct {
	// Follow is the one setting that has no flag.
	Follow []logfeed.Config

	path     string
	settings []setting
}

// setting is a flag's key in the file.
type setting struct {
	name  string
	line  int
	value *yaml.Node
}

// Read checks a file's form and its logs. Apply checks the rest.
func Read(path string) (File, error) {
	text, err := readText(path)
	if err != nil {
		return File{}, err
	}
	f := File{path: path}
	var document, second yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	for _, node := range []*yaml.Node{&document, &second} {
		if err := documents.Decode(node); err != nil && !errors.Is(err, io.EOF) {
			return File{}, f.reword(err)
		}
	}
	switch {
	case !isEmpty(second):
		return File{}, f.errorf(second.Line, "a second document begins here: remove the ---")
	case isEmpty(document):
		return f, nil
	case document.Content[0].Kind != yaml.MappingNode:
		return File{}, f.errorf(document.Content[0].Line, `write each setting as "name: value", such as "region: fra"`)
	}
	err = f.readKeys(text, document.Content[0])
	return f, err
}

func isEmpty(document yaml.Node) bool {
	return len(document.Content) == 0 || isNull(document.Content[0])
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if len(text) > maxBytes {
		err = fmt.Errorf("%s is larger than the %d MiB that a configuration may have", path, maxBytes>>20)
	}
	return text, err
}

// readKeys decodes the text once more, since only a Decoder refuses unknown and repeated keys, and only a Node has lines.
func (f *File) readKeys(text []byte, top *yaml.Node) error {
	var typed struct {
		Follow []*logfeed.Config    `yaml:"follow"`
		Flags  map[string]yaml.Node `yaml:",inline"`
	}
	strict := yaml.NewDecoder(bytes.NewReader(text))
	strict.KnownFields(true)
	if err := strict.Decode(&typed); err != nil {
		return f.reword(err)
	}
	for key, value := range entries(top) {
		if key.Value != "follow" {
			f.settings = append(f.settings, setting{key.Value, key.Line, value})
			continue
		}
		for i, log := range typed.Follow {
			if log == nil {
				return f.errorf(value.Content[i].Line, "follow has an empty item")
			}
			f.Follow = append(f.Follow, *log)
			if err := logfeed.Check(f.Follow); err != nil {
				return f.errorf(value.Content[i].Line, "%w", err)
			}
		}
	}
	return nil
}

func (f File) errorf(line int, format string, args ...any) error {
	return fmt.Errorf("%s, line %d: %w", f.path, line, fmt.Errorf(format, args...))
}

// plainWords takes Go's types out of the YAML library's errors.
var plainWords = []string{
	"not found in type logfeed.Config", "is no key of a log", "not found in type logfeed.Metric", "is no key of a metric",
	"cannot unmarshal !!", "found ", "into []*logfeed.Config", "in place of a list of logs", "into []logfeed.Metric", "in place of a list of metrics",
	"into logfeed.Config", "in place of a log's keys", "into logfeed.Metric", "in place of a metric's keys",
	"into map[string]string", `in place of "name: value" pairs`, "into string", "in place of text", "into float64", "in place of a number",
}

// reword gives the first of the YAML library's complaints the form of this package's.
func (f File) reword(err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	if several, ok := errors.AsType[*yaml.TypeError](err); ok {
		message, _, _ = strings.Cut(strings.NewReplacer(plainWords...).Replace(several.Errors[0]), " in type ")
	}
	if strings.HasPrefix(message, "line ") {
		return fmt.Errorf("%s, %.300s", f.path, message)
	}
	return fmt.Errorf("%s: %.300s", f.path, message)
}

// Locate adds a line to an error that names a flag, if that is set in the file and not overruled.
func (f File) Locate(err error, overruled map[string]bool) error {
	if err == nil || f.path == "" || strings.HasPrefix(err.Error(), f.path) {
		return err
	}
	for _, flag := range regexp.MustCompile(`--[a-z-]+`).FindAllString(err.Error(), -1) {
		if s, found := f.find(flag[2:]); found && !overruled[s.name] {
			return f.errorf(s.line, "%w", err)
		}
	}
	return err
}

func (f File) find(name string) (setting, bool) {
	for _, s := range f.settings {
		if s.name == name {
			return s, true
		}
	}
	return setting{}, false
}
