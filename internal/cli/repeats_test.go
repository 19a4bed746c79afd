package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"peerstat/internal/testtool"
)

func TestEveryListTakesOneEntryALine(t *testing.T) {
	for _, text := range []string{"1\n2\n3", "\ufeff1\r\n2\r\n3\r\n", "1\r2\r3", "# seeds\n 1,\n\n 2,\n 3 \n"} {
		root := Root(AgentCommand(nil))
		refuseRepeats(root)
		for _, cmd := range root.Commands() {
			cmd.Flags().VisitAll(func(f *pflag.Flag) {
				if list, ok := f.Value.(pflag.SliceValue); ok {
					if err := f.Value.Set(text); err != nil || strings.ReplaceAll(fmt.Sprint(list.GetSlice()), ".000000", "") != "[1 2 3]" {
						t.Errorf("%s --%s %q gives %q, %v", cmd.Name(), f.Name, text, list.GetSlice(), err)
					}
				}
			})
		}
	}
}

func TestAFilesListMayBeATextWithOneEntryALine(t *testing.T) {
	o, err := configure(t, `
join: |
  a
  b,c
label: |
  version=2
  site=shop
scrape-counter: |
  errors=n{
    code=~"5..",
    a="b"}
  all=n
`)
	testtool.Must(t, err)
	counters := o.flags.Lookup("scrape-counter").Value.(pflag.SliceValue).GetSlice()
	if !slices.Equal(o.agent.Join, []string{"a", "b", "c"}) || !maps.Equal(o.labels, pairs{"version": "2", "site": "shop"}) ||
		!slices.Equal(counters, []string{`errors=n{code=~"5..",a="b"}`, "all=n"}) {
		t.Errorf("got %q, %q and %q", o.agent.Join, o.labels, counters)
	}
}
