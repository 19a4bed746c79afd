package statsd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	datadog "github.com/DataDog/datadog-go/v5/statsd"
	cactus "github.com/cactus/go-statsd-client/v5/statsd"

	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/udp"
	"peerstat/internal/host/udp/udptest"
	"peerstat/internal/testtool"
)

func eventually(t *testing.T, sink *localtest.Sink, done func() bool) {
	t.Helper()
	testtool.Within(t, 10*time.Second, func() (bool, string) {
		return done(), fmt.Sprintf("got %q with drops %v", describe(sink.Peek()), sink.Drops())
	})
}

func TestDatadogLibrary(t *testing.T) {
	l, sink := newListener(t, time.Hour)
	go l.Run(t.Context())
	c, err := datadog.New(l.Addr().String(), datadog.WithExtendedClientSideAggregation())
	if err != nil {
		t.Fatal(err)
	}
	a, b := []string{"route:a"}, []string{"route:b"}
	if err := errors.Join(
		c.Gauge("load", 1.5, nil, 1), c.Gauge("tagged", 1, a, 1),
		c.Count("requests", 3, a, 1), c.Count("requests", 4, b, 1),
		c.Timing("ms", 2*time.Millisecond, a, 1), c.Histogram("ms", 3, b, 1),
		c.Distribution("ms", 4, b, 1), c.Distribution("ms", 5, b, 1),
		c.Set("users", "x", nil, 1), c.SimpleEvent("title", "text"), c.Close(),
	); err != nil {
		t.Fatal(err)
	}
	eventually(t, sink, func() bool {
		return describe(sink.Peek()) == "gauge load=1.5; gauge tagged=1; counter requests=7; distribution ms=4 values, sum 14; set users=1 of 1" &&
			sink.Drops()["statsd_unsupported_type"] == 1
	})
}

func TestCactusLibrary(t *testing.T) {
	for _, format := range []cactus.TagFormat{cactus.SuffixOctothorpe, cactus.InfixComma, cactus.InfixSemicolon} {
		l, sink := newListener(t, time.Hour)
		go l.Run(t.Context())
		c, err := cactus.NewClientWithConfig(&cactus.ClientConfig{Address: l.Addr().String(), TagFormat: format, UseBuffered: true})
		if err != nil {
			t.Fatal(err)
		}
		// The sampler passes everything, so that the totals are exact.
		c.(*cactus.Client).SetSamplerFunc(func(float32) bool { return true })
		tag := cactus.Tag{"route", "a"}
		errs := []error{c.Gauge("open", 10, 1), c.GaugeDelta("open", 5, 1), c.GaugeDelta("open", -2, 1), c.Gauge("tagged", 1, 1, tag)}
		for range 300 {
			errs = append(errs, c.Inc("requests", 1, 0.3, tag), c.Timing("ms", 2, 0.3, tag))
		}
		if err := errors.Join(append(errs, c.Close())...); err != nil {
			t.Fatal(err)
		}
		eventually(t, sink, func() bool {
			return describe(sink.Peek()) == "gauge open=13; gauge tagged=1; counter requests=1000; distribution ms=1000 values, sum 2000"
		})
	}
}

func TestLibrariesSendPortsAndPackedValuesAlike(t *testing.T) {
	l, sink := newListener(t, time.Hour)
	go l.Run(t.Context())
	plain, err := cactus.NewClientWithConfig(&cactus.ClientConfig{Address: l.Addr().String(), TagFormat: cactus.InfixComma})
	testtool.Must(t, err)
	packing, err := datadog.New(l.Addr().String(), datadog.WithExtendedClientSideAggregation())
	testtool.Must(t, err)
	testtool.Must(t, errors.Join(
		plain.Inc("hits.db:5432", 1, 1), plain.Timing("ms", 7, 1, cactus.Tag{"peer", "db:5432"}), plain.Close(),
		packing.TimeInMilliseconds("packed", 5432, nil, 1), packing.TimeInMilliseconds("packed", 7, nil, 1), packing.Close(),
	))
	eventually(t, sink, func() bool {
		return describe(sink.Peek()) == "counter hits.db:5432=1; distribution ms=1 values, sum 7; distribution packed=2 values, sum 5439"
	})
}

