package agent

import (
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

// The keeper is not running, so the request stays where it can be seen. TestASignOnIsSavedAtOnce goes on from there.
func TestANodeThatSignsOnAsksForASave(t *testing.T) {
	t.Parallel()
	cfg := Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()}
	first := start(t, cfg)
	awaitCount(t, first)
	crash(first)
	<-first.keeper.ended
	testtool.Must(t, store.NoteSignOff(first.keeper.dir))
	a := prepare(t, cfg)
	go a.writes.run()
	t.Cleanup(func() { crash(a) })
	eventually(t, a, "its own total has signed it on", func() (isOn bool) {
		a.drive(func(clock.Time) { isOn = !a.node.SignedOff() })
		return isOn
	})
	if len(a.keeper.signedOn) == 0 {
		t.Error("the sign-on waits for the next ordinary save")
	}
}
