package promquery

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/figures/query"
	"peerstat/internal/serve/prom"
	"peerstat/internal/serve/render"
)

const (
	// Path begins every route. None of them changes anything, whatever its method.
	Path = "/api/v1/"
	// safePrefix goes before Path in the routes that give no result which may be short.
	safePrefix = "/safe"
	// version is that of the Prometheus whose engine this is. Grafana goes by it.
	version = "3.10.0"

	maxQueries = 4
	maxForm    = 4 * maxText
	// maxSteps is Prometheus's own limit.
	maxSteps = 11_000
	// writeLimit is how long a client may take over a reply.
	writeLimit = 20 * time.Second
)

type server struct {
	view *render.View
	// engine is made on first use, since most agents are never asked.
	engine func() *Engine
	turns  chan struct{}
}

// Register adds Prometheus's query API to mux.
func Register(mux *http.ServeMux, view *render.View) {
	s := &server{view: view, engine: sync.OnceValue(func() *Engine { return New(view) }), turns: make(chan struct{}, maxQueries)}
	mux.Handle(Path, s)
	mux.Handle(safePrefix+Path, s)
}

// Serves reports whether a URL's path is one of the API's.
func Serves(path string) bool { return strings.HasPrefix(strings.TrimPrefix(path, safePrefix), Path) }

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := s.serve(w, r); err != nil {
		refuse(w, err)
	}
}

func (s *server) serve(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodPost {
		return errMethod
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	if err := r.ParseForm(); err != nil {
		return badRequestError{err}
	}
	path, isSafe := strings.CutPrefix(r.URL.Path, safePrefix)
	f, route := &form{Values: r.Form, now: time.Now(), isSafe: isSafe}, strings.TrimPrefix(path, Path)
	var read func(context.Context, http.ResponseWriter, *form) error
	switch route {
	case "query":
		read = s.instant
	case "query_range":
		read = s.graph
	case "series":
		read = s.series
	case "labels":
		read = s.labelNames
	case "metadata":
		return metadata(w, f)
	case "status/buildinfo":
		reply(w, map[string]string{"version": version, "revision": "peerstat " + s.view.Status().Version, "goVersion": runtime.Version()}, nil)
		return nil
	default:
		rest, isLabel := strings.CutPrefix(route, "label/")
		name, isValues := strings.CutSuffix(rest, "/values")
		if !isLabel || !isValues {
			return errNoRoute
		}
		read = func(ctx context.Context, w http.ResponseWriter, f *form) error {
			return s.labelValues(ctx, w, f, model.UnescapeName(name, model.ValueEncodingEscaping))
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), min(f.duration("timeout", timeLimit), timeLimit))
	defer cancel()
	if f.err != nil {
		return f.err
	}
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-time.After(2 * queueLimit):
		return query.ErrBusy
	case <-ctx.Done():
		return ctx.Err()
	}
	allow(w, timeLimit+writeLimit)
	return read(ctx, w, f)
}

func (s *server) instant(ctx context.Context, w http.ResponseWriter, f *form) error {
	return s.evaluate(ctx, w, f, request{text: f.Get("query"), start: f.time("time", f.now)})
}

func (s *server) graph(ctx context.Context, w http.ResponseWriter, f *form) error {
	f.require("start", "end", "step")
	r := request{text: f.Get("query"), step: f.duration("step", time.Minute)}
	if r.start, r.end = f.span(); r.end.Sub(r.start)/r.step > maxSteps {
		f.fail("step", "a graph may have up to 11,000 steps, so make them longer")
	}
	return s.evaluate(ctx, w, f, r)
}

func (s *server) evaluate(ctx context.Context, w http.ResponseWriter, f *form, r request) error {
	limit := f.limit()
	if r.safe = f.safety(); f.err != nil {
		return f.err
	}
	return s.engine().evaluate(ctx, r, func(result *promql.Result) error {
		switch v := result.Value.(type) {
		case promql.Vector:
			result.Value = truncate(v, limit, &result.Warnings)
		case promql.Matrix:
			result.Value = truncate(v, limit, &result.Warnings)
		}
		replyWithResult(w, result)
		return nil
	})
}

// list replies with what pick makes of the series that a form asks about.
func list[T any](ctx context.Context, w http.ResponseWriter, f *form, e *Engine, around naming, pick func([]labels.Labels) []T) error {
	f.clamp("start")
	f.clamp("end")
	start, end := f.span()
	limit, selectors := f.limit(), f.Values["match[]"]
	if _, err := checkText(strings.Join(selectors, "\n")); f.err != nil || err != nil {
		return cmp.Or(f.err, err)
	}
	var listings []listing
	for _, selector := range selectors {
		listings = append(listings, listing{selector, around})
	}
	if listings == nil {
		listings = everything(around)
	}
	return e.list(ctx, listings, start, end, func(series []labels.Labels, notes annotations.Annotations) {
		picked := truncate(append([]T{}, pick(series)...), limit, &notes)
		reply(w, picked, notes)
	})
}

func (s *server) series(ctx context.Context, w http.ResponseWriter, f *form) error {
	f.require("match[]")
	return list(ctx, w, f, s.engine(), naming{all: true, named: []string{regionLabel}}, func(all []labels.Labels) []labels.Labels { return all })
}

func (s *server) labelNames(ctx context.Context, w http.ResponseWriter, f *form) error {
	return list(ctx, w, f, s.engine(), naming{all: true}, func(all []labels.Labels) []string {
		names := map[string]bool{}
		for _, series := range all {
			series.Range(func(l labels.Label) { names[l.Name] = true })
		}
		if names[metricLabel] { // Every metric has regions, which are not worth fetching for that.
			names[regionLabel] = true
		}
		return slices.Sorted(maps.Keys(names))
	})
}

func (s *server) labelValues(ctx context.Context, w http.ResponseWriter, f *form, label string) error {
	return list(ctx, w, f, s.engine(), naming{named: []string{label}, summed: true}, func(all []labels.Labels) []string {
		values := map[string]bool{}
		for _, series := range all {
			values[series.Get(label)] = true
		}
		delete(values, "")
		return slices.Sorted(maps.Keys(values))
	})
}

func metadata(w http.ResponseWriter, f *form) error {
	type entry struct {
		Type string `json:"type"`
		Help string `json:"help"`
		Unit string `json:"unit"`
	}
	all, name, limit := map[string][]entry{}, f.Get("metric"), f.limit()
	if f.err != nil {
		return f.err
	}
	for _, family := range prom.Families() {
		if (name == "" || name == family.Name) && (limit == 0 || len(all) < limit) {
			all[family.Name] = []entry{{Type: strings.Replace(family.Type, "untyped", "unknown", 1), Help: family.Help}}
		}
	}
	reply(w, all, nil)
	return nil
}
