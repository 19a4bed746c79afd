package local

import (
	"context"
	"net/http"

	"peerstat/internal/figures/query"
)

// QueryReader is query.Parse for a request, whose server bounds the work and the memory that queries take.
// Its error is query.ErrBusy if there is no room.
type QueryReader func(r *http.Request, extra ...string) (query.Query, error)

type readerKey struct{}

// WithQueryReader returns a context for requests whose queries are read by read.
func WithQueryReader(ctx context.Context, read QueryReader) context.Context {
	return context.WithValue(ctx, readerKey{}, read)
}

// ReadQuery is how a display reads a request's query, so that it is charged as on the agent's own routes.
func ReadQuery(r *http.Request) (query.Query, error) {
	if read, served := r.Context().Value(readerKey{}).(QueryReader); served {
		return read(r)
	}
	return query.Parse(r.URL.RawQuery)
}
