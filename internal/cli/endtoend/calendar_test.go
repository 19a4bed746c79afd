package endtoend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestADayInKathmanduHasJustItsOwnWrites(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const name = "Asia/Kathmandu"
	zone, err := time.LoadLocation(name)
	testtool.Must(t, err)
	year, month, day := time.Now().In(zone).AddDate(0, 0, -3).Date()
	midnight, a := time.Date(year, month, day, 0, 0, 0, 0, zone), countedAgent(t)
	for i, after := range []time.Duration{-time.Second, 0, 12 * time.Hour, 24*time.Hour - time.Second, 24 * time.Hour} {
		write := api.Readings{At: midnight.Add(after), Counters: map[string]uint64{"hits": 1 << i}, Distributions: map[string][]float64{"wait": {1}}}
		if receipt, err := a.client.Record(t.Context(), write); err != nil || !receipt.Counted {
			t.Fatalf("got %+v, %v", receipt, err)
		}
	}
	// The days around it show that all the writes have settled.
	around := client.Query{Start: client.StartOn(year, month, day-1), End: client.EndBefore(year, month, day+2), Step: 24 * time.Hour, Zone: name}
	testtool.Within(t, 3*time.Minute, func() (bool, string) {
		time.Sleep(time.Second)
		days, err := a.client.History(t.Context(), around)
		return len(days) == 3 && counterTotal(days[:1], "hits") == 1 && counterTotal(days[1:2], "hits") == 14 && counterTotal(days[2:], "hits") == 16, fmt.Sprint(days, err)
	})

	flags := []string{"answer", "--start", midnight.Format(time.DateOnly), "--window", "1d", "--tz", name}
	for _, c := range []struct{ args, want []string }{
		{flags, []string{"From " + midnight.Format(time.RFC3339) + " to " + midnight.AddDate(0, 0, 1).Format(time.RFC3339), "Only counters are shown", " 14 "}},
		{append(flags, "wait"), []string{"Only counters are kept by the quarter-hour, and wait is a distribution"}},
		{[]string{"answer", "--month", "this", "--tz", "Kathmandu"}, []string{"want a time zone's name"}},
		{[]string{"answer", "--start", "2200-01-01"}, []string{"starts in the future"}},
	} {
		testtool.Eventually(t, func() (bool, string) {
			out, _ := a.command(c.args...).CombinedOutput() // A backfill's window is partial, which is an exit status.
			for _, want := range c.want {
				if !strings.Contains(string(out), want) {
					return false, fmt.Sprintf("%v gives, without %q:\n%s", c.args, want, out)
				}
			}
			return true, ""
		})
	}
}
