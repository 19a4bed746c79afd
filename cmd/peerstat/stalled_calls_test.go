package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"peerstat/internal/ingest/otlp"
	"peerstat/internal/testtool"
)

// stall is the end of a body that never comes.
type stall struct{ ctx context.Context }

func (s stall) Read([]byte) (int, error) {
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

// BenchmarkStalledExports reports the peak of an agent whose senders state large bodies and then stall. Run it with -benchtime 1x.
func BenchmarkStalledExports(b *testing.B) {
	const calls, perConnection, stated, sent = 6400, 16, 8 << 20, 100_000
	start := append(binary.BigEndian.AppendUint32([]byte{0}, stated), make([]byte, sent)...)
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		b.Run(name, func(b *testing.B) {
			p := newNetwork(b, 1).settle().nodes[0]
			ctx, cancel := context.WithTimeout(b.Context(), 4*time.Second)
			defer cancel()
			var protocols http.Protocols
			protocols.SetHTTP1(!isHTTP2)
			protocols.SetUnencryptedHTTP2(isHTTP2)
			var senders sync.WaitGroup
			for range calls / perConnection {
				client := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
				defer client.CloseIdleConnections()
				for range perConnection {
					r, err := http.NewRequestWithContext(ctx, "POST", p.url+otlp.GRPCPath, io.MultiReader(bytes.NewReader(start), stall{ctx}))
					testtool.Must(b, err)
					r.Header.Set("Content-Type", "application/grpc")
					senders.Go(func() {
						if reply, err := client.Do(r); err == nil {
							reply.Body.Close()
						}
					})
				}
			}
			senders.Wait()
			b.ReportMetric(p.peakMB(), "peak-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