// paused returns a listener with a small buffer, and a way to send to it.
// While it is not running it stands for an agent that is paused.
func paused(t *testing.T, epoch time.Duration) (*Listener, *localtest.Sink, func(line string)) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports arrivals")
	}
	l, sink := newListener(t, epoch)
	conn, err := net.Dial("udp", l.Addr().String())
	if err := errors.Join(err, l.sockets[0].conn.(*udp.Conn).SetReadBuffer(8<<10)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return l, sink, func(line string) {
		if _, err := conn.Write([]byte(line)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEveryDatagramSentToAPausedListenerIsAccountedFor(t *testing.T) {
	l, sink, send := paused(t, 100*time.Millisecond)
	udptest.AwaitStamps(t)
	const sent = 500
	for range sent {
		send("old:1|c")
	}
	time.Sleep(2 * grace) // the length of the pause
	go l.Run(t.Context())
	eventually(t, sink, func() bool { return sink.Drops()[late.reason] > 0 })
	eventually(t, sink, func() bool {
		return sink.Drops()[overflow.reason] > 0 && sink.Drops()[late.reason]+sink.Drops()[overflow.reason] == sent
	})
	if sink.Peek().Metric(summary.Counter, "old") != nil {
		t.Error("lines were carried into a later epoch")
	}
}

func TestAGaugeThatMayHaveLostChangesMustBeSetAgain(t *testing.T) {
	l, sink, send := paused(t, time.Hour)
	send("open:0|g")
	for range 500 {
		send("open:+1|g")
	}
	go l.Run(t.Context())
	eventually(t, sink, func() bool {
		send("mark:1|g")
		return strings.Contains(describe(sink.Peek()), "gauge mark")
	})
	sink.CloseEpoch()
	send("open:+1|g\ndone:1|c")
	eventually(t, sink, func() bool { return sink.Peek().Metric(summary.Counter, "done") != nil })
	if strings.Contains(describe(sink.Peek()), "gauge open") || sink.Drops()[noBase.reason] != 1 {
		t.Fatalf("the gauge stands at 501, and the readings are %s", describe(sink.Peek()))
	}
	send("open:501|g\nopen:-1|g")
	eventually(t, sink, func() bool { return strings.Contains(describe(sink.Peek()), "gauge open=500") })
}

func TestTheLargestDatagramIsReadWhole(t *testing.T) {
	l, sink := newListener(t, time.Hour)
	go l.Run(t.Context())
	conn, err := net.Dial("udp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const largest, last = 65507, "last:12|c"
	if _, err := conn.Write([]byte(strings.Repeat("\n", largest-len(last)) + last)); err != nil {
		t.Skipf("this system sends no datagram so large: %v", err)
	}
	eventually(t, sink, func() bool { return describe(sink.Peek()) == "counter last=12" })
}

func TestAnOverflowIsFlaggedWhereTheKernelDoesNotCountIt(t *testing.T) {
	for sent, flags := range map[int]int{2: 0, 500: 1} {
		l, sink, send := paused(t, time.Hour)
		l.sockets[0].conn.(*udp.Conn).Uncounted = true
		var err error
		l.sockets[0].reader, err = udp.NewReader(l.sockets[0].conn.(*udp.Conn), readBatch, maxDatagram)
		testtool.Must(t, err)
		for range sent {
			send("hits:1|c")
		}
		stopped, stop := context.WithCancel(t.Context())
		stop()
		l.Run(stopped)
		if s := sink.Peek(); s.Metric(summary.Counter, "hits").Incomplete != flags || s.Incomplete != flags {
			t.Errorf("%d sent: %s", sent, describe(s))
		}
	}
}

func TestAnOverflowIsFlaggedAndAStopLosesNothingMore(t *testing.T) {
	l, sink, send := paused(t, time.Hour)
	const sent = 500
	for range sent {
		send("hits:1|c")
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.Run(stopped)
	s := sink.Peek()
	hits := s.Metric(summary.Counter, "hits")
	if hits == nil || hits.Total().Uint64()+sink.Drops()[overflow.reason] != sent || hits.Incomplete != 1 || s.Incomplete != 1 {
		t.Error(describe(s), s.Incomplete, sink.Drops())
	}
}
