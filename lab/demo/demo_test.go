package demo_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// session is the demo command as a user sees it.
type session struct {
	t     *testing.T
	cmd   *exec.Cmd
	keys  io.Writer
	lines *bufio.Scanner
}

func start(t *testing.T, args ...string) *session {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	t.Cleanup(cancel)
	argv := fleettest.Command(t, append([]string{"demo", "--seed", "1"}, args...)...)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	keys, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	return &session{t: t, cmd: cmd, keys: keys, lines: bufio.NewScanner(out)}
}

// await reads up to the next line that matches, and returns the match and its groups.
func (s *session) await(pattern string) []string {
	s.t.Helper()
	want := regexp.MustCompile(pattern)
	for s.lines.Scan() {
		s.t.Log(s.lines.Text())
		if match := want.FindStringSubmatch(s.lines.Text()); match != nil {
			return match
		}
	}
	s.t.Fatalf("no line matched %q", pattern)
	return nil
}

func (s *session) typeIn(text string) {
	if _, err := io.WriteString(s.keys, text); err != nil {
		s.t.Fatal(err)
	}
}

func (s *session) stall(d time.Duration) {
	_ = s.cmd.Process.Signal(syscall.SIGSTOP) // fails only if it has ended
	time.Sleep(d)
	_ = s.cmd.Process.Signal(syscall.SIGCONT)
}

func (s *session) exits(code int) {
	s.t.Helper()
	for s.lines.Scan() {
		s.t.Log(s.lines.Text())
	}
	if err := s.cmd.Wait(); s.cmd.ProcessState.ExitCode() != code {
		s.t.Errorf("ended with %v, want status %d", err, code)
	}
}

func (s *session) expectPage(url string) {
	s.t.Helper()
	reply, err := http.Get(url)
	if err != nil {
		s.t.Fatal(err)
	}
	defer reply.Body.Close() //nolint:errcheck // only read
	if kind := reply.Header.Get("Content-Type"); reply.StatusCode != http.StatusOK || !strings.HasPrefix(kind, "text/html") {
		s.t.Errorf("%s: %s, %s", url, reply.Status, kind)
	}
}

func TestAScriptedCutShowsBothSides(t *testing.T) {
	s := start(t, "--nodes", "20", "--epoch", "2s", "--cut", "iad", "--cut-after", "1", "--cut-for", "3", "--epochs", "7")
	s.await(`started 20 of 20 agents`)
	row := s.await(`all +converged +20 \(20\) +(\S+) \((\S+)\) +(\S+) \((\S+)\) +(\d+) \((\d+)\) +\d\.\d\d s +right`)
	if row[5] != row[6] {
		t.Errorf("the total is %s and the truth %s", row[5], row[6])
	}
	s.expectPage(s.await(`dashboard in iad +(http\S+)`)[1])
	s.expectPage(s.await(`dashboard outside +(http\S+)`)[1])
	s.await(`outside +partial +16 \(16\).* right`)
	s.await(`iad +partial +4 \(4\).* right`)
	s.await(`iad is connected again`)
	s.await(`all +converged +20 \(20\).* right`)
	s.await(`Every answer was right: \d+ checked, over the warm-up and 7 more epochs`)
	s.exits(0)
}

func TestAnAlertComesFromInsideACut(t *testing.T) {
	s := start(t, "--nodes", "8", "--epoch", "2s", "--loss", "0")
	s.await(`all +converged +8 \(8\)`)
	s.typeIn("cut iad\n")
	s.await(`posted the alert "CutOff".*"iad cannot reach the fleet. Its p99 is [\d.]+ ms."`)
	s.typeIn("heal\n")
	s.await(`"CutOff" is resolved for "iad"`)
	s.typeIn("quit\n")
	s.exits(0)
}

