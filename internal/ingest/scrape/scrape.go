// Package scrape records chosen series of Prometheus endpoints as a node's readings.
//
// Every endpoint is read once an epoch, shortly before the close, and all that they gave is
// recorded together. A gauge is a series' value. A counter or a histogram is a series' growth
// since the previous epoch's scrape, as package growth works it out. What cannot be recorded is
// left out, never guessed: the metric is marked incomplete, and the status says why.
package scrape

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/relabel"
)

// Problem codes and reasons in the status.
const (
	codeFailed    = "scrape_failed"
	codeSelection = "scrape_selection"
	codeDoubt     = "scrape_doubt"
	codeSlow      = "scrape_slow"
	codeFile      = "scrape_file"
	codeToken     = "scrape_token"
	codeNoSeries  = "scrape_no_series"
)

// Config says what to scrape. Selections have the form [NAME=]metric[{label="value",...}].
type Config struct {
	URLs []string
	// Files are paths or patterns of files in Prometheus's file_sd format.
	Files                        []string
	Gauges, Counters, Histograms []string
	// TokenFiles have the form [HOST:PORT=]FILE.
	TokenFiles []string
	Rules      relabel.Rules
	Scales     growth.Scales
	Epoch      time.Duration
}

// Scraper reads a node's endpoints.
type Scraper struct {
	cfg     Config
	sink    local.Sink
	plan    *plan
	client  *http.Client
	rounder *growth.Rounder
	// now is the wall clock, and since is when the scraper began.
	now   func() time.Duration
	since time.Duration
	steps *growth.Steps
	// fixed are the endpoints of the URLs.
	fixed   []endpoint
	files   targetFiles
	tokens  tokens
	targets []*target
	// seen has, by selector, whether any page has ever had the metric.
	seen []bool
	// carried is the growth that waits for room in the next epoch.
	carried map[carryKey]excess
	// room is that of all pages, and free what no target has of it.
	room int64
	free *freeRoom
}

// New checks the configuration. It contacts no endpoint, and a file need not be there, or be right, yet.
func New(cfg Config, sink local.Sink) (*Scraper, error) {
	return newScraper(cfg, sink, growth.Now)
}

func newScraper(cfg Config, sink local.Sink, now func() time.Duration) (*Scraper, error) {
	var selectors []selector
	for kind, lists := range map[summary.Kind][]string{summary.Gauge: cfg.Gauges, summary.Counter: cfg.Counters, summary.Histogram: cfg.Histograms} {
		more, err := parseSelectors(kind, lists)
		if err != nil {
			return nil, fmt.Errorf("--scrape-%s: %w", kind, err)
		}
		selectors = append(selectors, more...)
	}
	slices.SortStableFunc(selectors, func(a, b selector) int { return cmp.Compare(a.Kind, b.Kind) })
	fixed, err := parseURLs(cfg.URLs)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--scrape: %w", err)
	case len(fixed)+len(cfg.Files) == 0:
		return nil, errors.New("--scrape-gauge, --scrape-counter and --scrape-histogram need --scrape URL or --scrape-file PATH")
	case len(fixed) > maxTargets:
		return nil, fmt.Errorf("--scrape: %w", errTooMany)
	case len(selectors) == 0:
		return nil, errors.New("scraping needs at least one --scrape-gauge, --scrape-counter or --scrape-histogram")
	}
	s := &Scraper{
		cfg: cfg, sink: sink, plan: newPlan(selectors), client: newClient(), rounder: growth.NewRounder(cfg.Scales),
		now: now, since: now(), steps: growth.NewSteps(), fixed: fixed, files: targetFiles{patterns: cfg.Files}, seen: make([]bool, len(selectors)),
		room: maxAllSeries * seriesBuckets,
	}
	if s.tokens, err = parseTokens(cfg.TokenFiles); err != nil {
		return nil, fmt.Errorf("--scrape-token-file: %w", err)
	}
	s.setTargets(nil)
	s.renewRoom()
	return s, nil
}

