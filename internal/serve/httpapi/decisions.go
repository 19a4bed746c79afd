package httpapi

// This file serves a connection that asks for one decision after another without net/http, whose work on a request
// costs more than the rest of it: see journal/fleet-wide-limits.md. It gives only 204 and 429.
// At any other request, and at any doubt, it hands the connection back with that request unread.

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/serve/limits"
)

const (
	// A connection is taken over after so many decisions in a row.
	decisionsInRow = 16
	// maxDecision is the longest head that is read here.
	maxDecision = 4 << 10
)

// Decider appends the whole HTTP/1.1 reply to a decision's query and key headers. It returns nil, and counts nothing, if there is no decision.
type Decider func(reply []byte, query string, keys []string) []byte

// isPlainDecision reports whether a request is for a decision, has no body, and leaves its connection open.
func isPlainDecision(r *http.Request) bool {
	return r.URL.Path == limits.Path && r.Method == http.MethodGet && r.Proto == "HTTP/1.1" && !r.Close && r.ContentLength == 0 && r.TLS == nil
}

// takesOver serves an admitted request and those after it, if its connection has been asking only for decisions.
func (s *Server) takesOver(w http.ResponseWriter, r *http.Request) bool {
	c := connOf(r)
	if s.Decide == nil || !isPlainDecision(r) {
		c.decisions.Store(0)
		return false
	}
	if c.decisions.Add(1) <= decisionsInRow {
		return false
	}
	c.decisions.Store(0)
	var input bytes.Buffer
	if r.Write(&input) != nil {
		return false
	}
	_, rest, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	buffered, _ := rest.Peek(rest.Reader.Buffered()) // That much is there.
	run := decisionRun{Server: s, conn: c, first: r, input: slices.Concat(input.Bytes(), buffered, c.handedBack)}
	c.handedBack = nil
	if run.serve() {
		c.handedBack = run.input
		c.rest(0)
		s.returns.give(c)
	} else {
		c.Close()
	}
	return true
}

// decisionRun is a connection while it is taken over.
type decisionRun struct {
	*Server
	conn  *conn
	first *http.Request
	// input has been read and not answered.
	input []byte
	// vetted are the headers of the last request that the guards have admitted, but for its key, and credentials those that they went by.
	vetted   []byte
	vettedBy *credentials
	headers  []byte
}

// serve returns true at a request that it does not answer, and false once the connection is of no more use.
func (d *decisionRun) serve() bool {
	room, renewed := make([]byte, maxDecision), time.Time{}
	replies := make([]byte, 0, maxDecision)
	for {
		for more := replies[:0]; more != nil; more = d.answer(replies) {
			replies = more
		}
		if now := time.Now(); now.Sub(renewed) > time.Second {
			renewed = now
			_ = d.conn.SetDeadline(now.Add(idleTimeout)) // If it fails, so does the write.
			d.conn.rest(0)
		}
		if _, err := d.conn.Write(replies); err != nil || len(d.input) > 0 {
			return err == nil
		}
		n, err := d.conn.Conn.Read(room)
		if d.input = room[:n]; err != nil {
			return false
		}
	}
}

// answer appends the reply to the first request of the input, or returns nil.
func (d *decisionRun) answer(replies []byte) []byte {
	const lineEnd, keyLine = "\r\n", api.KeyHeader + ": "
	head, rest, isWhole := bytes.Cut(d.input, []byte(lineEnd+lineEnd))
	line, headers, _ := bytes.Cut(head, []byte(lineEnd))
	target, isDecision := bytes.CutPrefix(line, []byte("GET "+limits.Path+"?"))
	query, isCurrent := bytes.CutSuffix(target, []byte(" HTTP/1.1"))
	if !isWhole || !isDecision || !isCurrent || !isVisible(query) {
		return nil
	}
	var keys []string
	d.headers = d.headers[:0]
	for header := range bytes.SplitSeq(headers, []byte(lineEnd)) {
		if key, isKey := bytes.CutPrefix(header, []byte(keyLine)); isKey && isVisible(key) {
			keys, header = append(keys, string(key)), header[:len(keyLine)]
		}
		d.headers = append(append(d.headers, header...), lineEnd...)
	}
	if known := d.credentials.Load(); known != d.vettedBy || !bytes.Equal(d.headers, d.vetted) {
		if !d.vet(d.input[:len(d.input)-len(rest)], keys) {
			return nil
		}
		d.vetted, d.vettedBy = slices.Clone(d.headers), known
	}
	if replies = d.Decide(replies, string(query), keys); replies != nil {
		d.input = rest
	}
	return replies
}

// isVisible reports whether text is ASCII with no space or control character, which net/http takes as it is.
func isVisible(text []byte) bool {
	return !slices.ContainsFunc(text, func(c byte) bool { return c <= ' ' || c > '~' })
}

// vet reports whether net/http reads a head as answer has, and the guards would admit it as they did the first.
func (d *decisionRun) vet(head []byte, keys []string) bool {
	unread := bufio.NewReaderSize(bytes.NewReader(head), len(head))
	r, err := http.ReadRequest(unread)
	if err != nil || unread.Buffered() > 0 || !isPlainDecision(r) || !slices.Equal(r.Header[api.KeyHeader], keys) || r.Host != d.first.Host || fromOtherSite(r) {
		return false
	}
	tokens := d.credentials.Load().tokens
	return len(tokens) == 0 && loopbackHost(r.Host) || tokens[digestOf(tokenOf(r))]&needs(r) != 0
}

// returns is a listener whose connections are those that are handed back.
type returns struct {
	addr   net.Addr
	conns  chan *conn
	closed chan struct{}
	close  sync.Once
}

func (l *returns) give(c *conn) {
	select {
	case l.conns <- c:
	case <-l.closed:
		c.Close()
	}
}

func (l *returns) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returns) Addr() net.Addr { return l.addr }

func (l *returns) Close() error {
	l.close.Do(func() { close(l.closed) })
	return nil
}