func TestAStallOfTheMachineBreaksNoPromise(t *testing.T) {
	testtool.Long(t)
	s := start(t, "--nodes", "8", "--epoch", "2s", "--loss", "0")
	nextEpoch := func() int {
		epoch, err := strconv.Atoi(s.await(`^(\d+) +all +converged +8 \(8\).* right`)[1])
		testtool.Must(t, err)
		return epoch
	}
	first := nextEpoch()
	s.stall(7 * time.Second) // past the deadline of a measured epoch
	s.await(`This machine stalled for`)
	for epoch := first; epoch < first+8; { // By then every epoch of the stall has been judged.
		epoch = nextEpoch()
	}
	s.typeIn("quit\n")
	s.await(`Every answer was right`)
	s.exits(0)
}

func TestTypedCommands(t *testing.T) {
	s := start(t, "--nodes", "8")
	s.expectPage(s.await(`dashboard +(http\S+)`)[1])
	for _, step := range [][2]string{
		{"regions\n", `^iad +2 +http`},
		{"heal\n", `No region is cut off`},
		{"cut atlantis\n", `no region "atlantis": the regions are iad, `},
		{"  CUT Iad \r\n", `iad is cut off`},
		{"cut iad\n", `iad is already cut off`},
		{"\x1b[2J\n", `^"\\x1b\[2J" is not a command`},
		{"heal\n", `iad is connected again`},
		{"quit\n", `Stopped before`},
	} {
		s.typeIn(step[0])
		s.await(step[1])
	}
	s.exits(0)
}

// timeout(1) signals its command and then the process group, so the command gets SIGTERM twice.
func TestARepeatedSIGTERMEndsItCleanly(t *testing.T) {
	s := start(t, "--nodes", "20", "--loss", "0.1")
	s.await(`first answer comes`)
	for range 10 {
		if err := s.cmd.Process.Signal(syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
	s.await(`Stopped before`)
	s.exits(0)
}

func TestBadFlagsAreExplained(t *testing.T) {
	for flags, want := range map[string]string{
		"--nodes 0":            `nodes must be from 1 to 5000`,
		"--loss 10":            `0\.1 is 10%`,
		"--epoch 0s":           `from 1s to 1h`,
		"--epoch 10ms":         `from 1s to 1h`,
		"--cut mars":           `no region "mars"`,
		"--cut iad --epochs 2": `the demo stops after 2`,
	} {
		t.Run(flags, func(t *testing.T) {
			s := start(t, strings.Fields(flags)...)
			s.await(want)
			s.exits(1)
		})
	}
}

// meddle keeps adding requests that the demo knows nothing of, which make the fleet's total differ from its truth.
func (s *session) meddle(between func()) {
	url := s.await(`dashboard +(http\S+)/`)[1]
	go func() {
		for ; s.t.Context().Err() == nil; between() {
			if reply, err := http.Post(url+"/v1/readings", "application/json", strings.NewReader(`{"counters":{"requests":1}}`)); err == nil {
				_ = reply.Body.Close()
			}
		}
	}()
}

func TestAStallExcusesNoWrongAnswer(t *testing.T) {
	s := start(t, "--nodes", "3", "--epoch", "2s", "--loss", "0")
	s.meddle(func() { // Every epoch meets a stall.
		s.stall(700 * time.Millisecond)
		time.Sleep(time.Second)
	})
	s.await(`This machine stalled for`)
	s.await(`BROKEN .*promise 1.*counter requests`)
	s.typeIn("quit\n")
	s.exits(3)
}

func TestAWrongAnswerFailsTheDemo(t *testing.T) {
	s := start(t, "--nodes", "3", "--epoch", "2s", "--epochs", "2")
	s.meddle(func() { time.Sleep(200 * time.Millisecond) })
	s.await(`BROKEN .*promise 1.*counter requests`)
	s.await(`some answers broke a promise, first in epoch \d+: promise 1`)
	s.exits(3)
}

func TestACutLeavesEarlierRowsAlone(t *testing.T) {
	// The cut comes between the first checked epoch's answer and its deadline, in a region with no seed.
	s := start(t, "--nodes", "20", "--loss", "0", "--cut", "fra", "--cut-after", "1", "--epochs", "2")
	s.await(`fra is cut off`)
	if next := s.await(`not converged|revised|Every answer was right`)[0]; next != "Every answer was right" {
		t.Errorf("a row said %q", next)
	}
	s.exits(0)
}
