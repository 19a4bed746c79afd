package relabel

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/figures/summary"
)

// Name replaces each run of white space with an underscore, as the reference StatsD server does.
func Name(text string) string {
	if !strings.ContainsFunc(text, unicode.IsSpace) {
		return text
	}
	return strings.Join(strings.Fields(text), "_")
}

// Value makes any text fit to be a label's value, so that an odd URL does not cost its reading.
// Long values are cut short, and bytes that are not UTF-8 are replaced. Both kinds end in a hash that keeps them apart.
func Value(text string) string {
	if len(text) <= summary.MaxLabelValue && utf8.ValidString(text) {
		return text
	}
	end := fmt.Sprintf("~%016x", xxhash.Sum64String(text))
	text = strings.ToValidUTF8(text, "\ufffd")
	return strings.ToValidUTF8(text[:min(len(text), summary.MaxLabelValue-len(end))], "") + end
}
