package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"peerstat/lab/audit/record"
)

// readSettled has each region's reader, and about three other nodes, read the whole run's minutes in every epoch.
func (p *process) readSettled(ctx context.Context) {
	p.eachEpoch(ctx, 0.45, 0.1, func(open int64) {
		if !p.Plan.Reader(p.number) && p.turn(open) != 0 {
			return
		}
		minutes := (p.now()-p.moment(0))/(60*record.Second) + 1
		query := fmt.Sprintf("q=0.01,0.5,0.99&metric=%s,request_ms,calls%d,call_ms%d&window=%dm&end=minute", record.Checksum, open%16, open%4, minutes)
		paths := []string{"/v1/history?step=1m&by=status&", "/v1/answer?by=route,zone&", "/v1/answer?by=region&"}
		path := paths[(int(open)+p.number)%len(paths)] + query
		var text json.RawMessage
		sent := p.now()
		if reply, ok := request(ctx, p, http.MethodGet, path, nil, &text); ok {
			p.note(record.Event{Kind: record.Settled, Sent: sent, Code: reply.StatusCode, Query: path, Text: string(text)})
		}
	})
}
