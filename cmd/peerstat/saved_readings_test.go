package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// The last agent of an upgrade or a rollback has only its disk. The old release saves its readings with its state, and reads no log.
func TestTheLastReadingsBeforeAnUpgradeOrARollbackSettle(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	builds := os.Getenv(releasedVariable)
	if builds == "" {
		t.Skipf("set %s to a folder that has a build named %s", releasedVariable, lastRelease)
	}
	command := newNetwork(t, 0).command("--epoch", "2s", "--data-dir", t.TempDir())
	old := append([]string{filepath.Join(builds, lastRelease)}, command[1:]...)
	for i, release := range [][]string{command, old} {
		a := launch(t, nil, release...).awaitStart()
		eventually(t, "a write is confirmed", func() bool {
			_, receipt := a.do("POST", "/v1/readings", fmt.Sprintf(`{"labels":{"route":"/"},"counters":{"c":%d}}`, 1+9*i))
			return strings.Contains(receipt, `"counted":true`)
		})
		a.stop()
	}
	successor := launch(t, nil, command...).awaitStart()
	end := time.Now().Truncate(time.Minute).Add(time.Minute)
	time.Sleep(time.Until(end))
	var window api.Answer
	for limit := end.Add(2 * time.Minute); window.Counters["c"].Sum.String() != "11"; time.Sleep(time.Second) {
		_, text := successor.do("GET", "/v1/answer?window=10m&end="+end.UTC().Format(time.RFC3339), "")
		if json.Unmarshal([]byte(text), &window) != nil || time.Now().After(limit) {
			t.Fatalf("want 11 in %s", text)
		}
	}
}
