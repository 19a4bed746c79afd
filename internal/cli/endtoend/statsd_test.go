package endtoend

import (
	"net"
	"testing"
	"time"

	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestStatsDThatCannotBeKeptApartIsFlagged(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		a, udp := startStatsD(t, 1)
		other, err := net.Dial("udp", udp.RemoteAddr().String())
		testtool.Must(t, err)
		defer other.Close()
		epoch := inEpoch(100 * time.Millisecond)
		for range 2 {
			send(t, udp, "shared:100|g\nown:100|g|#pod:a\ndeploys:3|c|#team:red,team:blue")
			send(t, other, "shared:28|g\nown:28|g|#pod:b")
		}
		send(t, udp, "contained:100|g|c:aa\ncontained:28|g|c:bb")
		attempt.Before(time.Unix(epoch, 7e8))
		answer := a.finalAnswer(t, client.Query{Epoch: &epoch})
		for _, name := range []string{"shared", "contained"} {
			if g := answer.Gauges[name]; g.Coverage != 0 || g.Incomplete != 1 {
				t.Errorf("%s is %+v", name, g)
			}
		}
		if g := answer.Gauges["own"]; g.Coverage != 1 || *g.Sum != 128 {
			t.Errorf("the tagged gauge is %+v", g)
		}
		if c := answer.Counters["deploys"]; c.Coverage != 0 || c.Incomplete != 1 {
			t.Errorf("deploys is %+v", c)
		}
	})
}

func TestAGaugeWhoseStatsDSourceFallsSilentIsFlagged(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		const length = 2 * time.Second // so that a stall of a second skips no epoch
		a, udp := startStatsD(t, 1, "--epoch", length.String())
		// The large queue's sender stops after three epochs. The third series is sent only once.
		var epochs []int64
		first := time.Now().UnixNano()/int64(length) + 1
		for i := range int64(11) {
			epochs = append(epochs, first+i)
			opens := time.Unix(0, epochs[i]*int64(length))
			time.Sleep(time.Until(opens) + 100*time.Millisecond)
			send(t, udp, "depth:5|g|#queue:small")
			time.Sleep(50 * time.Millisecond)
			if i < 3 {
				send(t, udp, "depth:9000|g|#queue:large")
			}
			if i == 0 {
				send(t, udp, "depth:1|g|#queue:once")
			}
			attempt.Before(opens.Add(length * 3 / 4))
		}
		for i, epoch := range epochs {
			g := a.finalAnswer(t, client.Query{Epoch: &epoch}).Gauges["depth"]
			if missed := epoch > epochs[2] && epoch <= epochs[2]+6; missed != (g.Coverage == 0) || i < 3 && g.Max != 9000 {
				t.Errorf("in epoch %d the gauge is %+v", i, g)
			}
		}
	})
}
