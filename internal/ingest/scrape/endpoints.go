package scrape

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

const (
	maxTargets = 256
	maxFile    = 1 << 20
)

var (
	errURL     = errors.New("it needs a URL such as http://127.0.0.1:9100/metrics")
	errTooMany = fmt.Errorf("there are more than %d targets to scrape", maxTargets)
)

// endpoint is a page to scrape, and the labels that its series gain.
type endpoint struct {
	url    *url.URL
	labels []summary.Label
}

func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, errURL // The text may hold a secret.
	}
	return u, nil
}

// parseURLs reads lists of URLs, with commas or white space between them. A URL may itself hold commas.
func parseURLs(lists []string) ([]endpoint, error) {
	var endpoints []endpoint
	spaced := regexp.MustCompile(`,\s*(https?://|$)`).ReplaceAllString(strings.Join(lists, " "), " $1")
	for i, text := range strings.Fields(spaced) {
		u, err := parseURL(text)
		if err != nil {
			return nil, fmt.Errorf("endpoint %d: %w", i+1, err)
		}
		endpoints = append(endpoints, endpoint{url: u})
	}
	return endpoints, nil
}

// targetFiles are the file_sd files.
type targetFiles struct {
	patterns []string
	// listed has, by path, what each file listed when it could last be read.
	listed map[string][]endpoint
}

// read returns the endpoints that the files list. A file that cannot be read lists what it did before.
func (f *targetFiles) read() (endpoints []endpoint, faults growth.Notes) {
	listed := map[string][]endpoint{}
	for _, pattern := range f.patterns {
		paths, err := expandStars(pattern)
		if err != nil {
			faults.Add("--scrape-file: %v", err)
		}
		for _, path := range paths {
			more, err := readFile(path)
			if err != nil {
				faults.Add("--scrape-file: %v", err)
				more = f.listed[path]
			}
			listed[path], endpoints = more, append(endpoints, more...)
		}
	}
	f.listed = listed
	return endpoints, faults
}

// expandStars returns the paths that a pattern stands for. Only * is special. No file need match it, but its folder must be readable.
func expandStars(pattern string) ([]string, error) {
	before, _, wild := strings.Cut(pattern, "*")
	if !wild {
		return []string{pattern}, nil
	}
	if _, err := os.ReadDir(filepath.Dir(before + "*")); err != nil {
		return nil, err
	}
	return filepath.Glob(strings.NewReplacer(`\`, `\\`, "[", `\[`, "?", `\?`).Replace(pattern))
}

func readFile(path string) ([]endpoint, error) {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > maxFile) {
		return nil, fmt.Errorf("%s is not a plain file of at most %d MiB", path, maxFile>>20)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	endpoints, err := parseGroups(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return endpoints, nil
}

// errEmpty is no list of none: a file is empty for a moment while it is rewritten.
var errEmpty = errors.New("it is empty; write [] for no targets")

type targetGroup struct {
	Targets []string          `yaml:"targets"`
	Labels  map[string]string `yaml:"labels"`
}

// parseGroups reads Prometheus's file_sd format.
func parseGroups(text []byte) ([]endpoint, error) {
	// JSON is YAML too, but for its escaped surrogate pairs, which formatting spells out.
	if plain := jsontext.Value(bytes.Clone(text)); plain.Format(jsontext.WithIndent(" ")) == nil {
		text = plain
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	var groups, more []targetGroup
	if err := decoder.Decode(&groups); errors.Is(err, io.EOF) {
		return nil, errEmpty
	} else if err != nil {
		return nil, fmt.Errorf(`it is not a list like [{"targets": ["127.0.0.1:9100"]}]: %.200s`, strings.Join(strings.Fields(err.Error()), " "))
	}
	if err := decoder.Decode(&more); len(more) > 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.New("something follows its list of targets")
	}
	var endpoints []endpoint
	for i, group := range groups {
		for j, address := range group.Targets {
			e, err := group.endpoint(strings.TrimSpace(address))
			if err != nil {
				return nil, fmt.Errorf("target %d of group %d: %w", j+1, i+1, err)
			}
			endpoints = append(endpoints, e)
		}
	}
	return endpoints, nil
}

func (g targetGroup) endpoint(address string) (endpoint, error) {
	u, err := parseURL(cmp.Or(g.Labels["__scheme__"], "http") + "://" + address)
	if err != nil || u.Host != address {
		return endpoint{}, errors.New("it is not host:port; the scheme and the path go in the labels __scheme__ and __metrics_path__")
	}
	e, query := endpoint{url: u}, url.Values{}
	for _, name := range slices.Sorted(maps.Keys(g.Labels)) {
		if param, ok := strings.CutPrefix(name, "__param_"); ok {
			query.Set(param, g.Labels[name])
		} else if !strings.HasPrefix(name, "__") {
			e.labels = append(e.labels, summary.Label{Name: name, Value: g.Labels[name]})
		}
	}
	u.Path, u.RawQuery = "/"+strings.TrimPrefix(cmp.Or(g.Labels["__metrics_path__"], "metrics"), "/"), query.Encode()
	_, err = summary.LabelsOf(slices.Clone(e.labels))
	return e, err
}
