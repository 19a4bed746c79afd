package alert

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"peerstat/internal/serve/promquery"
)

const (
	maxFileBytes = 1 << 20
	maxReceivers = 8
	// past is how far back live answers go.
	past = time.Hour
)

// Flags are the agent's flags of the same names.
type Flags struct{ Rules, Alertmanagers, Webhooks []string }

// Config is what the flags and their files said when they were read.
type Config struct {
	// lot is the same on agents that have the same rules and receivers, and 0 with no file of rules.
	lot             uint64
	alerts, records []*rule
	receivers       []receiver
}

// rule is one of a file's, with what its group says.
type rule struct {
	rulefmt.Rule
	path             string
	Interval, Offset time.Duration
	Limit            int
	// id outlasts an edit of anything but the rule's name and labels.
	id uint32
}

// Load reads and checks the files and the addresses. Its errors name the flag.
func Load(f Flags) (*Config, error) {
	c := &Config{}
	for _, path := range f.Rules {
		if err := c.read(path); err != nil {
			return nil, fmt.Errorf("--rules: %s: %w", path, err)
		}
	}
	reaches := map[*rule]time.Duration{}
	for _, r := range slices.Concat(c.records, c.alerts) {
		if _, err := c.reach(r, reaches); err != nil {
			return nil, fmt.Errorf("--rules: %s: rule %s: %w", r.path, cmp.Or(r.Alert, r.Record), err)
		}
	}
	if err := errors.Join(c.addReceivers(alertmanager, f.Alertmanagers), c.addReceivers(webhook, f.Webhooks)); err != nil {
		return nil, err
	}
	if len(f.Rules) == 0 && len(c.receivers) > 0 {
		return nil, fmt.Errorf("%s needs --rules, or nothing would be sent", c.receivers[0].flag)
	}
	if len(f.Rules) > 0 {
		c.lot = c.digest()
	}
	return c, nil
}

// digest does not depend on the files' names, comments or layout.
func (c *Config) digest() uint64 {
	var meaning []string
	for _, r := range slices.Concat(c.alerts, c.records) {
		text, _ := json.Marshal([]any{r.id, r.Record, r.Expr, r.For, r.KeepFiringFor, r.Labels, r.Annotations, r.Interval, r.Offset, r.Limit}) // These types cannot fail.
		meaning = append(meaning, string(text))
	}
	for _, r := range c.receivers {
		meaning = append(meaning, r.flag+r.url.String())
	}
	slices.Sort(meaning)
	return xxhash.Sum64String(strings.Join(meaning, "\n"))
}

func (c *Config) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return errors.Unwrap(err)
	}
	if len(text) > maxFileBytes {
		return fmt.Errorf("it is larger than the %d MiB that a file of rules may have", maxFileBytes>>20)
	}
	groups, errs := rulefmt.Parse(text, false, model.LegacyValidation)
	if len(errs) > 0 {
		return fmt.Errorf("%.500s", strings.Join(strings.Fields(errs[0].Error()), " "))
	}
	var first, second any // The library would skip a second without a word.
	if documents := yaml.NewDecoder(bytes.NewReader(text)); documents.Decode(&first) == nil && documents.Decode(&second) == nil && second != nil {
		return errors.New("it has a second document: remove the ---, and list all groups in one")
	}
	for _, g := range groups.Groups {
		for _, r := range g.Rules {
			c.add(path, g, r)
		}
	}
	return nil
}

func (c *Config) add(path string, g rulefmt.RuleGroup, written rulefmt.Rule) {
	r := &rule{
		Rule: written, path: path, Interval: time.Duration(g.Interval), Offset: time.Duration(*cmp.Or(g.QueryOffset, new(model.Duration))),
		Limit: min(cmp.Or(max(g.Limit, 0), maxSeries), maxSeries),
	}
	r.Labels = map[string]string{}
	maps.Copy(r.Labels, g.Labels)
	maps.Copy(r.Labels, written.Labels)
	if r.Record != "" {
		c.records = append(c.records, r)
		return
	}
	for r.id = uint32(xxhash.Sum64String(r.Alert + labels.FromMap(r.Labels).String())); c.hasAlert(r.id); {
		r.id++
	}
	c.alerts = append(c.alerts, r)
}

func (c *Config) hasAlert(id uint32) bool {
	return slices.ContainsFunc(c.alerts, func(r *rule) bool { return r.id == id })
}

// recorders returns the recording rules whose series a selector asks for by name.
func (c *Config) recorders(matchers []*labels.Matcher) (found []*rule) {
	for _, r := range c.records {
		if nameIn(matchers) == r.Record {
			found = append(found, r)
		}
	}
	return found
}

// nameIn returns the metric's name in a selector, or "" if it has a pattern or none.
func nameIn(matchers []*labels.Matcher) string {
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			return m.Value
		}
	}
	return ""
}

// reach returns how far back a rule looks, also through the recording rules that it reads, or why it can never be evaluated.
// Known has the results so far, and -1 for the rules on the way to this one.
func (c *Config) reach(r *rule, known map[*rule]time.Duration) (most time.Duration, err error) {
	if most, met := known[r]; most < 0 {
		return 0, fmt.Errorf("%s reads itself, which cannot work here: recorded series are computed when they are read", r.Record)
	} else if met {
		return most, nil
	}
	known[r] = -1
	expr, err := promquery.Parse(r.Expr)
	if err != nil {
		return 0, err
	}
	if kind := expr.Type(); kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		return 0, fmt.Errorf("it gives a %s, and not an instant vector or a scalar", parser.DocumentedType(kind))
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			back := r.Offset + selector.OriginalOffset + rangesIn(path)
			most = max(most, back)
			for _, recorder := range c.recorders(selector.LabelMatchers) {
				further, failed := c.reach(recorder, known)
				most, err = max(most, back+further), cmp.Or(err, failed)
			}
		}
		return err
	})
	if known[r] = most; err == nil && most > past {
		err = fmt.Errorf("it looks %s back, and rules read only the last hour", model.Duration(most))
	}
	return most, err
}

func rangesIn(path []parser.Node) (sum time.Duration) {
	for _, node := range path {
		switch n := node.(type) {
		case *parser.MatrixSelector:
			sum += n.Range
		case *parser.SubqueryExpr:
			sum += n.Range + n.OriginalOffset
		}
	}
	return sum
}

func (c *Config) addReceivers(p *protocol, addresses []string) error {
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		u, err := url.Parse(address)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
			return fmt.Errorf("%s: a URL must begin with http:// or https:// and a host", p.flag) // It may hold a secret, so it is not shown.
		}
		if len(c.receivers) == maxReceivers {
			return fmt.Errorf("%s: alerts can go to %d URLs at most", p.flag, maxReceivers)
		}
		if !strings.HasSuffix(u.Path, p.path) {
			u = u.JoinPath(p.path)
		}
		c.receivers = append(c.receivers, receiver{p, u, uint32(xxhash.Sum64String(p.flag + u.String()))})
	}
	return nil
}
