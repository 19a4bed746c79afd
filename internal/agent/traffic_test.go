package agent

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
)

func TestBytesByKindAddUpToTheBytesSent(t *testing.T) {
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	seed, _ := a.Addresses()
	b := start(t, Config{Name: "b", Bind: "127.0.0.1:0", Join: []string{seed.String()}})
	awaitCount(t, a, b)
	traffic := b.Status().Traffic
	var sum uint64
	for _, bytes := range traffic.SentBytesByKind {
		sum += bytes
	}
	if sum != traffic.SentBytes || traffic.SentBytesByKind["hello"] == 0 || len(traffic.SentBytesByKind) < 3 {
		t.Errorf("%d bytes were sent, and by kind %v", traffic.SentBytes, traffic.SentBytesByKind)
	}
}

func TestAnAgentThatIsHeldUpSaysHowLateItWas(t *testing.T) {
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	awaitCount(t, a)
	// A timer is due at every close, so one of them waits for over a second.
	a.drive(func(clock.Time) { time.Sleep(2100 * time.Millisecond) })
	a.Latest()
	if late := a.Status().Traffic.LatenessSeconds; late < 1 {
		t.Errorf("after 2.1 s without a turn, the lateness is %v s", late)
	}
}
