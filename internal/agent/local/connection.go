package local

import (
	"context"
	"net/http"
	"sync/atomic"
)

type closedKey struct{}

// WithConnection returns a context for the requests of a connection, whose server sets closed when that ends.
func WithConnection(ctx context.Context, closed *atomic.Bool) context.Context {
	return context.WithValue(ctx, closedKey{}, closed)
}

// ConnectionClosed returns what says, also after the request, whether its connection has ended.
func ConnectionClosed(r *http.Request) *atomic.Bool {
	if closed, served := r.Context().Value(closedKey{}).(*atomic.Bool); served {
		return closed
	}
	return new(atomic.Bool)
}
