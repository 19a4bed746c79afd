package logline

// This file divides a line into words. Text in quotes, brackets or braces is one word, since its length varies from line to line.
// A date and an HTTP request have a fixed number of words, so those keep the numbers that awk gives them.

import "strings"

// split fills in the line's words, once.
func (l *Line) split() {
	if len(l.words) == 0 {
		l.splitAt(accessDate(l.message))
	}
}

// splitAt is split for a line whose accessDate is known.
func (l *Line) splitAt(date int) {
	l.request, l.access = -1, access{}
	l.addWords(l.text[:len(l.text)-len(l.message)])
	if !l.splitAccess(date) {
		l.addWords(l.message)
	}
}

// addWords appends the words of a part of the line. A no-break space divides none, since it groups digits.
func (l *Line) addWords(text string) {
	// An opener that is never closed is plain text. So are later ones of its kind, which keeps the work linear.
	var unclosed string
	for start := 0; start < len(text); start++ {
		if isBlank(rune(text[start])) {
			continue
		}
		end := start
		for ; end < len(text); end++ {
			c := text[end]
			if !isSpecial[c] {
				continue
			}
			if isBlank(rune(c)) {
				break
			}
			if end > start && text[end-1] != '=' || strings.IndexByte(unclosed, c) >= 0 {
				continue
			}
			switch length := closerOf(text[end:]); {
			case length < 0:
				unclosed += string(c)
			case c != '[' || !hasTimeOfDay(text[end:end+length]):
				end += length
			}
		}
		if word := text[start:end]; l.request < 0 && word[len(word)-1] == '"' && isRequest(bare(word)) {
			l.addRequest(bare(word))
		} else {
			l.words = append(l.words, word)
		}
		start = end
	}
}

// isSpecial marks the bytes that may end a word, or open something in it.
var isSpecial = [256]bool{' ': true, '\t': true, '"': true, '[': true, '{': true}

// closerOf returns the index of what closes the quote, bracket or brace that begins a text, or -1.
func closerOf(text string) int {
	opener := text[0]
	if opener == '"' {
		return closingQuote(text)
	}
	for i, depth := 0, 0; i < len(text); i++ {
		switch text[i] {
		case opener:
			depth++
		case opener + 2: // Both closers come two after their openers in ASCII.
			if depth--; depth == 0 {
				return i
			}
		}
	}
	return -1
}

// closingQuote passes over quotes that are escaped, and over those inside a word, which a careless writer has left bare.
func closingQuote(text string) int {
	for i := 0; ; {
		next := strings.IndexByte(text[i+1:], '"')
		if next < 0 {
			return -1
		}
		i += 1 + next
		isEscaped := text[i-1] == '\\' && (i-len(strings.TrimRight(text[:i], `\`)))%2 == 1
		if !isEscaped && (i+1 == len(text) || text[i+1] == ' ' || strings.IndexByte("\t,;:.)]}|", text[i+1]) >= 0) {
			return i
		}
	}
}

func hasTimeOfDay(text string) bool {
	colon := strings.LastIndexByte(text, ':')
	for ; colon >= len("00:00"); colon = strings.LastIndexByte(text[:colon], ':') {
		if fits(text[colon-len("00:00"):], "00:00:00") {
			return true
		}
	}
	return false
}

// fits reports whether a text begins in some shape, in which 0 stands for a digit and a for a letter.
func fits(text, shape string) bool {
	if len(text) < len(shape) {
		return false
	}
	for i := range len(shape) {
		switch c := text[i]; shape[i] {
		case '0':
			if c < '0' || c > '9' {
				return false
			}
		case 'a':
			if c|0x20 < 'a' || c|0x20 > 'z' {
				return false
			}
		default:
			if c != shape[i] {
				return false
			}
		}
	}
	return true
}

// isRequest reports whether a text is an HTTP request's first line, or the dashes that Envoy logs in its place.
func isRequest(text string) bool {
	return text == "- - -" || isMethod(firstWord(text)) && strings.HasPrefix(text[strings.LastIndexByte(text, ' ')+1:], "HTTP/")
}

func isMethod(text string) bool {
	for i := range len(text) {
		if c := text[i]; (c < 'A' || c > 'Z') && c != '-' && c != '_' {
			return false
		}
	}
	return text != ""
}

// addRequest appends three words: the method, the target and the protocol. Those that a client has not sent are empty.
func (l *Line) addRequest(request string) {
	method, target, protocol := request, "", ""
	if i := strings.IndexByte(request, ' '); i >= 0 {
		method, target = request[:i], request[i+1:]
	}
	if !isMethod(method) {
		method, target = "", ""
	} else if i := strings.LastIndexByte(target, ' '); i >= 0 && (strings.HasPrefix(target[i+1:], "HTTP/") || method == "-") {
		target, protocol = target[:i], target[i+1:]
	}
	l.request, l.words = len(l.words), append(l.words, method, strings.Trim(target, " "), protocol)
}

// cutBlank is strings.Cut at a space, and quicker for a short word.
func cutBlank(text string) (word, rest string) {
	for i := range len(text) {
		if text[i] == ' ' {
			return text[:i], text[i+1:]
		}
	}
	return text, ""
}

func firstWord(text string) string {
	word, _ := cutBlank(text)
	return word
}

func isBlank(r rune) bool { return r == ' ' || r == '\t' }

// bare strips a word of its key and quotes, as in urt="0.015".
func bare(word string) string {
	if _, value, found := cutKey(word); found {
		word = value
	}
	return strings.Trim(word, `"`)
}

// cutKey divides a word that begins with a key and an equals sign.
func cutKey(word string) (key, value string, found bool) {
	for i := range len(word) {
		switch word[i] {
		case '=':
			return word[:i], word[i+1:], i > 0
		case '/', '?', '"', ' ', '\t':
			return "", "", false
		}
	}
	return "", "", false
}
