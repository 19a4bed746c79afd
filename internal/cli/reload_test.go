package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"peerstat/internal/testtool"
)

func configure(t testing.TB, text string, args ...string) (*agentOptions, error) {
	o := new(agentOptions)
	o.declare(pflag.NewFlagSet("", pflag.ContinueOnError))
	testtool.Must(t, o.flags.Parse(append(args, "--config", testtool.File(t, text))))
	return o, o.config.load(o.flags)
}

func TestAFileSetsTheFlagsThatWereNotGiven(t *testing.T) {
	o, err := configure(t, `
name: 010
region: &site no
network: ignored
epoch: 2s
data-dir: ""
profiles: true
join: [a, "b:1,c"]
otlp-resource: []
counter-scale: {cpu: 1000}
scrape-counter:
  - errors=n{code=~"5..",a="b"}
label: {version: 1.10, site: *site, note: 'a=b,"c"'}
follow:
  - path: /log
    metrics: [{count-lines: lines}]
`, "--network", "given")
	testtool.Must(t, err)
	if a := o.agent; a.Name != "010" || a.Region != "no" || a.Network != "given" || a.Epoch != 2*time.Second || !slices.Equal(a.Join, []string{"a", "b:1", "c"}) {
		t.Errorf("the agent has %+v", a)
	}
	if !maps.Equal(o.labels, pairs{"version": "1.10", "site": "no", "note": `a=b,"c"`}) || !o.profiles || !o.flags.Changed("data-dir") ||
		!slices.Equal(o.config.skipped, []string{"network"}) || len(o.config.file.Follow) != 1 {
		t.Errorf("the options are %+v", o)
	}
	for name, want := range map[string]string{"otlp-resource": "[]", "counter-scale": "cpu=1000", "scrape-counter": `["errors=n{code=~""5.."",a=""b""}"]`} {
		if got := o.flags.Lookup(name).Value.String(); got != want {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}

var fileErrors = map[string]string{
	"":                             "<nil>",
	"---\n# nothing\n":             "<nil>",
	"\ufeffname: a\r\nfollow:\r\n": "<nil>",
	"name: a\nkey_file: k":         `line 2: "key_file" is not a setting: write key-file`,
	"labels:\n  a: b":              `line 1: "labels" is not a setting: write label`,
	"name: a\n\nname: b":           `line 3: mapping key "name" already defined at line 1`,
	"name: a\nepoch: 10":           `line 2: epoch: "10" is not valid: time: missing unit`,
	"name: [a, b]":                 "line 1: name: want one value",
	"join: {a: b}":                 "line 1: join: want one value",
	"name:\nregion: a":             "line 1: name: the value is missing",
	"drop-label:\n- a\n- ^b":       `line 3: drop-label: "^b" is not valid`,
	"label:\n  a: 1\n  a: 2":       `line 3: mapping key "a" already defined at line 2`,
	"check: true":                  "line 1: check belongs on the command line",
	"PEERSTAT_NAME=a":              `line 1: write each setting as "name: value"`,
	"name: a\n---\nname: b":        "line 2: a second document",
	"name: a\nregion: b: c":        "line 2: mapping values are not allowed",
	"follow: /log":                 "line 1: follow: want a list here",
	"follow:\n-\n":                 `line 2: follow: want "name: value" pairs here`,
	"follow:\n- path: /a\n  x: 1":  `line 3: "x" is no key of a log`,
	"follow:\n- {path: /a, metrics: [count-lines: n]}\n- path: /b": `line 3: the log "/b": a log needs 1 to`,
	strings.Repeat("#", 1<<20+1):                                   "larger than the 1 MiB",
}

func TestAFilesErrorsNameTheLineAndTheCause(t *testing.T) {
	for text, want := range fileErrors {
		if _, err := configure(t, text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.80q gives %v, want %s", text, err, want)
		}
	}
}

func FuzzNoFileCausesAPanic(f *testing.F) {
	for text := range fileErrors {
		f.Add(text[:min(len(text), 100)])
	}
	f.Add("<<: {follow: [{path: /a}]}\nfollow: []")
	f.Fuzz(func(t *testing.T, text string) {
		if o, err := configure(t, text); err != nil && !strings.HasPrefix(err.Error(), o.config.path) {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}
