package main

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestAFailedRolloutIsNoticed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 9).settle()
	n.check(n.feed())
	for _, p := range n.nodes[3:] {
		p.Signal(t, syscall.SIGTERM)
	}
	for _, p := range n.nodes[:3] {
		eventually(t, "six have departed", func() bool {
			a := get[api.Answer](p, "/v1/answer")
			return a.Counted == 3 && a.Expected == 3 && a.Departed == 6
		})
	}
	var stopped []string
	for _, a := range get[api.Missing](n.nodes[1], "/v1/missing").Nodes {
		if a.State == "stopped" {
			stopped = append(stopped, a.Name)
		}
	}
	if slices.Sort(stopped); !slices.Equal(stopped, []string{"n4", "n5", "n6", "n7", "n8", "n9"}) {
		t.Errorf("%v are listed as stopped", stopped)
	}
	n.add()
	eventually(t, "one is replaced", func() bool {
		a := get[api.Answer](n.nodes[0], "/v1/answer")
		return a.Departed == 6 && a.Replaced == 1
	})
}

// sealedAs returns a datagram as an agent with another format would seal it. Every release must derive its cipher so.
func sealedAs(t *testing.T, version byte, keyFile, network string, sent time.Time) []byte {
	text, err := os.ReadFile(keyFile)
	testtool.Must(t, err)
	key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(string(text)))
	testtool.Must(t, err)
	derived, err := hkdf.Key(sha256.New, key, nil, "peerstat datagram v2\x00"+network, siv.AESSIVKeySize)
	testtool.Must(t, err)
	cipher, err := siv.NewAESSIV(derived)
	testtool.Must(t, err)
	// A header with no flags has its 40 bits of time after the sender's id, address and boot.
	stamp := binary.BigEndian.AppendUint64(nil, uint64(sent.UnixMilli()))[3:]
	sealed, err := cipher.EncryptDeterministically(slices.Concat(make([]byte, 17), stamp, make([]byte, 38)), []byte{version})
	testtool.Must(t, err)
	return append([]byte{version}, sealed...)
}

func TestAnotherReleaseUnderTheSameKeyMakesAnswersPartial(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3).settle()
	p, other := n.nodes[1], listenUDP(t)
	to, err := net.ResolveUDPAddr("udp", p.bind)
	testtool.Must(t, err)
	send := func(network string, sent time.Time) {
		_, err := other.WriteTo(sealedAs(t, seal.Version-1, n.key, network, sent), to)
		testtool.Must(t, err)
	}
	send("another fleet", time.Now())
	if a := p.final(nextEpoch(), ""); a.Status != api.Converged || p.has("unknown_version") {
		t.Errorf("beside another fleet's release it says %+v", a)
	}
	send(p.status().Network, time.Now().Add(-time.Minute))
	if a := p.final(nextEpoch(), ""); a.Status != api.Converged || p.has("unknown_version") {
		t.Errorf("after a replay it says %+v", a)
	}
	send(p.status().Network, time.Now())
	if a := p.final(nextEpoch(), ""); a.Status != api.Partial || !strings.Contains(a.Doubt, "another release") {
		t.Errorf("it says %+v", a)
	}
	p.saysOnce("unknown_version")

	// The agent at that address is upgraded.
	other.Close()
	n.add("--bind", other.LocalAddr().String())
	p.awaitConverged(4)
	if p.has("unknown_version") {
		t.Error("the problem is still shown")
	}
}

func TestASeedWithoutJoinThatIsCalledIsNoFleetOfOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1).settle()
	n.start("--epoch", "2s")
	eventually(t, "the seed has doubts", func() bool {
		a := get[api.Answer](n.nodes[0], "/v1/answer")
		return a.Status == api.Partial && strings.Contains(a.Doubt, "--join")
	})
	n.add()
	n.nodes[0].awaitConverged(2)
}

func TestAnAgentThatDidNotRunSaysSo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4).settle()
	p := n.nodes[2]
	p.Pause(t)
	time.Sleep(4 * time.Second)
	p.Signal(t, syscall.SIGCONT)
	if text := p.run("status"); !strings.Contains(text, "Problem (starved)") || !strings.Contains(text, "Problem (paused)") {
		t.Errorf("peerstat status says:\n%s", text)
	}
}
