package httpapi

import (
	"context"

	"peerstat/api"
)

// Local takes writes from inside the agent's process exactly as the server would from a client.Client, with no socket or token.
type Local struct{ server *Server }

// Local returns the server's.
func (s *Server) Local() Local { return Local{s} }

// RecordJSON is client.Client.RecordJSON, for a client that skips new series.
func (l Local) RecordJSON(ctx context.Context, body []byte) (api.Receipt, error) {
	if err := ctx.Err(); err != nil {
		return api.Receipt{}, err
	}
	pending, refused := l.server.record(body, false, true)
	if refused != nil {
		return api.Receipt{}, refused
	}
	return pending.Receipt(false), nil
}

// AwaitExit is client.Client.AwaitExit.
func (l Local) AwaitExit(ctx context.Context) (api.Exit, error) { return l.server.agent.AwaitExit(ctx) }
