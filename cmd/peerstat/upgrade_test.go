package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

// savedFleet is the files that four agents of an earlier release saved, at some ports of 127.0.0.1 and within
// a minute of a Unix time. They are never rewritten. All have the key of format 1.
type savedFleet struct {
	folder string
	format byte
	ports  []uint16
	saved  int64
	// birth is the length of the date that ends a file. It is cut off, since it would show the file to be a copy.
	birth int
}

var savedFleets = []savedFleet{
	{"format-1", 1, []uint16{34847, 33089, 56306, 57390}, 1799117076, 0},
	{"format-2", 2, []uint16{24801, 24802, 24803, 24804}, 1799155016, 0},
	{"format-2-trailers", 2, []uint16{24811, 24812, 24813, 24814}, 1799413523, 9},
}

// state returns a folder with one agent's state, as if it had just been saved by a fleet with these addresses and seeds.
func (s savedFleet) state(t *testing.T, node int, fleet []net.PacketConn, seeds []string) string {
	file, err := os.ReadFile(fmt.Sprintf("testdata/%s/n%d", s.folder, node))
	testtool.Must(t, err)
	file = file[:len(file)-s.birth-crc32.Size]
	for second := s.saved - 60; second <= s.saved+60; second++ {
		if old := binary.AppendVarint([]byte{s.format}, second); bytes.Contains(file, old) {
			file = bytes.Replace(file, old, binary.AppendVarint([]byte{s.format}, time.Now().Unix()), 1)
			break
		}
	}
	address := func(port uint16) []byte { return binary.BigEndian.AppendUint16([]byte{127, 0, 0, 1}, port) }
	moved := slices.Clone(file)
	for at := range file {
		if i := slices.IndexFunc(s.ports, func(port uint16) bool { return bytes.HasPrefix(file[at:], address(port)) }); i >= 0 {
			copy(moved[at:], address(fleet[i].LocalAddr().(*net.UDPAddr).AddrPort().Port()))
		}
	}
	for i, port := range []uint16{s.ports[0], s.ports[3]} {
		moved = bytes.ReplaceAll(moved, fmt.Appendf(nil, "127.0.0.1:%d", port), []byte(seeds[i]))
	}
	dir := t.TempDir()
	moved = binary.BigEndian.AppendUint32(moved, crc32.Checksum(moved, crc32.MakeTable(crc32.Castagnoli)))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, store.FileName), moved, 0o600))
	return dir
}

// It follows the changelog's procedure. Agents that are not upgraded yet ignore the new format, so silent sockets stand for them.
func TestAnUpgradeNodeByNode(t *testing.T) {
	t.Parallel()
	for _, saved := range savedFleets {
		t.Run(saved.folder, saved.upgrade)
	}
}

func (s savedFleet) upgrade(t *testing.T) {
	t.Parallel()
	key, err := os.ReadFile("testdata/format-1/key")
	testtool.Must(t, err)
	n := &network{t: t, key: writeFile(t, strings.TrimSpace(string(key)))}
	old := []net.PacketConn{listenUDP(t), listenUDP(t), listenUDP(t), listenUDP(t)}
	// One seed is gone for good, which a fleet that has saved state does not wait for.
	seeds := old[0].LocalAddr().String() + "," + listenUDP(t).LocalAddr().String()
	for i, conn := range old {
		dir := s.state(t, i, old, strings.Split(seeds, ","))
		conn.Close()
		p := n.add("--name", fmt.Sprint("n", i), "--region", []string{"fra", "gru"}[i%2],
			"--data-dir", dir, "--bind", conn.LocalAddr().String(), "--join", seeds)
		if i == 0 {
			nextEpoch()
			nextEpoch()
			if a := get[api.Answer](p, "/v1/answer"); a.Status != api.NotConverged {
				t.Errorf("with no peer the first says %+v", a)
			}
			continue
		}
		eventually(t, "it is ready", func() bool { code, _ := p.do("GET", "/readyz", ""); return code == 200 })
		fed := n.settle().feed()
		n.check(fed)
		if a := p.final(fed, ""); a.Expected != len(old) || (a.Status == api.Converged) != (i == len(old)-1) {
			t.Errorf("with %d upgraded: %+v", i+1, a)
		}
	}
	for _, p := range n.nodes {
		if strings.Contains(p.Text(), "problem=state_") {
			t.Errorf("the state did not open: %s", p.Text())
		}
	}
}
