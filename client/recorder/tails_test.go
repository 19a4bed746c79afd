package recorder

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

func TestATailThatMissesItsCloseCountsInItsMinuteAndInALiveAnswer(t *testing.T) {
	// To the sender, the epochs of a later hour have not closed yet. The agent says which have.
	future, past := time.Now().Truncate(time.Hour).Add(2*time.Hour), time.Now().Truncate(time.Hour).Add(-time.Hour)
	for _, c := range []struct {
		hour        time.Time
		epoch, open int64
		isShort     bool
		want        string
	}{
		{future, 2, 2, false, "1 in epoch 2; "},
		{future, 2, 3, false, "1 in epoch 3; "},
		{future, 2, 4, false, "1 dated 2 and late; "},
		{future, 5, 5, false, "1 in epoch 5; "},
		{future, 5, 6, false, "1 dated 5 and late; "},
		{past, 2, 9, false, "1 dated 2 and late; "},
		{future, 2, 3, true, "1 in epoch 3; a flag in epoch 3; "},
		{future, 5, 6, true, "1 dated 5 and late; a flag dated 5 and late; a flag in epoch 6; "},
	} {
		first, what, got := c.hour.Unix()/10, "", ""
		s := listening(t, func(w api.Readings) bool {
			switch {
			case w.Counters != nil:
				what = fmt.Sprint(w.Counters["orders"])
			case w.Incomplete != nil:
				what = "a flag"
			case w.Promise != nil:
				got += "a promise; "
			case w.Epoch != nil && *w.Epoch != first+c.open:
				return true
			case w.Epoch != nil:
				got += fmt.Sprintf("%s in epoch %d; ", what, c.open)
			default:
				got += fmt.Sprintf("%s dated %d%s; ", what, w.At.Unix()/10-first, map[bool]string{true: " and late"}[w.Late != nil])
			}
			return false
		})
		closes, orders := c.hour.Add(time.Duration(c.epoch+1)*usualEpoch), &metric{name: "orders", kind: counter}
		b := &batch{from: closes.Add(-lead / 2), to: closes.Add(-lead / 4), isTail: true}
		if b.put(orders, write{count: 1}); c.isShort {
			b.short = []*metric{orders}
		}
		if testtool.Must(t, s.deliver(t.Context(), b)); got != c.want {
			t.Errorf("a tail of epoch %d while %d is open: got %q, want %q", c.epoch, c.open, got, c.want)
		}
	}
}
