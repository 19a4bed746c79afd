package main

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// A client whose requests overlap dials a spare connection. Were that closed after 10 s, the next epoch's write would meet the close.
func TestAnUnusedConnectionIsClosedWellBeforeTheNextEpoch(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
		testtool.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		testtool.Must(t, conn.SetDeadline(time.Now().Add(patience)))
		return conn
	}
	// A write that has begun has 10 s to end, so it serves as the clock.
	begun := dial()
	_, err := io.WriteString(begun, "POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n")
	testtool.Must(t, err)
	_, err = io.ReadAll(dial())
	testtool.Must(t, err)
	testtool.Must(t, exchange(begun, bufio.NewReader(begun), []byte("{}")))
}
