package promquery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

// now is 6 s after the close of the third epoch of a minute.
var (
	now    = time.Date(2027, 1, 8, 12, 30, 36, 0, time.UTC)
	epochs = clock.Epochs{Length: 10 * time.Second}
	newest = now.Unix()/10 - 1
)

// ago returns the epoch that was open some time before the newest one's close.
func ago(d time.Duration) int64 { return newest + 1 - int64(d/epochs.Length) }

var regions = []string{"fra", "sin"}

// A script stands in for an agent in a fleet of one node in each region, whose past is what a test says.
type script struct {
	*agent.Agent
	t *testing.T
	// writes returns a region's writes in an epoch, or nil if its node was not running.
	writes  func(epoch int64, region string) []*summary.Batch
	regions []string
	// cut are the epochs whose live answers lack sin. The settled view has it, unless it still owes them.
	cut  span
	owes bool
	// historyGone and replicasGone make reads fail. Those of single epochs do so only by region.
	historyGone  bool
	replicasGone span
	// standInsBefore is a time since 1970. Reads of the history before it fail, as those before the fleet began do just after a cut.
	standInsBefore time.Duration
	// behind are the epochs whose nodes the settled view counts, and whose figures it is still owed.
	behind span
	// away are the epochs for which a node that is no longer expected may have writes.
	away span
	// early makes the newest answer so much younger.
	early time.Duration
	lacks []api.Epochs
	// dated are in the settled view only, by epoch.
	dated map[int64]*summary.Batch
	// tookDated is an epoch in which a node took a dated write.
	tookDated int64

	// prefix goes before the path of each request.
	prefix string

	view *render.View
	mux  *http.ServeMux
	mu   sync.Mutex
	asks []agent.Ask
}

func newScript(t *testing.T, writes func(epoch int64, region string) []*summary.Batch) *script {
	t.Helper()
	s := &script{t: t, writes: writes, regions: regions, mux: http.NewServeMux()}
	s.view = render.NewView(s)
	Register(s.mux, s.view)
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func labelled(b summary.Batch, pairs ...string) *summary.Batch {
	values := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		values[pair[0]] = pair[1]
	}
	b.Labels = must(summary.NewLabels(values))
	return &b
}

func requests(n uint64, pairs ...string) *summary.Batch {
	return labelled(summary.Batch{Counters: map[string]uint64{"requests": n}}, pairs...)
}

func (s *script) figures(epoch int64, settled bool) (r agent.Result) {
	r.Epoch, r.Length, r.Final, r.Reason = epoch, epochs.Length, epoch < newest && s.lacks == nil, "there is no answer"
	r.Age = now.Sub(time.Unix(10*(epoch+1), 0)) - s.early
	var parts []*summary.Summary
	var rows []total.Region
	for _, name := range s.regions {
		batches := s.writes(epoch, name)
		if batches == nil || epoch > newest || !settled && epoch < ago(time.Hour) {
			continue
		}
		region := node.RegionFigures{Region: total.Region{Name: name, Expected: 1}, MostExpected: 1}
		if name != "sin" || !s.cut.overlaps(span{epoch, epoch}) || settled && !s.owes {
			if dated := s.dated[epoch]; settled && name == "fra" && dated != nil {
				batches = append(batches, dated)
			}
			if settled && s.behind.overlaps(span{epoch, epoch}) {
				batches = nil
			}
			var readings summary.Readings
			must(0, readings.Add(batches...))
			parts = append(parts, readings.Freeze(summary.Origin{ID: ident.Of(name, "1"), Name: name + "-1", Epoch: epoch}))
			region.Counted, region.Figures.Summaries = 1, parts[len(parts)-1:]
		}
		r.Regions, rows = append(r.Regions, region), append(rows, region.Region)
	}
	if parts == nil {
		return agent.Result{Answer: r.Answer}
	}
	fleet := must(summary.Merge(epoch, ident.Fleet, slices.Clone(parts), summary.Names{}))
	fleet.Dated = epoch == s.tookDated
	r.Total, r.Figures.Summaries, r.Expected, r.Status, r.Reason = total.New(fleet, rows), []*summary.Summary{fleet}, len(rows), node.Converged, ""
	if !total.NearlyAll(len(parts), len(rows)) {
		r.Status = node.Partial
	}
	return r
}

func (s *script) Answer(epoch int64) agent.Answer { return s.figures(epoch, false).Answer }
func (s *script) Latest() agent.Answer            { return s.Answer(newest) }
func (s *script) Lacks(int64) []api.Epochs        { return s.lacks }
func (*script) Refill(context.Context) error      { return nil }
func (*script) Status() api.Status                { return api.Status{Version: "test"} }

