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
	a := &l.access
	a.columns, a.client, a.anchor = columns, anchor-1, anchor
	a.before, a.after, a.own = len(l.text)-len(l.message)+len(head), len(tail), own
}

// haproxyColumns returns those of the format that a line's words have from the date on, or nil.
func haproxyColumns(w []string) map[string]column {
	switch timers := countTimers(w); {
	case timers == 5 && len(w) > 10:
		return httpColumns
	case timers == 3:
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
	var w [6]string
	rest = text
	for i := range w {
		w[i], rest = cutBlank(rest)
	}
	end := endOfCookies(rest)
	if countTimers(w[:]) != 5 || !isName(w[1]) || !isName(w[2]) || !isAmount(w[4]) || !isAmount(w[5]) || end < 0 {
		return text
	}
	l.words = append(l.words, w[:]...)
	l.addCookies(rest[:end])
	termination, rest := cutBlank(rest[end+1:])
	connections, rest := cutBlank(rest)
	queues := firstWord(rest)
	l.access.termination = len(l.words)
	l.words, rest = append(l.words, termination, connections, queues), rest[len(queues):]
	for strings.HasPrefix(rest, " {") {
		end := strings.IndexByte(rest, '}')
		if end < 0 { // The line is cut short.
			end = len(rest) - 1
		}
		l.words, rest = append(l.words, rest[1:end+1]), rest[end+1:]
	}
	return rest
}

// isName reports whether a word may be a frontend, or a backend and its server.
func isName(word string) bool { return word != "" && strings.IndexByte(word, '=') < 0 }

// isAmount reports whether a word may be a status or a size.
func isAmount(word string) bool { return fits(word, "0") || fits(word, "-0") || fits(word, "+0") }

// addCookies appends the words in the place of the request's cookie and the response's. Each is a dash, or has an equals sign.
func (l *Line) addCookies(text string) {
	v, request := &l.access.variable, l.request
	v.text, v.from = text, len(l.words)
	l.addWords(text)
	v.words, v.shows = len(l.words)-v.from, likelyColumns
	switch blanks := strings.Count(text, " ") + strings.Count(text, "\t"); {
	case blanks == 1:
		v.words, v.shows = 2, noColumns
	case blanks > 1 && !strings.HasPrefix(text, "- ") && strings.Contains(text, "="):
		v.mayBeClients, l.request = true, request
	}
}

// endOfCookies returns the index of the blank after the cookies or other columns that begin a text, or -1. The three words that follow them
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
