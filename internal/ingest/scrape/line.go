package scrape

import (
	"bytes"
	"strconv"
)

// metricOf returns the name in a sample line. It may stand quoted inside the braces, as in {"name",a="b"}.
func metricOf(line []byte) []byte {
	i := bytes.IndexAny(line, "{ \t")
	if i < 0 {
		return line
	}
	if i > 0 {
		return line[:i]
	}
	quoted, ok := bytes.CutPrefix(bytes.TrimSpace(line[1:]), []byte(`"`))
	name, rest, _ := bytes.Cut(quoted, []byte(`"`))
	if !ok || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("=")) {
		return nil
	}
	return name
}

// appendAsText appends an OpenMetrics sample in the text format. The two differ in exemplars, in the
// unit of timestamps, and in that OpenMetrics takes a backslash that escapes nothing as itself.
func appendAsText(text, line []byte) []byte {
	var inBraces, inQuotes bool
	i := 0
	for ; i < len(line) && (line[i] != ' ' || inBraces || inQuotes || bytes.HasPrefix(line[i:], []byte(" {"))); i++ {
		switch c := line[i]; {
		case inQuotes && c == '\\':
			text = append(text, c)
			if i+1 < len(line) && bytes.IndexByte([]byte(`\"n`), line[i+1]) >= 0 {
				i++
			}
		case c == '"':
			inQuotes = !inQuotes
		case !inQuotes && (c == '{' || c == '}'):
			inBraces = c == '{'
		}
		text = append(text, line[i])
	}
	rest, _, _ := bytes.Cut(line[i:], []byte("#"))
	value, stamp, _ := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	text = append(append(text, ' '), value...)
	if len(stamp) == 0 {
		return text
	}
	at, err := strconv.ParseFloat(string(bytes.TrimSpace(stamp)), 64)
	if err != nil {
		return append(append(text, ' '), stamp...) // for the parser to complain of
	}
	return strconv.AppendInt(append(text, ' '), seconds(at).Milliseconds(), 10)
}
