package limit

import (
	"encoding/binary"
	"testing"
	"time"

	"peerstat/internal/base/calendar"
	"peerstat/internal/base/clock"
	"peerstat/internal/base/disk"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

// earlierPostings is appendPostings of an earlier release, which ends with the rows.
func earlierPostings(b []byte, postings ...posting) []byte {
	b = appendPostings(b, postings)
	return b[:len(b)-1]
}

// A minority's 300 is booked, and an earlier release drops the withdrawal. A node that was away then brings the holding back.
func TestAHoldingFromBeforeARollbackCountsOnce(t *testing.T) {
	now, acme := at(0), subject("acme")
	unix, booked := int64(now.Wall/time.Second), posting{Subject: acme, standing: standing{booked: 300}}
	state := append(appendRank([]byte{formState, 0, 0}, rank{}), 0, 0)
	takes := func(body []byte) func(*Gate) error {
		return func(g *Gate) error {
			return NewService(Host{Epochs: clock.Epochs{Length: testEpoch}, Now: &now}, g).Handle(link.Sender{}, body)
		}
	}
	for name, learn := range map[string]func(*Gate) error{
		"the earlier release's file": func(g *Gate) error {
			return g.Ledger.Restore(disk.AppendFrame(nil, earlierPostings([]byte{recordFormat}, booked)), false, unix)
		},
		"the earlier release's page": takes(earlierPostings(state, booked)),
		"an upgraded peer's page":    takes(binary.AppendVarint(appendPostings(state, []posting{booked}), unix)),
	} {
		first, root := NewGate(testEpoch, 2), &NewGate(testEpoch, 3).Ledger
		testtool.Must(t, learn(first))
		testtool.Must(t, root.Restore(first.Ledger.Changes(true), false, unix+60))
		away, published := holderOf(acme)
		root.merge(published, true)
		for range lostAfter + 1 {
			changes, _ := root.publish(unix+60, true, everyKey)
			away.merge(changes, false)
		}
		if got, left := root.used(acme), away.shardOf(acme).accounts[acme].holdings.besides(0); got != 300 || left != 0 {
			t.Errorf("after %s the key has used %v, and the node that was away keeps a holding of %v", name, got, left)
		}

		later := &NewGate(testEpoch, 4).Ledger
		later.hold(acme, 1000, 200)
		published, _ = later.publish(unix+10, false, everyKey)
		if root.merge(published, true); root.used(acme) != 500 {
			t.Errorf("after %s a later holding of 200 brings the use to %v", name, root.used(acme))
		}
	}
}

// spentAfterANewPer returns a gate whose limit has gone from one period to another in the day's last hour, and whose key has then spent its quota.
func spentAfterANewPer(t *testing.T, from, to calendar.Unit) *Gate {
	g := gatePer(from)
	admitted(t, g, lateInTheDay, "other", 1, 1)
	g.use(rulesPer(to))
	if got := admitted(t, g, lateInTheDay, "acme", 1, 2000); got != 1000 {
		t.Fatalf("the key gets %d", got)
	}
	return g
}

const lateInTheDay = 11*time.Hour + time.Minute

func rulesPer(per calendar.Unit) []Rule {
	return []Rule{{Name: "api", Plan: Plan{Unlimited, 1000}, Per: per, Zone: time.UTC}}
}

func gatePer(per calendar.Unit) *Gate {
	g := NewGate(testEpoch, 1)
	g.use(rulesPer(per))
	g.setCaughtUp(true)
	return g
}

func TestAQuotaSpentAfterANewPerStaysSpentAtAHeal(t *testing.T) {
	large, lone := spentAfterANewPer(t, calendar.Hour, calendar.Day), gatePer(calendar.Day)
	admitted(t, lone, lateInTheDay, "other", 1, 1)
	large.Ledger.merge(lone.Ledger.differing(&checksums{}, 0, maxPage).postings, true)
	if got := admitted(t, large, lateInTheDay, "acme", 1, 2000); got != 0 {
		t.Errorf("the key gets %d more", got)
	}
}

// An earlier release looks for a key's use under its period's end.
func TestAQuotaSpentAfterANewPerStaysSpentAtARollback(t *testing.T) {
	g := spentAfterANewPer(t, calendar.Day, calendar.Hour)
	if got := g.Ledger.used(Subject{"api", "acme", int64(at(12*time.Hour).Wall / time.Second)}); got != 1000 {
		t.Errorf("an earlier release finds %v used", got)
	}
}
