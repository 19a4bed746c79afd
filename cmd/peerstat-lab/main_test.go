package main

import (
	"regexp"
	"strings"
	"testing"

	"peerstat/internal/cli"
)

func execute(line string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	root := rootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&out)
	root.SetErr(&errs)
	return cli.Execute(root), out.String(), errs.String()
}

func TestBenchPrintsItsOwnCommandFirstAndTheFiguresLast(t *testing.T) {
	code, out, errs := execute("bench --nodes 20 --epochs 1 --seed 1")
	lines := strings.Split(strings.TrimSpace(out), "\n")
	n := len(lines)
	if code != 0 || !strings.HasPrefix(lines[n-2], "wait: p99 ") || !strings.HasPrefix(lines[n-1], "bytes: mean ") {
		t.Fatalf("exit %d:\n%s%s", code, out, errs)
	}
	_, again, _ := execute(strings.TrimPrefix(lines[0], "peerstat-lab "))
	if !strings.HasSuffix(again, lines[n-2]+"\n"+lines[n-1]+"\n") {
		t.Errorf("the printed command gives other figures:\n%s%s", out, again)
	}
}

func TestTheDaysOfOverloadSayWhatTheyRunAndWhatNodesSend(t *testing.T) {
	for day, want := range map[string]string{
		"cold":               "--cost 800µs --spike 1 --slow 1 --per-core 125 --batch=true --cold=true",
		"unequal":            "--cost 600µs --spike 1 --slow 2 --per-core 100 --batch=true --cold=true",
		"queue":              "--capacity 600",
		"loss --per-core 20": "--cost 170µs --spike 1 --slow 1 --per-core 20 --batch=true --cold=false",
	} {
		code, out, errs := execute("bench --nodes 20 --epochs 1 --seed 1 --day " + day)
		if code != 0 || !strings.Contains(out, want) || !regexp.MustCompile(`\nepoch +all .* offer`).MatchString(out) {
			t.Errorf("%s: exit %d:\n%s%s", day, code, out, errs)
		}
	}
}

func TestStarvedDayNamesTheShortEpochsAndExcusesThem(t *testing.T) {
	// For ten seconds the whole fleet handles two events.
	const starved = "bench --day starved --nodes 12 --per-core 12 --cost 5ms --spike 1000 --series-per-node 1 --seed 1"
	code, out, errs := execute(starved)
	if code != 0 || !regexp.MustCompile(`whole: [5-8] of 8 epochs, in \S+ datagrams a node(; not whole:( [345])+)?\n`).MatchString(out) {
		t.Fatalf("exit %d:\n%s%s", code, out, errs)
	}
	// An epoch of 5 s closes and is final within those, so no engine can make it whole.
	code, out, errs = execute(starved + " --epoch 5s --epochs 14")
	if code != 0 || !regexp.MustCompile(`whole: 1[0-3] of 14 epochs, in \S+ datagrams a node; not whole:( 8)? 9( 10)?( 11)?\n`).MatchString(out) {
		t.Fatalf("exit %d:\n%s%s", code, out, errs)
	}
	command, _, _ := strings.Cut(strings.TrimPrefix(out, "peerstat-lab "), "\n")
	_, figures, _ := strings.Cut(out, "\nwhole: ")
	if _, again, _ := execute(command); !strings.HasSuffix(again, figures) {
		t.Errorf("the printed command gives other figures:\n%s%s", out, again)
	}
}

func TestBrokenPromiseFailsTheBench(t *testing.T) {
	code, out, _ := execute("bench --engine pushsum --day loss --nodes 20 --epochs 1 --seed 1")
	if code != 1 || !strings.Contains(out, "BROKEN") {
		t.Errorf("push-sum under loss exits %d:\n%s", code, out)
	}
}

func TestFuzzReplaysOneSchedule(t *testing.T) {
	_, out, errs := execute("fuzz --schedules 1 --seed 3")
	for _, want := range []string{"seed 3: ", "wait: p99", "1 schedules, "} {
		if !strings.Contains(out, want) {
			t.Errorf("no %q in:\n%s%s", want, out, errs)
		}
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	for line, want := range map[string]string{
		"bench --on cloud":                       "sim or processes",
		"bench --engine warp":                    "unknown engine",
		"bench --loss 10":                        "0.1 is 10%",
		"bench --epochs 0":                       "above zero",
		"bench --nodes 1000000000":               "nodes must be",
		"bench --cores 100000":                   "--cores",
		"bench --mbit -1":                        "bandwidth",
		"bench --series 5":                       "series must be",
		"bench --series 100 --series-per-node 1": "not both",
		"bench --series-per-node -1":             "series per node",
		"bench --spike 10":                       "cost of an event",
		"bench --day starved --spike 0.5":        "spike must be",
		"bench --day starved --per-core -1":      "per core",
		"bench --day starved --on processes":     "only in the simulator",
		"grid --role king":                       "--role",
		"grid --at=1m":                           "--at",
		"fuzz --mode wild":                       "--mode",
		"fuzz --schedules 0":                     "at least 1",
	} {
		if code, _, errs := execute(line); code == 0 || !strings.Contains(errs, want) {
			t.Errorf("%s exits %d with %q", line, code, errs)
		}
	}
}

func TestGridPrintsACommandThatReplaysARun(t *testing.T) {
	_, out, errs := execute("grid --nodes 30 --role cell --kind dead,slow --at=0s --latecomer=true --seed 5")
	line := regexp.MustCompile(`first (\S+ s), lag .*: peerstat-lab (grid .*)`).FindStringSubmatch(out)
	if line == nil || !strings.Contains(out, "2 runs, ") {
		t.Fatalf("%s%s", out, errs)
	}
	if _, again, _ := execute(line[2]); !strings.Contains(again, "\nfirst: p99 "+line[1]) {
		t.Errorf("%s gives other figures:\n%s", line[0], again)
	}
}
