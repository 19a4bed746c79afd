package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"peerstat/api"
)

const (
	// watchSilence is how long a stream may go without an event or a heartbeat, beyond the timeout.
	watchSilence = 20 * time.Second
	longestEpoch = time.Hour
)

// Query says which answer is wanted, and which of its figures. The zero value asks for the newest.
type Query struct {
	// Epoch asks for one epoch by number.
	Epoch *int64
	// After asks only for newer epochs than this one. Without a Wait, Answer waits up to two and a half epochs for one.
	After *int64
	// Quantiles are from 0 to 1. Without any, the agent gives its default ones.
	Quantiles []float64
	// Metrics keeps only the metrics of these names.
	Metrics []string
	// Safe turns an answer that is partial, or a window that is unsettled, into one that is not converged. MinCoverage is then 0.9 unless it is set.
	Safe bool
	// MinCoverage, from 0 to 1, turns an answer with a metric below it into one that is not converged. AnyCoverage sets it to 0.
	MinCoverage float64
	// OfCounted makes MinCoverage a share of the counted nodes, so that each side of a partition can meet it.
	OfCounted bool
	// Match keeps only the series that pass these PromQL matchers, such as `status=~"5..",route!="/"`.
	// One on region keeps only those regions' nodes.
	Match string
	// By gives each metric its groups by these labels. The name "region" is the same as ByRegion.
	// The name "node" alone gives the highest nodes of a metric that has quantiles and no such label.
	By []string
	// Sort orders groups and regions by this quantile, highest first. Without it the heaviest groups come first.
	Sort *float64
	// SortByTail orders them by their shares of the tail instead: the readings from the quantile Tail up, or without it from p99.
	SortByTail bool
	Tail       *float64
	// Top keeps only so many of the first groups.
	Top int
	// Window, up to 35 days, asks for figures over that span, ending with End, Epoch or the newest epoch.
	Window time.Duration
	// End makes the window one of whole minutes, which can heal entirely. It is LatestMinute, LatestHour, LatestDay, or from EndAt or EndBefore.
	End End
	// Start begins a window of whole minutes, which runs up to End, for Window, or else up to the latest whole minute.
	// Over six hours ago it must be on a quarter-hour, and if that is not an hour of UTC the window has only counters.
	Start Start
	// Month is such a window, in place of Start, End and Window. It is ThisMonth, LastMonth, or from MonthOf.
	Month Month
	// Zone names the time zone, such as "Asia/Kolkata", of Start, End and Month. A Window or a Step of whole days is then in its days,
	// which may have 23 or 25 hours. Without it they are of UTC.
	Zone string
	// Step has History give the settled view: a window of this length, such as a minute or an hour, for each step of Window.
	Step time.Duration
	// Live makes a window the sum of its epochs' live answers, with nothing from the settled view.
	Live bool
	// Le asks for the share of readings at or below each of these limits.
	Le []float64
	// Own adds the answering node's own readings.
	Own bool
	// ByRegion adds the breakdown by region, and each gauge's five highest nodes.
	ByRegion bool
	// RegionCounts adds each region's counted and expected nodes, which the node has at hand.
	RegionCounts bool
	// Wait holds the request for up to this long, until there is an answer.
	Wait time.Duration
	// Limit is how many of the newest answers History returns.
	Limit int
}

// AnyCoverage is the MinCoverage of a Safe query for a metric that any number of nodes may write.
const AnyCoverage = -1

// End is where a window ends, as the parameter end= takes it.
type End string

// The ends of the latest whole minute, hour and day.
const (
	LatestMinute End = "minute"
	LatestHour   End = "hour"
	LatestDay    End = "day"
)

// EndAt returns the end at a time, rounded down to a minute. One that is over six hours ago must be on the hour.
func EndAt(t time.Time) End { return End(strconv.FormatInt(t.Unix(), 10)) }

