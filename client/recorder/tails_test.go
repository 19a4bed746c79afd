package recorder

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

func TestATailThatMissesItsCloseCountsInItsMinuteAndInALiveAnswer(t *testing.T) {
	hour := time.Now().Truncate(time.Hour)
	for _, c := range []struct {
		kind        kind
		epoch, open int64
		isShort     bool
		want        string
	}{
		{counter, 2, 2, false, "1 in epoch 2; "},
		{counter, 2, 3, false, "1 in epoch 3; "},
		{counter, 2, 4, false, "1 dated 2 and late; "},
		{counter, 5, 5, false, "1 in epoch 5; "},
		{counter, 5, 6, false, "1 dated 5 and late; "},
		{counter, 2, 360, false, "1 dated 2 and late; "},
		{counter, 2, 3, true, "1 in epoch 3; a flag in epoch 3; "},
		{counter, 5, 6, true, "1 dated 5 and late; a flag in epoch 6; a flag dated 5 and late; "},
		{counter, 2, 4, true, "1 dated 2 and late; a flag in epoch 4; a flag dated 2 and late; "},
		{set, 5, 5, false, "[ann] in epoch 5; "},
		{set, 2, 3, false, "[ann] in epoch 3; "},
		{set, 2, 4, false, "a flag in epoch 4; [ann] dated 2 and late; "},
		{set, 5, 6, false, "a flag in epoch 6; [ann] dated 5 and late; "},
	} {
		// The sender learns of the close from the agent, or from its own clock.
		for _, now := range []int64{c.epoch, c.open} {
			first, what, got := hour.Unix()/10, "", ""
			orders := &metric{name: "orders", kind: c.kind}
			s := listening(t, func(w api.Readings) bool {
				switch {
				case w.Counters != nil:
					what = fmt.Sprint(w.Counters["orders"])
				case w.Sets != nil:
					what = fmt.Sprint(w.Sets["orders"])
				case w.Incomplete != nil && fmt.Sprint(*w.Incomplete) == fmt.Sprint(namesOf(orders)):
					what = "a flag"
				case w.Promise != nil:
					got += "a promise; "
				case w.Epoch != nil && *w.Epoch != first+c.open:
					what = ""
					return true
				case w.At.IsZero():
					got, what = got+fmt.Sprintf("%s in epoch %d; ", what, c.open), ""
				default:
					got, what = got+fmt.Sprintf("%s dated %d%s; ", what, w.At.Unix()/10-first, map[bool]string{true: " and late"}[w.Late != nil]), ""
				}
				return false
			})
			s.now = func() time.Time { return hour.Add(time.Duration(now+1)*usualEpoch - lead/8) }
			closes := hour.Add(time.Duration(c.epoch+1) * usualEpoch)
			b := &batch{from: closes.Add(-lead / 2), to: closes.Add(-lead / 4), isTail: true}
			if b.put(orders, write{count: 1, members: []string{"ann"}}); c.isShort {
				b.short = []*metric{orders}
			}
			if testtool.Must(t, s.deliver(t.Context(), b)); got != c.want {
				t.Errorf("a tail of epoch %d, sent in %d while %d is open: got %q, want %q", c.epoch, now, c.open, got, c.want)
			}
		}
	}
}
