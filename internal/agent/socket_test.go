package agent

import (
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

// The protocol does not import the cipher, so each states the sizes, and the socket joins the two.
func TestTheLargestPayloadSealsToTheLargestDatagram(t *testing.T) {
	if link.SealOverhead != seal.Overhead || link.MaxPayload+seal.Overhead != seal.MaxDatagram {
		t.Errorf("link has payloads of %d and an overhead of %d; seal has datagrams of %d and an overhead of %d",
			link.MaxPayload, link.SealOverhead, seal.MaxDatagram, seal.Overhead)
	}
}

func TestNoWelcomeGoesWithoutAKnockThatFoundNoDescriptor(t *testing.T) {
	ring, err := seal.Load(testtool.File(t, seal.NewKey()), "")
	testtool.Must(t, err)
	s, err := listen("127.0.0.1:0", ring, newNotices(slog.New(slog.DiscardHandler)))
	testtool.Must(t, err)
	defer s.conn.Close()
	peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testtool.Must(t, err)
	defer peer.Close()
	const kindKnock = 4
	to, knock := unmap(peer.LocalAddr().(*net.UDPAddr).AddrPort()), make([]byte, 100)
	knock[link.HeaderSize(knock)] = kindKnock

	var limit syscall.Rlimit
	testtool.Must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testtool.Must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	s.send(to, knock)
	testtool.Must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	s.send(to, []byte("welcome"))
	s.send(to, []byte("next"))

	got := make([]byte, seal.MaxDatagram)
	testtool.Must(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	n, err := peer.Read(got)
	testtool.Must(t, err)
	if first, err := ring.Open(nil, got[:n]); string(first) != "next" {
		t.Errorf("the peer first got %q (%v)", first, err)
	}
}
