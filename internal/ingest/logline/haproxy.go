package logline

// This file splits HAProxy's httplog and tcplog. HAProxy encodes quotes and braces in the request and in captured headers, but nothing in a captured cookie.

import "strings"

// splitHAProxy takes a message in two parts, of which the second begins with the date.
func (l *Line) splitHAProxy(head, tail string) {
	l.addWords(head)
	anchor := len(l.words)
	tail = l.addHTTPColumns(tail)
	own, before := len(l.words), tail
	if quote := strings.IndexByte(tail, '"'); quote > 0 && tail[quote-1] == ' ' {
		before = tail[:quote-1]
	}
	l.addWords(before)
	var columns map[string]column
	if anchor > 0 {
		columns = haproxyColumns(l.words[anchor:])
	}
	rest := tail[len(before):]
	if columns != nil && rest != "" {
		var request string
		request, rest, _ = strings.Cut(rest[len(` "`):], `"`) // A long line is cut short, and so lacks the quote.
		l.addRequest(request)
	}
	l.addWords(rest)
	l.access = access{columns: columns, client: anchor - 1, anchor: anchor, before: len(l.text) - len(l.message) + len(head), after: len(tail), own: own}
}

// haproxyColumns returns those of the format that a line's words have from the date on, or nil.
func haproxyColumns(w []string) map[string]column {
	switch countTimers(w) {
	case 5:
		return httpColumns
	case 3:
		return tcpColumns
	}
	return nil
}

// countTimers returns how many there are in the fourth of some words, if those are HAProxy's.
func countTimers(w []string) int {
	if len(w) > 5 && strings.Count(w[2], "/") == 1 && fits(strings.TrimPrefix(w[3], "-"), "0") {
		return strings.Count(w[3], "/") + 1
	}
	return 0
}

// addHTTPColumns appends an httplog's words from the date to the captured headers, and returns the rest. It leaves any other text whole.
func (l *Line) addHTTPColumns(text string) (rest string) {
	var w [11]string
	rest = text
	for i := range 6 {
		w[i], rest = cutBlank(rest)
	}
	end := endOfCookies(rest)
	if countTimers(w[:]) != 5 || end < 0 {
		return text
	}
	// A response's cookie comes from the server, and has no blanks.
	between := max(strings.LastIndexByte(rest[:end], ' '), 0)
	w[6], w[7], rest = rest[:between], strings.TrimPrefix(rest[between:end], " "), rest[end+1:]
	w[8], rest = cutBlank(rest)
	w[9], rest = cutBlank(rest)
	w[10] = firstWord(rest)
	l.words, rest = append(l.words, w[:]...), rest[len(w[10]):]
	for strings.HasPrefix(rest, " {") {
		end := strings.IndexByte(rest, '}')
		if end < 0 { // The line is cut short.
			end = len(rest) - 1
		}
		l.words, rest = append(l.words, rest[1:end+1]), rest[end+1:]
	}
	return rest
}

// endOfCookies returns the index of the blank after the two cookies that begin a text, or -1. The three words that follow them
// come just before the headers or the request. A cookie may imitate that, and those cannot, so the last such place is the true one.
func endOfCookies(text string) int {
	if strings.HasPrefix(text, "- - ") && isState(text[len("- - "):]) {
		return len("- -")
	}
	for next := strings.LastIndexAny(text, `{"`); next > 0; next = strings.LastIndexAny(text[:next], `{"`) {
		end := next - 1
		for words := 0; words < 3 && end > 0 && text[end] == ' '; words++ {
			if end = strings.LastIndexByte(text[:end], ' '); words == 2 && end > 0 && isState(text[end+1:]) {
				return end
			}
		}
	}
	return -1
}

// isState reports whether a text begins with the termination state, the five counts of connections and the two of queues.
func isState(text string) bool {
	termination, text := cutBlank(text)
	connections, text := cutBlank(text)
	return len(termination) == len("----") && strings.Count(connections, "/") == 4 && strings.Count(firstWord(text), "/") == 1
}
