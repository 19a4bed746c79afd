package endtoend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"peerstat/api"
)

func TestOneCommandRecordsManyMetricsWithTheirOwnLabels(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	answers := a.answersOf(t, func() {
		cmd := a.command("record", "--stdin", "--count-lines", "n[status]", "--sum", "bytes[route=1]=size", "--sum", "busy=rt*1000", "--distribution", "ms=rt*1000")
		cmd.Stdin = strings.NewReader("/a status=200 size=10 rt=0.029\n/a?x status=500 size=5 rt=-\n/b status=200 size=1 rt=1\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	})
	n, sum := observed(answers, "ms")
	got := fmt.Sprintln(a.totalsBy(t, answers, "n", "status"), a.totalsBy(t, answers, "bytes", "route"), a.totalsBy(t, answers, "bytes", "status"), counterTotal(answers, "busy"), n, sum)
	if got != "map[200:2 500:1] map[/a:15 /b:1] map[:16] 1029 2 1029\n" {
		t.Errorf("got %s", got)
	}
}

func TestAFieldsDifferentValuesAreCounted(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	answers := a.answersOf(t, func() {
		cmd := a.command("record", "--stdin", "--set", "users=user")
		cmd.Stdin = strings.NewReader("user=ann\nuser=-\nuser=\xff\nuser=\xfe\nuser=ann\nother=1\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	})
	if !slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Sets["users"].Distinct == 3 }) {
		t.Errorf("no answer has three users: %+v", answers)
	}
}

func TestBadMetricFlagsNameTheCause(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	for args, want := range map[string]string{
		"--sum bytes":            "write NAME=FIELD",
		"--sum b=1*x":            "not a finite number",
		"--sum b=1 --scale 8":    "--scale goes with --field",
		"--count-lines n[a":      "NAME[LABEL=FIELD",
		"--sum b=1 --sum b=2":    "different names",
		"--count-lines n[a,a=2]": "given twice",
	} {
		out, err := a.command(append([]string{"record", "--stdin"}, strings.Fields(args)...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %s", args, err, out)
		}
	}
}
