package judge

import (
	"iter"
	"math"
	"math/big"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"peerstat/lab/audit/record"
)

// body is an answer, or a region of one, as docs/http-api.md gives it.
type body struct {
	Status, Reason, Error, Doubt, Fingerprint, Name    string
	Final                                              bool // only in a read of the settled view
	Epoch                                              int64
	Counted, Expected, Feeding, Incomplete, Restarting int
	Departed                                           int
	DepartedRegions                                    []string `json:"departed_regions"`
	Gauges, Counters, Distributions, Histograms        map[string]*metric
	Late                                               *body
	Regions                                            []body
	Missing                                            []body   `json:"missing_regions"`
	Short                                              []body   `json:"short_regions"`
	LabelledCounted                                    *int     `json:"labelled_counted"`
	UnreachedSeeds                                     []string `json:"unreached_seeds"`
	Window                                             *struct {
		First      int64 `json:"first_epoch"`
		Epochs     int
		Missing    int `json:"missing_epochs"`
		Owed       int64
		WrittenOff int `json:"written_off"`
		WaitingFor *struct {
			Count int
			Nodes []struct{ Name string }
		} `json:"waiting_for"`
	}
}

func (b *body) hasFigures() bool { return b.Status == "converged" || b.Status == "partial" }

// fewestApart is the fewest nodes that the answer says any of its metrics covers, if any covers other nodes than the answer.
func (b *body) fewestApart() (fewest int, apart bool) {
	fewest = math.MaxInt
	if b.LabelledCounted != nil {
		fewest = *b.LabelledCounted
	}
	for _, m := range b.metrics() {
		if m.Fingerprint != "" {
			fewest = min(fewest, m.Counted)
		}
	}
	return fewest, fewest < math.MaxInt
}

func (b *body) kinds() map[record.MetricKind]map[string]*metric {
	return map[record.MetricKind]map[string]*metric{
		record.Gauge: b.Gauges, record.Counter: b.Counters, record.Distribution: b.Distributions, record.Histogram: b.Histograms,
	}
}

func (b *body) metrics() iter.Seq2[string, *metric] {
	return func(yield func(string, *metric) bool) {
		for _, named := range b.kinds() {
			for name, m := range named {
				if !yield(name, m) {
					return
				}
			}
		}
	}
}

// metric is a metric of any kind, one of its groups, or its other.
type metric struct {
	Count, Nodes, Incomplete, Counted int
	Coverage                          float64
	Fingerprint                       string
	Sum                               number
	SumAtMost                         number `json:"sum_at_most"`
	CountAtMost                       int    `json:"count_at_most"`
	Mean, Min, Max                    *float64
	Quantiles                         []quantile
	Shares                            []share
	Labels                            record.Labels
	Groups                            []*metric
	Other                             *metric
}

// number keeps all digits. It is empty if absent or null.
type number string

func (n *number) UnmarshalJSON(text []byte) error {
	*n = number(strings.TrimPrefix(string(text), "null"))
	return nil
}

func (n number) whole() *big.Int {
	if value, ok := new(big.Int).SetString(string(n), 10); ok {
		return value
	}
	return new(big.Int)
}

func (n number) float() float64 {
	value, _ := strconv.ParseFloat(string(n), 64)
	return value
}

// query is what was asked for. The audit's own client wrote it, so it parses.
type query struct {
	metrics, by []string // by leaves out the region
	byRegion    bool
	matchers    []matcher
	top         int
	quantiles   int
	limits      int
	window      time.Duration
}

type matcher struct {
	label   string
	negated bool
	pattern *regexp.Regexp
}

var matcherSyntax = regexp.MustCompile(`(\w+)(=~|!~|!=|=)"([^"]*)"`)

func parseQuery(text string) (q query) {
	values, _ := url.ParseQuery(text)
	list := func(name string) []string {
		return strings.FieldsFunc(values.Get(name), func(r rune) bool { return r == ',' })
	}
	q.metrics, q.quantiles, q.limits = list("metric"), len(list("q")), len(list("le"))
	q.byRegion = slices.Contains(list("by"), "region")
	q.by = slices.DeleteFunc(list("by"), func(label string) bool { return label == "region" })
	q.top, _ = strconv.Atoi(values.Get("top"))
	q.window, _ = time.ParseDuration(values.Get("window"))
	for _, m := range matcherSyntax.FindAllStringSubmatch(values.Get("match"), -1) {
		if !strings.HasSuffix(m[2], "~") {
			m[3] = regexp.QuoteMeta(m[3])
		}
		q.matchers = append(q.matchers, matcher{m[1], m[2][0] == '!', regexp.MustCompile("^(?:" + m[3] + ")$")})
	}
	return q
}

func (q *query) selects(name string) bool {
	return len(q.metrics) == 0 || slices.Contains(q.metrics, name)
}

func (q *query) matches(labels record.Labels) bool {
	return !slices.ContainsFunc(q.matchers, func(m matcher) bool { return m.pattern.MatchString(*labels.Field(m.label)) == m.negated })
}

func (q *query) group(labels record.Labels) (kept record.Labels) {
	for _, name := range q.by {
		*kept.Field(name) = *labels.Field(name)
	}
	return kept
}

// names reports whether the query tells series apart by this label.
func (q *query) names(label string) bool {
	return slices.Contains(q.by, label) || slices.ContainsFunc(q.matchers, func(m matcher) bool { return m.label == label })
}