func (s *script) Read(_ context.Context, ask agent.Ask) (r agent.Result, _ error) {
	s.mu.Lock()
	s.asks = append(s.asks, ask)
	s.mu.Unlock()
	switch {
	case ask.Step == 0 && s.replicasGone.overlaps(span{*ask.Epoch, *ask.Epoch}):
		return r, errors.New("its replicas are cut off")
	case ask.Step == 0:
		r = s.figures(*ask.Epoch, false)
		r.Figures.Selected = ask.Metrics
		return r, nil
	case s.historyGone || ask.End-ask.Window < s.standInsBefore:
		return r, settle.ErrUnreached
	}
	for from := ask.End - ask.Window; from < ask.End; from += ask.Step {
		if ask.Step%time.Hour != 0 && now.Sub(time.Unix(0, 0).Add(from)) > settle.MinutesFor {
			continue
		}
		if step := s.window(ask, recall.Span{First: epochs.At(from), Last: epochs.At(from+ask.Step) - 1}); step.Total != nil {
			r.Steps = append(r.Steps, step)
		}
	}
	return r, nil
}

func (s *script) window(ask agent.Ask, in recall.Span) (r agent.Result) {
	var all []past.Figures
	for epoch := in.First; epoch <= in.Last; epoch++ {
		if one := s.figures(epoch, true); one.Total != nil {
			r.Answer = one.Answer
			all = append(all, past.Figures{Summaries: one.Figures.Summaries, ByRegion: one.Regions, Window: windowOf(one)})
		}
	}
	if all == nil {
		return r
	}
	f := must(past.Join(past.WindowAsk{Span: in, Labels: ask.Labels, ByRegion: ask.ByRegion}, all...))
	f.Open = f.Open || s.away.overlaps(span{in.First, in.Last})
	f.Owed += s.behind.within(span{in.First, in.Last}).epochs()
	r.Epoch, r.Figures, r.Regions, r.Window = in.Last, series.FiguresOf(f.Summaries, ask.Metrics), f.ByRegion, &f.Window
	return r
}

type response struct {
	Code             int
	ErrorType, Error string
	Data             json.RawMessage
	Warnings, Infos  []string
}

func (s *script) get(route string, pairs ...string) (r response) {
	s.t.Helper()
	values, w := url.Values{}, httptest.NewRecorder()
	for pair := range slices.Chunk(pairs, 2) {
		values.Add(pair[0], pair[1])
	}
	s.mux.ServeHTTP(w, httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, s.prefix+Path+route+"?"+values.Encode(), nil))
	testtool.Must(s.t, json.Unmarshal(w.Body.Bytes(), &r))
	r.Code = w.Code
	return r
}

func stamp(t time.Time) string { return t.Format(time.RFC3339Nano) }

func resultOf[T any](t *testing.T, r response) T {
	t.Helper()
	if r.Code != http.StatusOK {
		t.Fatalf("the reply is %d: %s", r.Code, r.Error)
	}
	var data struct{ Result T }
	testtool.Must(t, json.Unmarshal(r.Data, &data))
	return data.Result
}

// doubts names a reply's warnings by their first words.
func (r response) doubts() (all []doubt) {
	for _, text := range r.Warnings {
		before, _, _ := strings.Cut(text, " (between")
		all = append(all, doubt(before))
	}
	return all
}

func (r response) wantDoubts(t *testing.T, about string, want ...doubt) {
	t.Helper()
	if slices.Sort(want); !slices.Equal(r.doubts(), want) {
		t.Errorf("%s warns %q, want %q", about, r.Warnings, want)
	}
}

// want checks an instant query's series, to five digits, and its warnings. Labels that every series has are left out.
func (s *script) want(at time.Time, query, want string, doubts ...doubt) {
	s.t.Helper()
	r := s.get("query", "query", query, "time", stamp(at))
	var lines []string
	for _, sample := range resultOf[model.Vector](s.t, r) {
		for _, name := range []model.LabelName{"__name__", "metric", "kind", "over"} {
			delete(sample.Metric, name)
		}
		lines = append(lines, strings.TrimPrefix(fmt.Sprintf("%v %.5g", sample.Metric, float64(sample.Value)), "{} "))
	}
	if slices.Sort(lines); strings.Join(lines, "; ") != want {
		s.t.Errorf("%s at %s\n got %s\nwant %s", query, stamp(at), strings.Join(lines, "; "), want)
	}
	r.wantDoubts(s.t, query, doubts...)
}

func (s *script) graph(query string, start, end time.Time, step time.Duration) (model.Matrix, response) {
	s.t.Helper()
	r := s.get("query_range", "query", query, "start", stamp(start), "end", stamp(end), "step", fmt.Sprint(step.Seconds()))
	return resultOf[model.Matrix](s.t, r), r
}

// wantFlat checks that a graph is one series, which has the same value at every step.
func (s *script) wantFlat(query string, start, end time.Time, step time.Duration, want string, doubts ...doubt) {
	s.t.Helper()
	matrix, r := s.graph(query, start, end, step)
	if len(matrix) != 1 || len(matrix[0].Values) != int(end.Sub(start)/step)+1 {
		s.t.Fatalf("%s every %v is %.2000v", query, step, matrix)
	}
	for _, p := range matrix[0].Values {
		if got := fmt.Sprintf("%.5g", float64(p.Value)); got != want {
			s.t.Fatalf("%s every %v is %s at %s, want %s", query, step, got, stamp(p.Timestamp.Time().UTC()), want)
		}
	}
	r.wantDoubts(s.t, query, doubts...)
}
