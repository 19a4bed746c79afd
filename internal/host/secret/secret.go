// Package secret reads the small text files that hold keys and tokens, however an
// editor saved them. Its errors never quote a file's contents.
package secret

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFile = 64 << 10

// Line is one secret and its line number, from 1.
type Line struct {
	Number int
	Text   string
}

// ReadFile returns the secrets in a file, one a line. It ignores a byte order mark, blank
// lines, space around a secret, and comments from a # that starts a line or follows a space.
func ReadFile(path string) ([]Line, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(f, unicode.BOMOverride(transform.Nop)), maxFile+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFile {
		return nil, fmt.Errorf("%s is over %d KiB, too large to be a key or token file", path, maxFile>>10)
	}
	var lines []Line
	unixText := strings.NewReplacer("\r\n", "\n", "\r", "\n", "\t", " ").Replace(string(text))
	for i, line := range strings.Split(unixText, "\n") {
		line, _, _ = strings.Cut(" "+line, " #")
		line = strings.TrimSpace(line)
		if line != "" {
			lines = append(lines, Line{Number: i + 1, Text: line})
		}
	}
	return lines, nil
}

// minToken is the length below which a token could be guessed.
const minToken = 16

// ReadTokens is ReadFile for a file that must hold at least one token, and nothing else.
func ReadTokens(path string) ([]Line, error) {
	lines, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s holds no token: make one with `peerstat keygen FILE`", path)
	}
	for _, line := range lines {
		if fault := tokenFault(line.Text); fault != "" {
			return nil, fmt.Errorf("%s, line %d: %s", path, line.Number, fault)
		}
	}
	return lines, nil
}

// tokenFault says why text is not a token, or returns "".
func tokenFault(text string) string {
	// In base64 an = is only followed by another.
	assignment := regexp.MustCompile(`^(export +)?[A-Za-z_][\w.-]* *= *[^=]`)
	switch {
	case assignment.MatchString(text):
		return "it has the form NAME=value, as in an environment file: keep only the token itself"
	case strings.Trim(text, "\"'`“”‘’") != text:
		return "the token is in quotes: remove them"
	case strings.Contains(strings.ToLower(text), "bearer "):
		return "it has the word Bearer, as in a header: keep only the token itself"
	case len(text) < minToken || strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }):
		return fmt.Sprintf("a token is at least %d ASCII characters without spaces: make one with `peerstat keygen FILE`", minToken)
	}
	return ""
}

// OpenToAll reports whether a file's mode lets every user read or write it.
func OpenToAll(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Mode().Perm()&0o006 != 0
}
