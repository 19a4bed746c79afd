package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

// switchOff makes one method of the engine return at once, and names the scripted failure that must then go wrong.
type switchOff struct {
	method string
	// when is a further condition, and result what the method returns.
	when, result string
	// need is the start of a name in needs.
	need string
}

var switchOffs = map[string]switchOff{
	"revisions":     {method: "make", when: "&& r.total != nil", need: "supplements"},
	"polls":         {method: "stepPolls", need: "polling"},
	"stand-ins":     {method: "standsIn", result: "false", need: "stand-ins"},
	"rumours":       {method: "stepRumours", need: "rumours"},
	"search":        {method: "stepSearch", need: "search:"},
	"the backstop":  {method: "overdue", result: "false", need: "the backstop"},
	"ways out":      {method: "mayJoin", result: "false", need: "a way out"},
	"bridges":       {method: "bridgeTo", need: "floods"},
	"the last call": {method: "withhold", need: "the last call"},
	"seals":         {method: "mark", when: "&& sealed", need: "sealing"},
	"recounts":      {method: "lose", need: "recounts: a region"},
	"stalled heads": {method: "stalled", result: "false", need: "recounts: a region"},
}

// TestEachRuleIsNeeded shows that the scripted failures test something, and that the engine has no idle rule.
// The engine has no switches, so the test builds a copy that has.
func TestEachRuleIsNeeded(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	program := filepath.Join(t.TempDir(), "faults.test")
	if text, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlayWithSwitches(t), "-o", program).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	within(t, switchOffs, func(t *testing.T, off switchOff) {
		cmd := exec.Command(program, fmt.Sprint("-seed=", *seed), "-test.run=^TestScriptedFailures$/^"+strings.ReplaceAll(off.need, " ", "_"))
		cmd.Env = append(os.Environ(), "WITHOUT="+off.method)
		text, _ := cmd.CombinedOutput() // a panic fails too, so the output decides
		missed := regexp.MustCompile(`fleet \d+: .*`).Find(text)
		if missed == nil {
			t.Fatalf("no fleet misses %q without the rule:\n%s", off.need, text)
		}
		t.Logf("without the rule, %s", missed)
	})
}

// overlayWithSwitches returns a file for go's -overlay, with which the variable WITHOUT turns a method off.
func overlayWithSwitches(t *testing.T) string {
	engine, err := filepath.Abs("../../internal/protocol/rollcall")
	testtool.Must(t, err)
	paths, err := filepath.Glob(filepath.Join(engine, "*.go"))
	testtool.Must(t, err)
	dir := t.TempDir()
	save := func(name string, text []byte) string {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
		return filepath.Join(dir, name)
	}
	variable := []byte(`package rollcall; import "os"; var methodOff = os.Getenv("WITHOUT")`)
	replaced, switches := map[string]string{filepath.Join(engine, "switch.go"): save("switch.go", variable)}, 0
	for _, path := range paths {
		text, err := os.ReadFile(path)
		testtool.Must(t, err)
		for _, off := range switchOffs {
			opening := regexp.MustCompile(`(?m)^func \(r \*round\) ` + off.method + `\(.*\{$`)
			switches += len(opening.FindAll(text, -1))
			text = opening.ReplaceAll(text, fmt.Appendf(nil, "$0 if methodOff == %q %s { return %s }", off.method, off.when, off.result))
		}
		replaced[path] = save(filepath.Base(path), text)
	}
	if switches != len(switchOffs) {
		t.Fatalf("the engine has only %d of the %d methods to switch off", switches, len(switchOffs))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replaced})
	testtool.Must(t, err)
	return save("overlay.json", overlay)
}
