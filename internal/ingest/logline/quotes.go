package logline

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// A quotedWord ends at the first blank that is not in quotes.
type quotedWord struct {
	text string
	// quotes counts those that are not escaped.
	quotes int
	// end is the index after the last one that closes.
	end int
	// hasStray says that one of them stays open, or stands where no writer would put it.
	hasStray bool
	// hasQuote is set for an escaped one too.
	hasQuote bool
}

func cutWord(text string) (w quotedWord, rest string) {
	// isLoose is set by an escaped quote that begins a value, until its pair. Unpaired, it may open text that was escaped once too often.
	isOpen, isLoose := false, false
	for i := 0; i < len(text); i++ {
		c := text[i]
		if c > '"' && c != '\\' {
			continue
		}
		switch w.hasQuote = w.hasQuote || c == '"'; {
		case c == '\\' && i+1 < len(text) && !isBlank(rune(text[i+1])):
			i++
			if w.hasQuote = w.hasQuote || text[i] == '"'; !isOpen && text[i] == '"' {
				isLoose = !isLoose && (i == 1 || text[i-2] == '=')
			}
		case c == '"' && isOpen:
			w.quotes, isOpen, w.hasStray = w.quotes+1, false, w.hasStray || !mayClose(text[i+1:])
			w.end = i + 1
		case c == '"':
			w.quotes, isOpen, w.hasStray = w.quotes+1, true, w.hasStray || !mayOpen(text[:i], text[i+1:])
		case !isOpen && isBlank(rune(c)):
			w.text, w.hasStray = text[:i], w.hasStray || isLoose
			return w, text[i+1:]
		}
	}
	w.text, w.hasStray = text, w.hasStray || isOpen || isLoose
	return w, ""
}

// mayOpen reports whether a writer would open a quote here: after a separator, or between another mark and its text, as in W/"5e".
func mayOpen(before, after string) bool {
	last, _ := utf8.DecodeLastRuneInString(before)
	if before == "" || strings.ContainsRune(`=:,;([{|>"`, last) {
		return true
	}
	return isMark(last) && after != "" && !isBlank(rune(after[0]))
}

// mayClose reports whether a writer would close a quote before this text: at a separator, or with only marks left of the word, as in "a"/>.
func mayClose(after string) bool {
	if end := strings.IndexAny(after, " \t\""); end >= 0 {
		after = after[:end]
	}
	return strings.TrimLeftFunc(after, isMark) == "" || strings.IndexByte(":,;)]}|=", after[0]) >= 0
}

func isMark(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) }

// isSurelyText reports whether what the word has in quotes holds no keys: it is a whole value, or is in brackets.
// Elsewhere, as in q=a|"x rt=3 size=27", the quotes may be parts of two values.
func (w quotedWord) isSurelyText(restOfLine string) bool {
	value, tail := w.text, w.text[w.end:]
	if _, after, found := cutKey(value); found {
		value = after
	}
	if i := strings.IndexByte("([{", value[0]); i >= 0 {
		closer := ")]}"[i : i+1]
		return strings.Contains(tail, closer) || strings.Contains(restOfLine, closer)
	}
	return w.quotes == 2 && value[0] == '"' && strings.Trim(tail, ",;:)]}") == ""
}
