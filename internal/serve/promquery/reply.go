package promquery

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/figures/query"
)

// maxNotes bounds a reply's warnings, and its infos.
const maxNotes = 20

var (
	errMethod    = errors.New("these routes take GET or POST")
	errNoRoute   = errors.New("no such route: those under " + Path + " are query, query_range, series, labels, label/NAME/values, metadata and status/buildinfo")
	errTruncated = errors.New("results truncated due to limit")
)

func truncate[S ~[]E, E any](all S, limit int, notes *annotations.Annotations) S {
	if limit == 0 || len(all) <= limit {
		return all
	}
	notes.Add(errTruncated)
	return all[:limit]
}

func allow(w http.ResponseWriter, d time.Duration) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(d)) // fails only off a connection
}

// A body streams JSON. It fails only if the client has gone.
type body struct{ out *bufio.Writer }

func newBody(w http.ResponseWriter, status int) body {
	allow(w, writeLimit)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	return body{bufio.NewWriterSize(w, 32<<10)}
}

func (b body) raw(text string) { _, _ = b.out.WriteString(text) }

// value writes some text and then a value.
func (b body) value(before string, v any) {
	text, _ := json.Marshal(v) // No type here fails.
	b.raw(before)
	_, _ = b.out.Write(text)
}

func (b body) end(notes annotations.Annotations) {
	warnings, infos := notes.AsStrings("", maxNotes, maxNotes)
	if len(warnings) > 0 {
		b.value(`,"warnings":`, slices.Sorted(slices.Values(warnings)))
	}
	if len(infos) > 0 {
		b.value(`,"infos":`, slices.Sorted(slices.Values(infos)))
	}
	b.raw("}\n")
	_ = b.out.Flush()
}

func refuse(w http.ResponseWriter, err error) {
	_, isBad := errors.AsType[badRequestError](err)
	_, isSlow := errors.AsType[promql.ErrQueryTimeout](err)
	status, kind := http.StatusUnprocessableEntity, "execution"
	switch {
	case isBad:
		status, kind = http.StatusBadRequest, "bad_data"
	case errors.Is(err, errNoRoute):
		status, kind = http.StatusNotFound, "not_found"
	case errors.Is(err, errMethod):
		status, kind = http.StatusMethodNotAllowed, "bad_data"
		w.Header().Set("Allow", "GET, POST")
	case errors.Is(err, query.ErrBusy):
		status, kind = http.StatusTooManyRequests, "unavailable"
		w.Header().Set("Retry-After", "1")
	case isUnavailable(err) || errors.Is(err, errUnsafe):
		status, kind = http.StatusServiceUnavailable, "unavailable"
	case isSlow || errors.Is(err, context.DeadlineExceeded):
		status, kind = http.StatusServiceUnavailable, "timeout"
	}
	b := newBody(w, status)
	b.value(`{"status":"error","errorType":`, kind)
	b.value(`,"error":`, err.Error())
	b.end(nil)
}

func reply(w http.ResponseWriter, data any, notes annotations.Annotations) {
	b := newBody(w, http.StatusOK)
	b.value(`{"status":"success","data":`, data)
	b.end(notes)
}

// replyWithResult writes a graph one series at a time, since its text is larger than its samples.
func replyWithResult(w http.ResponseWriter, r *promql.Result) {
	b := newBody(w, http.StatusOK)
	b.value(`{"status":"success","data":{"resultType":`, r.Value.Type())
	b.raw(`,"result":`)
	switch v := r.Value.(type) {
	case promql.Matrix:
		b.raw("[")
		for i, series := range v {
			if i > 0 {
				b.raw(",")
			}
			b.series(series)
		}
		b.raw("]")
	case promql.Vector:
		b.value("", append(promql.Vector{}, v...))
	default:
		b.value("", v)
	}
	b.raw("}")
	b.end(r.Warnings)
}

func (b body) series(s promql.Series) {
	b.value(`{"metric":`, s.Metric)
	b.raw(`,"values":[`)
	for i, p := range s.Floats {
		text := b.out.AvailableBuffer()
		if i > 0 {
			text = append(text, ',')
		}
		if text = append(text, '['); p.T%1000 == 0 {
			text = strconv.AppendInt(text, p.T/1000, 10)
		} else {
			text = strconv.AppendFloat(text, float64(p.T)/1000, 'f', 3, 64)
		}
		_, _ = b.out.Write(append(strconv.AppendFloat(append(text, `,"`...), p.F, 'f', -1, 64), `"]`...))
	}
	b.raw("]}")
}
