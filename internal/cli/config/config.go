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
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/protocol/limit"
)

const maxBytes = 1 << 20

// File is what a file said when it was read. The zero value says nothing.
type File struct {
	// These settings have no flags.
	Follow []logfeed.Config
	Limits []limit.Rule

	path     string
	settings []setting
}

// setting is a key in the file, with its value.
type setting struct {
	name  string
	line  int
	value *yaml.Node
}

// Read checks a file's form, its logs and its limits. Apply checks the rest.
func Read(path string) (File, error) {
	text, err := readText(path)
	if err != nil {
		return File{}, err
	}
	return Parse(path, text)
}

// Parse is Read for a file's text.
func Parse(path string, text []byte) (File, error) {
	f := File{path: path}
	var top *yaml.Node
	for documents := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := documents.Decode(&document); {
		case errors.Is(err, io.EOF) && top == nil:
			return f, nil
		case errors.Is(err, io.EOF):
			err = f.readKeys(top)
			return f, err
		case err != nil:
			return File{}, f.reword(err)
		case isEmpty(document):
		case top != nil:
			return File{}, f.errorf(document.Line, "a second document begins here: remove the ---")
		default:
			top = document.Content[0]
		}
	}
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

func (f *File) readKeys(top *yaml.Node) error {
	if top.Kind != yaml.MappingNode {
		return f.errorf(top.Line, `write each setting as "name: value", such as "region: fra"`)
	}
	// The library refuses repeated keys, bad merges, and aliases that loop or multiply.
	if err := top.Decode(new(any)); err != nil {
		return f.reword(err)
	}
	lists := map[string]reader{"follow": f.addLog, "limits": f.addLimit}
	for _, s := range entries(top) {
		if add, isList := lists[s.name]; !isList {
			f.settings = append(f.settings, s)
		} else if err := f.eachItem(s, add); err != nil {
			return err
		}
	}
	return nil
}

// entries returns a mapping's keys and values, and then those that it merges in with << and does not have itself.
func entries(mapping *yaml.Node) (all []setting) {
	var merged []setting
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch key, value := resolve(pair[0]), resolve(pair[1]); {
		case key.ShortTag() != "!!merge":
			all = append(all, setting{key.Value, key.Line, value})
		case value.Kind == yaml.SequenceNode:
			for _, item := range value.Content {
				merged = append(merged, entries(resolve(item))...)
			}
		default:
			merged = append(merged, entries(value)...)
		}
	}
	for _, m := range merged {
		if !slices.ContainsFunc(all, func(s setting) bool { return s.name == m.name }) {
			all = append(all, m)
		}
	}
	return all
}

func (f File) errorf(line int, format string, args ...any) error {
	return fmt.Errorf("%s, line %d: %w", f.path, line, fmt.Errorf(format, args...))
}

// reword gives the first of the YAML library's complaints the form of this package's.
func (f File) reword(err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	if several, ok := errors.AsType[*yaml.TypeError](err); ok {
		message = several.Errors[0]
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