// setTargets makes the fixed and the listed endpoints the targets, and returns those that have gone.
func (s *Scraper) setTargets(listed []endpoint) (gone []*target) {
	var targets, fresh []*target
	for _, e := range distinct(s.fixed, listed) {
		i := slices.IndexFunc(s.targets, func(t *target) bool {
			return t.url.Host == e.url.Host && t.url.String() == e.url.String() && slices.Equal(t.labels, e.labels)
		})
		if i >= 0 {
			targets = append(targets, s.targets[i])
		} else {
			fresh = append(fresh, &target{endpoint: e, table: growth.NewTable(tableRoom), since: s.since})
		}
	}
	for _, t := range fresh {
		t.name = t.url.Host
		for n := 2; slices.ContainsFunc(targets, func(other *target) bool { return other.name == t.name }); n++ {
			t.name = fmt.Sprintf("%s#%d", t.url.Host, n)
		}
		targets = append(targets, t)
	}
	gone = slices.DeleteFunc(s.targets, func(t *target) bool { return slices.Contains(targets, t) })
	s.targets = targets
	return gone
}

// leastLead leaves a scrape of a short epoch time to be late.
const leastLead = 500 * time.Millisecond

// lead is how long before the close a scrape usually starts. The last quarter of it is kept for recording.
func (s *Scraper) lead() time.Duration {
	return min(max(s.cfg.Epoch/5, leastLead), 10*time.Second)
}

// reach waits until the clock shows wall, and reports whether ctx is still alive. Only a step back of the clock makes that over two epochs.
func (s *Scraper) reach(ctx context.Context, wall time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(min(wall-s.now(), 2*s.cfg.Epoch)):
	}
	return ctx.Err() == nil
}

// Run scrapes each epoch until ctx ends.
func (s *Scraper) Run(ctx context.Context) {
	defer func() { s.recordLate(s.carried, s.now()) }()
	epochs := clock.Epochs{Length: s.cfg.Epoch}
	for last := int64(-1); ; {
		epoch := epochs.At(s.now() + s.lead())
		if epoch == last { // The clock stepped back.
			epoch++
		}
		last = epoch
		if !s.reach(ctx, epochs.Open(epoch)+earliest(epochs.Length)) {
			return
		}
		closes := epochs.Close(epoch)
		inTime, cancel := context.WithTimeout(ctx, closes-s.lead()/4-s.now())
		s.rereadTokens()
		for _, t := range s.targets {
			if t.lead > 0 {
				s.start(inTime, t, closes-t.lead)
			}
		}
		if s.reach(ctx, closes-s.lead()) {
			s.scrape(inTime, epoch)
		}
		cancel()
	}
}

// start has a target scraped at a given time. The scrape ends with ctx, if not before.
func (s *Scraper) start(ctx context.Context, t *target, at time.Duration) {
	instance := ""
	if len(s.targets) > 1 || len(s.cfg.Files) > 0 {
		instance = t.name
	}
	if t.known.Table == nil || t.known.instance != instance {
		t.known = newIdentities(instance)
	}
	pending, page := make(chan scraped, 1), s.plan.newPage(s.cfg.Rules, t.labels, t.known)
	t.pending, page.share = pending, share{kept: t.room, free: s.free}
	token := s.tokens.of(t.url)
	go func() {
		s.reach(ctx, at)
		result := scraped{page: page, at: s.now()}
		result.err = result.page.fetch(ctx, s.client, t.url, token)
		if result.err != nil && ctx.Err() != nil {
			result.err = ctx.Err()
		}
		result.took = s.now() - result.at
		pending <- result
	}()
}

