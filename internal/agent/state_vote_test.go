//go:build linux

package agent

import "testing"

func TestStateIsSavedAsSoonAsTheVoteChanges(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	savesAtTick := func(revision int) bool {
		a.saver.outdated, a.saver.voteRevision, a.saver.expects = make(chan struct{}, 1), revision, a.node.FleetSize()
		a.tick()
		return len(a.saver.outdated) > 0
	}
	if savesAtTick(a.node.VoteRevision()) {
		t.Error("it saves though the vote is as it was")
	}
	if !savesAtTick(a.node.VoteRevision() - 1) {
		t.Error("a crash would restore an outdated vote")
	}
}
