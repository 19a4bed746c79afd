package httpapi

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"peerstat/internal/ingest/otlp"
	"peerstat/internal/testtool"
)

func TestAStreamThatHasEndedKeepsNoneOfItsBody(t *testing.T) {
	t.Parallel()
	s, bodies := serve(t), make(chan io.Reader, 1)
	s.Mux.HandleFunc(otlp.GRPCPath, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = r.Body.Read(make([]byte, 1)) // The rest came in the same frame.
		bodies <- r.Body
	})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	reply, err := (&http.Client{Transport: transport}).Post("http://"+s.Addr()+otlp.GRPCPath, "application/grpc", strings.NewReader("unread"))
	testtool.Must(t, err)
	if reply.Body.Close(); len(bodies) == 0 {
		t.Fatalf("the call got %s %v", reply.Status, reply.Header)
	}
	if rest, _ := io.ReadAll(<-bodies); len(rest) > 0 {
		t.Errorf("the stream still holds %q", rest)
	}
}
