package cli

// This file says what a flag means when it is given twice. A list gains the further values. Any other flag
// refuses a second value, which would silently replace the first, unless it is a setting that may be overridden.
// A list that is given with one entry a line is the same as one that is given once for each line.

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"peerstat/internal/cli/config"
)

// overridable are the agent's settings that nobody gives twice to have both. The last wins, so that a wrapper can have defaults.
var overridable = []string{"name", "region", "network", "data-dir", "epoch", "expect", "statsd-signs", "log-format", "log-level"}

// refuseRepeats guards the flags of a command's subcommands. A list is a pflag.SliceValue, or says in its usage that it is repeatable.
func refuseRepeats(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		readListsByLine(cmd.Flags())
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if config.IsList(f) || f.NoOptDefVal != "" || cmd.Name() == "agent" && slices.Contains(overridable, f.Name) {
				return
			}
			f.Value = &single{Value: f.Value}
			if f.DefValue == "0s" { // Only for its own types does pflag know that this is not worth showing.
				f.DefValue = "0"
			}
		})
	}
}

// readListsByLine has the lists take each line of a value. pflag's own would keep only the first, or take all for one entry.
func readListsByLine(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		if list, ok := f.Value.(sliceValue); ok {
			f.Value = byLine{list}
			if f.DefValue == "[]" { // Only for its own types does pflag know that this is not worth showing.
				f.DefValue = ""
			}
		}
	})
}

type sliceValue interface {
	pflag.Value
	pflag.SliceValue
}

type byLine struct{ sliceValue }

func (l byLine) Set(text string) error { return eachLine(text, l.sliceValue.Set) }

// eachLine calls set with a text, or if that has several lines with each that is not blank or a comment. A selector in braces may span lines.
func eachLine(text string, set func(string) error) error {
	if !strings.ContainsAny(text, "\r\n") {
		return set(text)
	}
	entry := ""
	for line := range strings.FieldsFuncSeq(strings.TrimPrefix(text, "\ufeff"), func(r rune) bool { return r == '\r' || r == '\n' }) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		if entry += line; strings.Count(entry, "{") > strings.Count(entry, "}") {
			continue
		}
		if err := set(strings.TrimSuffix(entry, ",")); err != nil {
			return err
		}
		entry = ""
	}
	if entry != "" {
		return set(entry)
	}
	return nil
}

// single is a flag's value that can be given once.
type single struct {
	pflag.Value
	given *string
}

func (s *single) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errors.New("it takes one value, and has been given another already")
	}
	s.given = &text
	return s.Value.Set(text)
}

// pairs is a flag's value of NAME=VALUE pairs, in which a name has one value. Several may be given at once, as a line of CSV.
type pairs map[string]string

func (p *pairs) Set(text string) error { return eachLine(text, p.setLine) }

func (p *pairs) setLine(text string) (err error) {
	list := []string{strings.Trim(text, `"`)}
	if strings.Count(text, "=") > 1 {
		if list, err = csv.NewReader(strings.NewReader(text)).Read(); err != nil {
			return err
		}
	}
	for _, pair := range list {
		if name, value, found := strings.Cut(pair, "="); !found || p.SetPair(name, value) != nil {
			return fmt.Errorf("%.80q: write key=value, once for each key", pair)
		}
	}
	return nil
}

func (p *pairs) SetPair(name, value string) error {
	if earlier, given := (*p)[name]; given && earlier != value {
		return fmt.Errorf("%.80q has another value already", name)
	}
	if *p == nil {
		*p = pairs{}
	}
	(*p)[name] = value
	return nil
}

func (*pairs) String() string { return "" }

func (*pairs) Type() string { return "pairs" }