// EndBefore returns the end at which a date begins.
func EndBefore(year int, month time.Month, day int) End { return End(StartOn(year, month, day)) }

// Start is where a window starts, as the parameter start= takes it.
type Start string

// The starts of the current hour, day, week and month. A week starts on Monday.
const (
	StartOfHour  Start = "hour"
	StartOfDay   Start = "day"
	StartOfWeek  Start = "week"
	StartOfMonth Start = "month"
)

// StartAt returns the start at a time, rounded down to a minute.
func StartAt(t time.Time) Start { return Start(EndAt(t)) }

// StartOn returns the start of a date.
func StartOn(year int, month time.Month, day int) Start {
	return Start(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly))
}

// Month is a calendar month, as the parameter month= takes it.
type Month string

// The month so far, and the one before it.
const (
	ThisMonth Month = "this"
	LastMonth Month = "last"
)

// MonthOf returns a month of a year.
func MonthOf(year int, month time.Month) Month { return Month(fmt.Sprintf("%04d-%02d", year, month)) }

func (q Query) request(route string) request {
	r := request{route: route, query: url.Values{}, wait: q.Wait}
	if q.Epoch != nil {
		r.query.Set("epoch", strconv.FormatInt(*q.Epoch, 10))
	}
	if q.After != nil {
		r.query.Set("after", strconv.FormatInt(*q.After, 10))
	}
	r.setNumbers("q", q.Quantiles)
	r.setNumbers("le", q.Le)
	r.query["metric"] = q.Metrics
	if q.Safe {
		r.query.Set("safe", "true")
	}
	if q.MinCoverage == AnyCoverage {
		r.query.Set("min_coverage", "0")
	} else if q.MinCoverage != 0 {
		r.query.Set("min_coverage", strconv.FormatFloat(q.MinCoverage, 'g', -1, 64))
	}
	if q.OfCounted {
		r.query.Set("coverage_of", "counted")
	}
	if q.Match != "" {
		r.query.Set("match", q.Match)
	}
	if q.ByRegion {
		r.query.Add("by", "region")
	}
	for _, label := range q.By {
		r.query.Add("by", strconv.Quote(label))
	}
	if q.Sort != nil {
		r.query.Set("sort", strconv.FormatFloat(*q.Sort, 'g', -1, 64))
	}
	if q.SortByTail {
		r.query.Set("sort", "tail")
	}
	if q.Tail != nil {
		r.query.Set("tail", strconv.FormatFloat(*q.Tail, 'g', -1, 64))
	}
	if q.Top != 0 {
		r.query.Set("top", strconv.Itoa(q.Top))
	}
	if q.Window != 0 {
		r.query.Set("window", q.Window.String())
	}
	for name, text := range map[string]string{"start": string(q.Start), "end": string(q.End), "month": string(q.Month), "tz": q.Zone} {
		if text != "" {
			r.query.Set(name, text)
		}
	}
	if q.Step != 0 {
		r.query.Set("step", q.Step.String())
	}
	if q.Live {
		r.query.Set("settled", "false")
	}
	if q.ByRegion || len(q.By) > 0 || q.Match != "" || q.Window != 0 || q.Start != "" || q.Month != "" {
		r.wait += gathering
	}
	if q.Own {
		r.query.Set("own", "true")
	}
	if q.RegionCounts {
		r.query.Set("region_counts", "true")
	}
	if q.Wait != 0 {
		r.query.Set("wait", q.Wait.String())
	}
	if q.Limit != 0 {
		r.query.Set("limit", strconv.Itoa(q.Limit))
	}
	return r
}

func (r request) setNumbers(name string, numbers []float64) {
	texts := make([]string, len(numbers))
	for i, n := range numbers {
		texts[i] = strconv.FormatFloat(n, 'g', -1, 64)
	}
	if len(texts) > 0 {
		r.query.Set(name, strings.Join(texts, ","))
	}
}

