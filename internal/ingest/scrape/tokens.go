package scrape

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"peerstat/internal/host/secret"
	"peerstat/internal/ingest/growth"
)

// tokens has the bearer tokens by the HOST:PORT that they are sent to. That of "" goes to all the others.
type tokens map[string]*tokenFile

// tokenFile is a file, and the token that it had when it could last be read.
type tokenFile struct{ path, token string }

// parseTokens reads the files that some [HOST:PORT=]FILEs name.
func parseTokens(args []string) (tokens, error) {
	all := tokens{}
	for _, arg := range args {
		target, path, found := strings.Cut(arg, "=")
		if _, port, _ := net.SplitHostPort(target); !found || strings.Contains(target, "/") || !isPort(port) {
			target, path = "", arg
		}
		f := &tokenFile{path: path}
		if err := f.read(); err != nil {
			return nil, err
		}
		if other := all[strings.ToLower(target)]; other != nil && other.path != path {
			return nil, errors.New("two files are for the same targets: write each as HOST:PORT=FILE")
		}
		all[strings.ToLower(target)] = f
	}
	return all, nil
}

func isPort(text string) bool {
	_, err := strconv.ParseUint(text, 10, 16)
	return err == nil
}

func (f *tokenFile) read() error {
	lines, err := secret.ReadFile(f.path)
	if err != nil {
		return err
	}
	if len(lines) != 1 || strings.ContainsFunc(lines[0].Text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%s must hold one token in ASCII, and nothing else, not even the word Bearer", f.path)
	}
	f.token = lines[0].Text
	return nil
}

// rereadTokens takes the files' present tokens. One that cannot be read keeps its last.
func (s *Scraper) rereadTokens() {
	var faults growth.Notes
	for _, target := range slices.Sorted(maps.Keys(s.tokens)) {
		if err := s.tokens[target].read(); err != nil {
			faults.Add("--scrape-token-file: the last token is still sent: %v", err)
		}
	}
	growth.Show(s.sink, codeToken, faults.String())
}

// of returns the token for a page, or "". A URL that has a password of its own gets only a token that names its host.
func (all tokens) of(page *url.URL) string {
	port := cmp.Or(page.Port(), map[string]string{"http": "80", "https": "443"}[page.Scheme])
	f := all[strings.ToLower(net.JoinHostPort(page.Hostname(), port))]
	if f == nil && page.User == nil {
		f = all[""]
	}
	if f == nil {
		return ""
	}
	return f.token
}
