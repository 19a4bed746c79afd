package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"peerstat/api"
)

// The last new agent of a rollback has only its disk, and it hears the old ones.
func TestReadingsSavedInARollbackAreCountedByTheOldRelease(t *testing.T) {
	t.Parallel()
	builds := os.Getenv(releasedVariable)
	if builds == "" {
		t.Skipf("set %s to a folder that has a build named %s", releasedVariable, lastRelease)
	}
	const epochLength = 12 * time.Second
	old, n := filepath.Join(builds, lastRelease), newNetwork(t, 0)
	command := n.command("--epoch", epochLength.String(), "--data-dir", t.TempDir())
	last := launch(t, nil, command...).awaitStart()
	stranger := launch(t, nil, append([]string{old}, n.command("--epoch", epochLength.String(), "--join", last.bind)[1:]...)...)
	last.Await(t, "another datagram format")
	// The old release counts saved readings only if it starts over 4 s before their close, whichever release saved them.
	time.Sleep(epochLength - time.Duration(time.Now().UnixNano())%epochLength)
	var receipt string
	eventually(t, "a write is confirmed", func() bool {
		_, receipt = last.do("POST", "/v1/readings", `{"counters":{"c":7}}`)
		return strings.Contains(receipt, `"counted":true`)
	})
	last.stop()
	stranger.Kill()
	successor := launch(t, nil, append([]string{old}, command[1:]...)...).awaitStart()
	epoch, _, _ := strings.Cut(strings.TrimPrefix(receipt, `{"epoch":`), ",")
	if a := get[api.Answer](successor, "/v1/answer?epoch=%s&wait=25s", epoch); a.Counted != 1 || a.Counters["c"].Sum.String() != "7" {
		t.Errorf("the old release says %+v", a)
	}
}
