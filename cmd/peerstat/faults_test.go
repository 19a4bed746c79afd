package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

// flood sends junk to target at rate a second until ctx ends, and returns how much it sent.
func flood(ctx context.Context, conn net.PacketConn, target net.Addr, rate int) (sent int) {
	random := rand.NewChaCha8([32]byte{})
	junk := make([]byte, 1400)
	_, _ = random.Read(junk) // never fails
	for start := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for ; sent < int(time.Since(start).Seconds()*float64(rate)) && ctx.Err() == nil; sent++ {
			junk[0] = seal.Version // the costliest kind, which has to be tried against the key
			if sent%16 == 0 {
				junk[0]++
			}
			_, _ = conn.WriteTo(junk[:random.Uint64()%uint64(len(junk))], target) // a failure is a loss
		}
	}
	return sent
}

func TestAFloodOfJunkChangesNoAnswerAndGetsNoReply(t *testing.T) {
	n := newNetwork(t, 3).settle()
	conn := listenUDP(t)
	target, err := net.ResolveUDPAddr("udp", n.nodes[0].bind)
	testtool.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	sent, start := make(chan int, 1), time.Now()
	go func() { sent <- flood(ctx, conn, target, 100_000) }()
	n.check(n.feed(), n.feed())
	stop()
	total, took, drops := <-sent, time.Since(start), n.nodes[0].status().Drops
	t.Logf("sent %d, %.0f a second; counted %v", total, float64(total)/took.Seconds(), drops)
	if drops["wrong_key"] == 0 || drops["unknown_version"] == 0 || drops["bad_size"] == 0 {
		t.Errorf("drops are not counted by reason: %v", drops)
	}
	testtool.Must(t, conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if size, _, err := conn.ReadFrom(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("junk got a reply of %d bytes, error %v", size, err)
	}
	if log := n.nodes[0].Text(); strings.Count(log, "\n") > 3 {
		t.Errorf("junk reaches the log:\n%s", log)
	}
}

func TestStalledWatchersDelayNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2).settle()
	p := n.nodes[0]
	for range 4 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
		testtool.Must(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "GET /v1/watch?q=0%s HTTP/1.1\r\nHost: localhost\r\n\r\n", strings.Repeat(",0.123456789012345", 1000))
		testtool.Must(t, err)
	}
	var gauges []string
	for i := range 20 {
		gauges = append(gauges, fmt.Sprintf(`"wide%d":0.123456789012345`, i))
	}
	events := p.watch("")
	var epochs []int64
	for range 6 { // each event is 2 MB, which soon fills the sockets' buffers
		epochs = append(epochs, n.feed(func(epoch int64) { p.write(epoch, `"gauges":{`+strings.Join(gauges, ",")+"}") }))
	}
	n.check(epochs...)
	for _, epoch := range epochs {
		for a := range events {
			if a.Epoch == epoch && a.Counted == 2 && !a.Final {
				break
			}
			if a.Epoch > epoch+1 {
				t.Fatalf("a healthy watcher missed epoch %d", epoch)
			}
		}
	}
	p.Signal(t, syscall.SIGTERM)
	if status := p.ExitWithin(t, 3*time.Second); status != 0 {
		t.Errorf("exit status %d", status)
	}
}

func TestBadDisksAreReportedAndDelayNothing(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t, 0), t.TempDir()
	testtool.Must(t, os.WriteFile(filepath.Join(dir, store.FileName), []byte("peerstat\x01 torn"), 0o600))
	damaged := n.add("--data-dir", dir)
	unusable := n.add("--data-dir", filepath.Join(n.key, "under a file"))
	noRoom := []string{"sh", "-c", `ulimit -f 0 && exec "$@"`, "sh"}
	full := launch(t, nil, append(noRoom, n.command("--data-dir", t.TempDir())...)...).awaitStart()
	n.nodes = append(n.nodes, full)

	damaged.saysOnce("state_damaged")
	unusable.saysOnce("state_unsaved")
	full.saysOnce("state_unsaved")
	n.settle().check(n.feed(), n.feed())
	for _, name := range []string{store.FileName, store.DamagedName} {
		_, err := os.Stat(filepath.Join(dir, name))
		testtool.Must(t, err)
	}
}

func TestSIGTERMHandsOverTheClosedEpochAndTheNodeComesBack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	identity := []string{"--name", "edge", "--region", "fra", "--data-dir", t.TempDir()}
	p := n.add(identity...)
	fed := n.settle().feed()
	time.Sleep(time.Until(time.Unix(fed+1, 0)))
	p.Signal(t, syscall.SIGTERM)
	if status := p.ExitWithin(t, 3*time.Second); status != 0 {
		t.Errorf("exit status %d", status)
	}
	n.nodes = n.nodes[:2]
	back := n.add(identity...)
	if a := n.nodes[0].final(fed, ""); a.Counted != 3 || a.Counters["c"].Sum.String() != fmt.Sprint(21*fed) {
		t.Errorf("the closed epoch was not handed over: %+v", a)
	}
	n.settle().check(n.feed())
	if a := get[api.Answer](back, "/v1/answer"); a.Expected != 3 {
		t.Errorf("after the restart: %+v", a)
	}
}

func TestAFrozenProcessWakesWithNothingStale(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		n := newNetwork(t, 3).settle()
		p := n.nodes[2]
		frozen := inOneEpoch(t, func(epoch int64) { p.write(epoch, `"counters":{"stale":1}`) })
		p.Pause(t)
		attempt.Before(time.Unix(frozen+1, 0))
		time.Sleep(time.Until(time.Unix(frozen+4, 5e8)))
		p.Signal(t, syscall.SIGCONT)
		if a := get[api.Answer](p, "/v1/answer"); a.Epoch < frozen+2 {
			t.Errorf("on waking in epoch %d it serves %+v", frozen+4, a)
		}
		n.settle().check(n.feed())
		for _, node := range n.nodes {
			for _, a := range get[api.History](node, "/v1/history?after=%d", frozen).Answers {
				if _, leaked := a.Counters["stale"]; leaked {
					t.Errorf("a reading of epoch %d is in %+v", frozen, a)
				}
			}
		}
	})
}

func TestLeaveAndForgetLowerWhatIsExpected(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	leaver, lost := n.add(), n.add("--region", "syd")
	n.settle().check(n.feed())
	p := n.nodes[0]
	if code, text := p.do("POST", "/v1/forget", `{"region":"syd"}`); code != 409 {
		t.Errorf("forgetting a live region: %d %s", code, text)
	}
	lost.Kill()
	if code, text := leaver.do("POST", "/v1/leave", ""); code != 200 || leaver.ExitWithin(t, patience) != 0 {
		t.Fatalf("leave: %d %s", code, text)
	}
	var a api.Answer
	eventually(t, "three are expected", func() bool { a = get[api.Answer](p, "/v1/answer"); return a.Counted == 2 && a.Expected == 3 })
	if a.Status != api.Partial || len(a.MissingRegions) != 1 || a.MissingRegions[0] != (api.Region{Name: "syd", Expected: 1}) {
		t.Errorf("with a region lost: %+v", a)
	}
	if code, text := p.do("POST", "/v1/forget", `{"region":"syd"}`); code != 200 {
		t.Fatalf("forget: %d %s", code, text)
	}
	eventually(t, "two are expected", func() bool {
		a = get[api.Answer](n.nodes[1], "/v1/answer")
		return a.Status == api.Converged && a.Expected == 2
	})
}