// Answer returns one epoch's answer. "Not converged" is an answer and not an error: check its Status.
func (c *Client) Answer(ctx context.Context, q Query) (api.Answer, error) {
	r := q.request("answer")
	if q.After != nil && q.Wait == 0 {
		r.wait += longestEpoch * 5 / 2
	}
	a, err := call[api.Answer](ctx, c, r)
	if err == nil && a.Status != api.Converged && a.Status != api.Partial && a.Status != api.NotConverged {
		return api.Answer{}, c.unreachable(ctx, errors.New("the reply is not an answer"))
	}
	return a, err
}

// History returns the final answers of the last hour, or with a Step the settled view, oldest first.
// The query may not have an Epoch, a Wait, Safe, a MinCoverage, RegionCounts or Own.
// If the agent has missed some epochs, it returns those that it has, and a *LacksError.
func (c *Client) History(ctx context.Context, q Query) ([]api.Answer, error) {
	r := q.request("history")
	r.wait = 4 * gathering // for the many epochs
	h, err := call[api.History](ctx, c, r)
	if err == nil && len(h.Lacks) > 0 {
		err = &LacksError{h.Lacks}
	}
	if err == nil && h.Truncated != "" {
		err = errors.New("the history stops short: " + h.Truncated)
	}
	return h.Answers, err
}

// LacksError means that a history lacks epochs for which the fleet may have answers.
type LacksError struct{ Epochs []api.Epochs }

func (e *LacksError) Error() string {
	return fmt.Sprintf("the agent has not been able to get some epochs from %d to %d: ask again, or ask another node",
		e.Epochs[0].FirstEpoch, e.Epochs[len(e.Epochs)-1].LastEpoch)
}

// Watch yields each answer as the node gets it, replacements for an epoch included. The query may
// not have an Epoch, an After, a Wait or a Limit. Unless the caller breaks off, the
// sequence ends with an error; it does not reconnect. That is a *RefusedError if the token has been revoked.
func (c *Client) Watch(ctx context.Context, q Query) iter.Seq2[api.Answer, error] {
	return func(yield func(api.Answer, error) bool) {
		if err := c.watch(ctx, q, func(a api.Answer) bool { return yield(a, nil) }); err != nil {
			yield(api.Answer{}, err)
		}
	}
}

func (c *Client) watch(ctx context.Context, q Query, yield func(api.Answer) bool) error {
	stream, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(c.timeout, func() { cancel(errors.New("it has gone silent")) })
	defer silence.Stop()

	reply, err := c.send(stream, q.request("watch"))
	if err != nil {
		return c.unreachable(ctx, err)
	}
	defer func() { _ = reply.Body.Close() }()
	if media, _, _ := mime.ParseMediaType(reply.Header.Get("Content-Type")); media != "text/event-stream" || reply.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(reply.Body, maxEvent))
		return c.refusal(reply.StatusCode, body)
	}
	alive := func() { silence.Reset(c.timeout + watchSilence) }
	for events := newEvents(reply.Body, alive); ; {
		alive()
		data, err := events.next()
		if err == io.EOF {
			err = errors.New("it ended the stream")
		}
		if err != nil {
			return cmp.Or(c.revoked(stream), c.unreachable(ctx, err))
		}
		var a api.Answer
		if err := json.Unmarshal(data, &a); err != nil {
			return c.unreachable(ctx, err)
		}
		silence.Stop() // A slow caller is not a silent agent.
		if !yield(a) {
			return nil
		}
	}
}

// revoked returns the agent's refusal if the token no longer reads. An agent ends such a token's streams without a word.
func (c *Client) revoked(ctx context.Context) error {
	if c.token == "" {
		return nil
	}
	_, err := c.Status(ctx)
	refused, ok := errors.AsType[*RefusedError](err)
	if ok && (refused.StatusCode == http.StatusUnauthorized || refused.StatusCode == http.StatusForbidden) {
		return refused
	}
	return nil
}
