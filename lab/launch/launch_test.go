package launch_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/launch"
)

func TestTheBannerIsFoundAmongOtherLines(t *testing.T) {
	const banner = `INFO agent started name="a http=b" boot=7 bind=127.0.0.1:1 advertise=10.0.0.1:2 http=127.0.0.1:3`
	log := &launch.Log{Limit: 5}
	p, err := launch.Start(launch.Command(0, "sh", "-c", `echo bind=x; echo "$0" >&2; printf 'the end'`, banner), log)
	testtool.Must(t, err)
	<-p.Alive.Done()
	b, err := p.Listening(t.Context())
	if want := (launch.Banner{Bind: "127.0.0.1:1", Advertise: "10.0.0.1:2", HTTP: "127.0.0.1:3", Boot: 7, At: b.At}); err != nil || b != want {
		t.Errorf("got %+v, %v", b, err)
	}
	if log.String() != "e end" {
		t.Errorf("the log keeps %q", log)
	}
}

// The child holds the output open, so Kill returns only if it has gone too.
func TestKillEndsAProcessWithItsChildren(t *testing.T) {
	var log launch.Log
	p, err := launch.Start(launch.Command(1, "sh", "-c", "sleep 3600 & echo forked; wait"), &log)
	testtool.Must(t, err)
	testtool.Eventually(t, func() (bool, string) { return log.String() == "forked\n", "the shell has not forked" })
	p.Kill()
	if _, err := p.Listening(t.Context()); !errors.Is(err, launch.ErrExited) {
		t.Errorf("got %v", err)
	}
}

func TestItImportsNothingOfPeerstat(t *testing.T) {
	imports, err := exec.Command("go", "list", "-f", "{{.Imports}}").Output()
	if err != nil || strings.Contains(string(imports), "peerstat/") {
		t.Errorf("it imports %s, %v", imports, err)
	}
}
