package scrape

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func tokenFileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "to=ken")
	testtool.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestATokenIsReadAgainForEachScrape(t *testing.T) {
	path := tokenFileOf(t, "first\n")
	r := rigOf(t, Config{Gauges: []string{"up"}, TokenFiles: []string{path}})
	for _, step := range []struct {
		file, want string
		isProblem  bool
	}{{"first\n", "first", false}, {"second", "second", false}, {"", "second", true}, {"Bearer third", "second", true}, {"third\r\n", "third", false}} {
		testtool.Must(t, os.WriteFile(path, []byte(step.file), 0o600))
		got := r.serve(t.Context(), func(w http.ResponseWriter, req *http.Request) {
			if req.Header.Get("Authorization") != "Bearer "+step.want {
				w.WriteHeader(http.StatusUnauthorized)
			}
			_, _ = io.WriteString(w, "up 1\n")
		})
		if problem := r.sink.Problems()[codeToken]; got != "gauge up=1" || (problem != "") != step.isProblem || strings.Contains(problem, "third") {
			t.Errorf("with the file %q: got %q, and the problem %q", step.file, got, problem)
		}
	}
}

func TestATokenGoesOnlyToItsTargets(t *testing.T) {
	own, common := "Kubelet:443="+tokenFileOf(t, "own"), tokenFileOf(t, "common")
	both, err := parseTokens([]string{own, common})
	testtool.Must(t, err)
	named, err := parseTokens([]string{own})
	testtool.Must(t, err)
	for text, want := range map[string][2]string{
		"https://kubelet/metrics": {"own", "own"}, "http://kubelet/metrics": {"common", ""}, "https://user:password@other/metrics": {"", ""},
	} {
		page, _ := parseURL(text)
		if got := [2]string{both.of(page), named.of(page)}; got != want {
			t.Errorf("%s gets %q, want %q", text, got, want)
		}
	}
	for cause, args := range map[string][]string{"no such file": {common + "s"}, "the same targets": {common, tokenFileOf(t, "other")}} {
		if _, err := parseTokens(args); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}
