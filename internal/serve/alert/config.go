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
	"go.yaml.in/yaml/v3"
)

const (
	maxFileBytes = 1 << 20
	maxReceivers = 8
)

// Flags are the agent's flags of the same names.
type Flags struct{ Rules, Alertmanagers, Webhooks []string }

// Config is what the flags and their files said when they were read.
type Config struct {
	// lot is the same on agents that have the same rules and receivers, and 0 with no file of rules.
	lot             uint64
	alerts, records []*rule
	// namesakes has the alerting rules by id. Receivers cannot tell the alerts of one id apart, so its rules share them.
	namesakes map[uint32][]*rule
	receivers []receiver
}

// rule is one of a file's, with what its group says.
type rule struct {
	rulefmt.Rule
	path             string
	Interval, Offset time.Duration
	Limit            int
	// id outlasts an edit of anything but the rule's name and labels.
	id    uint32
	reach *reach
}

// Load reads and checks the files and the addresses. Its errors name the flag.
func Load(f Flags) (*Config, error) {
	c := &Config{namesakes: map[uint32][]*rule{}}
	for _, path := range f.Rules {
		if err := c.read(path); err != nil {
			return nil, fmt.Errorf("--rules: %s: %w", path, err)
		}
	}
	met := map[*rule]bool{}
	for _, r := range slices.Concat(c.records, c.alerts) {
		if err := c.survey(r, met); err != nil {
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
	if err := checkOneDocument(text); err != nil {
		return err
	}
	for _, g := range groups.Groups {
		for _, r := range g.Rules {
			c.add(path, g, r)
		}
	}
	return nil
}

// checkOneDocument refuses what follows the first document, which the library would skip without a word.
func checkOneDocument(text []byte) error {
	documents := yaml.NewDecoder(bytes.NewReader(text))
	for n := 0; ; n++ {
		var document any
		switch err := documents.Decode(&document); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case n > 0 && document != nil:
			return errors.New("it has a second document: remove the ---, and list all groups in one")
		}
	}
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
	r.id = uint32(xxhash.Sum64String(r.Alert + labels.FromMap(r.Labels).String()))
	c.alerts, c.namesakes[r.id] = append(c.alerts, r), append(c.namesakes[r.id], r)
}

func (c *Config) hasAlert(id uint32) bool { return c.namesakes[id] != nil }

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