// scrape reads every target that has not been started, waits for all, and records the epoch's readings.
func (s *Scraper) scrape(ctx context.Context, epoch int64) {
	r := s.newRound(epoch)
	s.refresh(r)
	s.rereadTokens()
	if s.steps.Seen(s.cfg.Epoch) {
		s.startAfresh()
	}
	// Pages are taken as they come, so that little is left to do when a slow one is given up.
	type arrival struct {
		*target
		scraped
	}
	arrivals := make(chan arrival, len(s.targets))
	for _, t := range s.targets {
		if t.pending == nil {
			s.start(ctx, t, 0)
		}
		go func(pending chan scraped) { arrivals <- arrival{t, <-pending} }(t.pending)
		t.pending = nil
	}
	results := map[*target]scraped{}
	for range s.targets {
		a := <-arrivals
		if a.err == nil {
			a.take(r, a.scraped)
		}
		results[a.target] = scraped{took: a.scraped.took, err: a.err}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	for _, t := range s.targets { // in order, so that the message stays the same
		if err := results[t].err; err != nil {
			s.sink.Drop(codeFailed, 1)
			t.fail(r, err)
		}
	}
	if s.steps.Seen(s.cfg.Epoch) {
		r.flagAll()
	}
	s.record(r)
	s.renewRoom()
	for t, result := range results {
		t.pace(result, s.lead(), s.cfg.Epoch)
	}
}

// startAfresh makes each next total a base, since nothing that was dated by the old clock can be compared with it.
func (s *Scraper) startAfresh() {
	s.steps.Forget()
	s.since = s.now()
	for _, t := range s.targets {
		t.table, t.since, t.pending, t.epoch, t.at = growth.NewTable(tableRoom), s.since, nil, 0, 0
		t.known = identities{} // A scrape that is under way keeps the old ones.
	}
}

func (s *Scraper) newRound(epoch int64) *round {
	n, opens := len(s.plan.selectors), clock.Epochs{Length: s.cfg.Epoch}.Open(epoch)
	write := growth.NewWrite(growth.OrLate(s.sink, epoch, opens), s.rounder)
	write.Input, write.Rules = summary.ByScrape, s.cfg.Rules
	return &round{
		Write: write, plan: s.plan, targets: s.targets, epoch: epoch, length: s.cfg.Epoch,
		present: make([]bool, n), matched: make([]bool, n),
		carried: maps.Clone(s.carried), carries: map[carryKey]excess{}, gaps: map[summary.Key]time.Duration{},
		splitter: growth.NewSplitter(uint64(s.since + opens)),
	}
}

// refresh reads the files again.
func (s *Scraper) refresh(r *round) {
	if len(s.cfg.Files) == 0 {
		return
	}
	listed, faults := s.files.read()
	if len(distinct(s.fixed, listed)) > maxTargets {
		faults.Add("--scrape-file: %v", errTooMany)
	} else {
		for _, gone := range s.setTargets(listed) {
			gone.flagVanished(r, nil, false)
			r.flagTotals()
		}
		r.targets = s.targets
	}
	if faults.String() != "" {
		r.flagAll() // A file may list targets that are not being scraped.
	}
	growth.Show(s.sink, codeFile, faults.String())
}

// promise has the node flag the selections in an epoch, unless its scrapes are recorded in time, as they are not across a pause.
func (s *Scraper) promise(epoch int64) {
	flags := &summary.Batch{BestEffort: true}
	for _, sel := range s.plan.selectors {
		flags.Missing = append(flags.Missing, sel.Key)
	}
	due := clock.Epochs{Length: s.cfg.Epoch}.Close(epoch) - s.lead()
	// It fails only if the node takes no more writes.
	_, _ = s.sink.Record(nil, &summary.Batch{Promise: &summary.Promise{Feeder: "scrape", Within: due - s.now(), Otherwise: []*summary.Batch{flags}}})
}

func (s *Scraper) record(r *round) {
	for i, sel := range s.plan.selectors {
		s.seen[i] = s.seen[i] || r.present[i]
		switch m := r.Metric(sel.Key); {
		case r.matched[i] || r.pages == 0 || m.Err != nil:
		case sel.Kind == summary.Gauge && !s.seen[i]:
			m.Refuse(1, errors.New("no series matches; check the name, and that the URL is the metrics page"))
		case sel.Kind == summary.Counter && r.present[i]:
			m.Add(&summary.Ref{Key: sel.Key}, growth.Total{}) // No such series yet, such as no errors.
		default:
			s.sink.Drop(codeNoSeries, 1)
		}
	}
	if _, err := r.Record(); err != nil {
		s.sink.Drop(codeFailed, 1)
		r.failed.Add("the scrapes were not recorded: %v", err)
	}
	s.recordLate(r.carried, clock.Epochs{Length: s.cfg.Epoch}.Open(r.epoch-1))
	s.carried = r.carries
	s.promise(r.epoch + 1)
	s.flagGaps(r)
	reasons, refused := r.Explain()
	if refused > 0 {
		s.sink.Drop(codeSelection, uint64(refused))
	}
	growth.Show(s.sink, codeSelection, reasons)
	growth.Show(s.sink, codeFailed, r.failed.String())
	growth.Show(s.sink, codeDoubt, r.doubts.String())
	growth.Show(s.sink, codeSlow, r.slow.String())
}
