package scrape

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func TestEverySignOfARestartFlagsAllTotals(t *testing.T) {
	const started, both = "\nprocess_start_time_seconds ", "counter a=%d incomplete; counter b=0 incomplete"
	for name, s := range map[string]script{
		"a new start time": {steps: [][2]string{
			{"a 0" + started + "@-900", "counter a=0"}, {"a 0" + started + "@5", fmt.Sprintf(both, 0)}, {"a 2" + started + "@5", "counter a=2"},
		}},
		"a fall": {steps: [][2]string{
			{"a 0", "counter a=0"}, {"a 9", "counter a=9"}, {"a 1", fmt.Sprintf(both, 0)},
			{"a 2", "counter a=0 incomplete"}, {"a 3", "counter a=0 incomplete"}, {"a 4", "counter a=1"},
		}},
		"a fall with a new _created": {steps: [][2]string{
			{"a 0\na_created @-900\nb 0", "counter a=0; counter b=0"}, {"a 9\na_created @-900\nb 0", "counter a=9; counter b=0"},
			{"a 1\na_created @15", fmt.Sprintf(both, 1)}, {"a 2\na_created @15", "counter a=1"},
		}},
		"a new _created alone": {steps: [][2]string{
			{"a 0\na_created @-900", "counter a=0"}, {"a 5\na_created @5", fmt.Sprintf(both, 5)}, {"a 6\na_created @5", "counter a=1"},
		}},
		"but not a reset in a process that goes on": {steps: [][2]string{
			{"a 0\na_created @-900" + started + "@-900", "counter a=0"}, {"a 5\na_created @5" + started + "@-900", "counter a=5 incomplete"},
		}},
		"a failed scrape of a page that declared the metric": {problem: codeFailed, steps: [][2]string{
			{"a 0\n# TYPE b counter\n", "counter a=0"}, {down, fmt.Sprintf(both, 0)},
		}},
	} {
		t.Run(name, func(t *testing.T) { s.run(t, newRig(t, "", "a,b")) })
	}
}

func TestATotalThatIsResetAllTheTimeSpoilsNoOtherForGood(t *testing.T) {
	for _, every := range []int{1, 2, 5} {
		r := newRig(t, "", "a,b")
		for i := range 60 {
			got := r.step(fmt.Sprintf("a %d\na_created @%d\nb %d", 1+i%every, 10*(i-i%every)-5, i))
			if i > 20 && !strings.HasSuffix(got, "counter b=1") {
				t.Fatalf("with a reset every %d, scrape %d gave %q", every, i+1, got)
			}
		}
		for range calmEpochs {
			r.step("a 9\na_created @585\nb 60")
		}
		if got := r.step("a 1\na_created @900\nb 60"); !strings.HasSuffix(got, "b=0 incomplete") {
			t.Errorf("a restart after a calm gave %q", got)
		}
	}
}

func TestATargetThatLeavesItsFileFlagsAllTotalsOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "targets.yml")
	idle := strings.TrimPrefix(serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "a 0\n") }), "http://")
	r := rigOf(t, Config{Files: []string{path}, Counters: []string{"a,b"}})
	for i, step := range [][2]string{{"- targets: [" + idle + "]", "counter a=0"}, {"[]", "counter a=0 incomplete; counter b=0 incomplete"}, {"[]", ""}} {
		testtool.Must(t, os.WriteFile(path, []byte(step[0]), 0o600))
		if got := r.serve(t.Context(), nil); got != step[1] {
			t.Errorf("file %d gave %q, want %q", i+1, got, step[1])
		}
	}
}

func TestFirstErrorsAreMissedWhileTheirTargetIsDown(t *testing.T) {
	script{problem: codeFailed, steps: [][2]string{
		{"requests 0", "counter requests=0"}, {down, "counter errors=0 incomplete; counter requests=0 incomplete"},
	}}.run(t, newRig(t, "", "errors,requests"))
}

func TestEachRestartOfACrashLoopFlagsAllTotals(t *testing.T) {
	r := newRig(t, "", "errors,requests")
	for i := range 3 * maxRestarts {
		got := r.step(fmt.Sprintf("requests 0\nprocess_start_time_seconds @%d", 10*i-5))
		if i > 0 && !strings.HasPrefix(got, "counter errors=0 incomplete") {
			t.Fatalf("restart %d gave %q", i, got)
		}
	}
}

func TestReloadsCostLittleHoweverOftenTheyCome(t *testing.T) {
	const every, reloads, rate = 10, 8, 100
	for name, c := range map[string]struct {
		dates string
		// lost is how many scrapes' growth a reload may cost.
		lost int
	}{
		"a start time with a prefix": {"\nhaproxy_process_start_time_seconds @%d", 1},
		"no start time":              {"\n# %d", 4}, // the fall, two doubted rises, and the one that passes the old total
	} {
		t.Run(name, func(t *testing.T) {
			r, counted := newRig(t, "", "a"), 0
			for i := range every * reloads {
				var grew int
				got := r.step(fmt.Sprintf("a %d"+c.dates+"\n", rate*(i%every)+rate/2, 10*(i-i%every)-5))
				_, err := fmt.Sscanf(got, "counter a=%d", &grew)
				if i > 0 && (err != nil || grew > rate || grew < rate && !strings.HasSuffix(got, "incomplete")) {
					t.Fatalf("scrape %d gave %q", i+1, got)
				}
				counted += grew
			}
			if counted < reloads*rate*(every-c.lost) {
				t.Errorf("it counts %d of %d", counted, reloads*rate*every)
			}
		})
	}
}

func TestAnotherProcesssStartTimeIsNoRestart(t *testing.T) {
	const before, own = "child_process_start_time_seconds @%d\n", "process_start_time_seconds @-900\n"
	for _, page := range []string{before + own, own + before} {
		script{steps: [][2]string{{fmt.Sprintf(page, -5) + "a 0", "counter a=0"}, {fmt.Sprintf(page, 5) + "a 4", "counter a=4"}}}.run(t, newRig(t, "", "a"))
	}
}
