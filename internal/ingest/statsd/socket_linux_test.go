package statsd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/testtool"
)

// unixListener returns a listener that is not running yet, and a way to send to it that never waits, like most clients.
func unixListener(t *testing.T) (*Listener, *localtest.Sink, func(text string) error) {
	path := testtool.SocketPath(t)
	l, sink := newListener(t, 1000*time.Hour, func(c *Config) { c.Addresses = []string{"unix://" + path} })
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	testtool.Must(t, err)
	t.Cleanup(func() { _ = syscall.Close(fd) })
	return l, sink, func(text string) error { return syscall.Sendto(fd, []byte(text), 0, &syscall.SockaddrUnix{Name: path}) }
}

func TestAUnixSocketThatTurnedASenderAwayIsFlagged(t *testing.T) {
	for _, lines := range []int{1, 100, 700, 1400, 10_000} {
		l, sink, send := unixListener(t)
		sent := 0
		for send(strings.Repeat("n:1|c\n", lines)) == nil {
			sent += lines
		}
		go l.Run(t.Context())
		eventually(t, sink, func() bool {
			return describe(sink.Peek()) == fmt.Sprintf("counter n=%d; incomplete n", sent) && sink.Drops()[socketFull.reason] > 0
		})
	}
}

func TestADatagramThatIsTooLongIsFlaggedAndNotCutShort(t *testing.T) {
	l, sink, send := unixListener(t)
	testtool.Must(t, errors.Join(send("n:1|c"), send(strings.Repeat("n:1|c\n", 12_000))))
	go l.Run(t.Context())
	eventually(t, sink, func() bool { return describe(sink.Peek()) == "counter n=1; incomplete n" })
}

func TestAStopTakesAllThatAUnixSocketAccepted(t *testing.T) {
	l, sink, send := unixListener(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	accepted := make(chan int)
	go func() {
		for n := 0; ; {
			if err := send("n:1|c"); err == nil {
				n++
			} else if !errors.Is(err, syscall.EAGAIN) {
				stop()
				accepted <- n
				return
			}
			if n == 1000 {
				stop()
			}
		}
	}()
	l.Run(ctx)
	if got, want := describe(sink.Peek()), fmt.Sprint("counter n=", <-accepted); strings.TrimSuffix(got, "; incomplete n") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAGaugeOfAnUnknownSenderIsRefused(t *testing.T) {
	l, sink, _ := unixListener(t)
	now := time.Now()
	l.recorder.datagram([]byte("unknown:1|g\ncontained:2|g|c:ab\nn:3|c"), sender{}, now, now)
	l.recorder.flush(nil)
	l.recorder.writing.Wait()
	if got := describe(sink.Peek()); got != "gauge contained=2; counter n=3" || sink.Drops()[anonymousGauge.reason] != 1 {
		t.Errorf("got %q with drops %v", got, sink.Drops())
	}
}

func TestOnlyADeadSocketIsReplaced(t *testing.T) {
	path, file := testtool.SocketPath(t), testtool.SocketPath(t)
	other, err := net.ListenPacket("unixgram", path)
	testtool.Must(t, errors.Join(err, os.WriteFile(file, nil, 0o600)))
	for address, want := range map[string]string{
		path: "in use", file: "is no socket", "unix://here": "unix:///PATH", "unixstream://" + path: "datagram socket", path + strings.Repeat("x", 100): "longer than",
	} {
		if _, err := openSockets([]string{address}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", address, err, want)
		}
	}
	testtool.Must(t, other.Close())
	sockets, err := openSockets([]string{path})
	testtool.Must(t, err)
	testtool.Must(t, sockets[0].Close())
}
