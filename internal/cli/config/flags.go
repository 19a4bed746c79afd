package config

// This file gives a file's values to the flags.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// Values has what a file gives to each flag, as it would stand on a command line.
type Values map[string][]string

// Pairs is a flag's value that may be written as a mapping.
type Pairs interface {
	SetPair(name, value string) error
}

// IsList reports whether a flag takes several values.
func IsList(f *pflag.Flag) bool {
	_, isSlice := f.Value.(pflag.SliceValue)
	return isSlice || strings.Contains(f.Usage, "repeatable")
}

// Apply sets the flags that the file names, and returns the names that it skipped as overruled.
func (f File) Apply(flags *pflag.FlagSet, overruled map[string]bool) (values Values, skipped []string, err error) {
	values = Values{}
	for _, s := range f.settings {
		flag := flags.Lookup(s.name)
		switch {
		case slices.Contains([]string{"config", "check", "help"}, s.name):
			return nil, nil, f.errorf(s.line, "%s belongs on the command line", s.name)
		case flag == nil:
			return nil, nil, f.errorf(s.line, "%.60q is not a setting: %s", s.name, advice(flags, s.name))
		case overruled[s.name]:
			skipped = append(skipped, s.name)
		default:
			if values[s.name], err = f.set(flag, s); err != nil {
				return nil, nil, err
			}
			flag.Changed = true
		}
	}
	return values, skipped, nil
}

func advice(flags *pflag.FlagSet, unknown string) string {
	name := strings.TrimLeft(strings.ReplaceAll(strings.ToLower(unknown), "_", "-"), "-")
	for _, meant := range []string{name, strings.TrimSuffix(name, "s")} {
		if flags.Lookup(meant) != nil {
			return "write " + meant
		}
	}
	return "the keys are follow, limits, and the flags in 'peerstat agent --help'"
}

// set gives a flag its value, or each item of a list, or each pair of a mapping.
func (f File) set(flag *pflag.Flag, s setting) (texts []string, err error) {
	one := func(prefix string, node *yaml.Node, set func(string) error) {
		if err != nil {
			return
		}
		if texts, err = append(texts, prefix+node.Value), setScalar(node, set); err != nil {
			err = f.errorf(node.Line, "%s: %w", s.name, err)
		}
	}
	switch pairs, takesPairs := flag.Value.(Pairs); {
	case s.value.Kind == yaml.MappingNode && takesPairs:
		for _, pair := range entries(s.value) {
			one(pair.name+"=", pair.value, func(text string) error { return pairs.SetPair(pair.name, text) })
		}
	case s.value.Kind == yaml.SequenceNode && IsList(flag):
		if slice, hasDefault := flag.Value.(pflag.SliceValue); hasDefault {
			err = slice.Replace(nil)
		}
		for _, item := range s.value.Content {
			one("", resolve(item), flag.Value.Set)
		}
	default:
		one("", s.value, flag.Value.Set)
	}
	return texts, err
}

// setScalar passes on a value as it is written, so that 010, 1.10 and no stay text.
func setScalar(node *yaml.Node, set func(string) error) error {
	switch {
	case node.Kind != yaml.ScalarNode:
		return errors.New("want one value here, and no list or mapping; put text in quotes if it has a bracket or a colon")
	case isNull(node):
		return errors.New(`the value is missing; write "" for an empty one`)
	}
	if err := set(node.Value); err != nil {
		return fmt.Errorf("%.80q is not valid: %.300s", node.Value, err)
	}
	return nil
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
