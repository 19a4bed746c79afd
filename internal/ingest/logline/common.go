package logline

// This file splits the common and combined formats of nginx and Apache.

import (
	"slices"
	"strings"
)

// splitCommon takes a message in two parts, of which the second begins with the date.
func (l *Line) splitCommon(head, tail string) {
	a := &l.access
	l.splitCommonHead(head)
	rest, end := "", -1
	if len(tail) > len(commonDate) && strings.HasPrefix(tail[len(commonDate)-1:], `] "`) {
		rest = tail[len(commonDate)+1:]
		end = closingQuote(rest)
	}
	after := rest[end+1:]
	if end < 0 || !l.isRequestColumn(rest[1:end], after) {
		a.after, a.own = len(tail), len(l.words)
		if l.addWords(tail); l.request >= 0 || a.user > 0 && rest != "" && end < 0 {
			a.columns, a.anchor, a.isCut = requestColumns, l.request, l.request < 0
		}
		if rest == "" && l.request < 0 {
			a.user = 0 // It has no request, and so is of no such log.
		}
		return
	}
	l.words = append(l.words, tail[:len(anyDate)], tail[len(anyDate)+1:len(commonDate)])
	l.addRequest(rest[1:end])
	a.columns, a.anchor, a.after, a.own = requestColumns, l.request, len(after), len(l.words)
	if l.addWords(after); a.user > 0 && statusIn(after) != "" {
		a.columns = commonColumns
	}
}

// statusIn returns the status that follows a request, which may be a dash, or nothing.
func statusIn(after string) string {
	if status := firstWord(after[min(len(after), 1):]); fits(after, " ") && (status == "-" || len(status) == len("000") && fits(status, "000")) {
		return status
	}
	return ""
}

// isRequestColumn reports whether the quoted text after the date is the request. A client may send anything for one, but another format
// may have a host or a path there. So until the log has shown which it has, what is no proper request must have been refused, or be among the standard columns.
func (l *Line) isRequestColumn(text, after string) bool {
	if isRequest(text) {
		l.format.requests++
		return true
	}
	status, hasUser := statusIn(after), l.access.user > 0
	if status >= "100" && status < "400" && !strings.Contains(text, " ") { // No server accepts one word for a request.
		l.format.requests = min(l.format.requests, 0)
	}
	if l.format.requests--; l.format.requests >= 0 && !strings.HasPrefix(after, ` "`) {
		return true
	}
	if status == "" {
		return false
	}
	_, more, _ := strings.Cut(after[min(len(after), len(status)+2):], " ") // past the bytes
	// nginx has the status 000 for a request that it broke off.
	isRefused := status == "400" || status == "408" || status == "000"
	switch hasSpace := strings.Contains(text, " "); {
	case !hasSpace && strings.ContainsAny(text, "./") && !strings.Contains(text, `\`):
		// It is a host or a path, unless the server has refused it before any header, as it does a scanner's SSH-2.0-Go.
		return hasUser && isRefused && (more == "" || strings.HasPrefix(more, `"-" "-"`))
	case isRefused:
		return true
	default:
		return hasUser && (more == "" || more[0] == '"') && (hasSpace || text == "-" || status >= "400")
	}
}

// splitCommonHead appends the words before the date, and notes the client and the user if they are among them.
// Servers put neither in quotes, though a user's name may have spaces, and the client may be a list from X-Forwarded-For.
func (l *Line) splitCommonHead(head string) {
	a, first := &l.access, len(l.words)
	a.before = len(l.text) - len(l.message) + len(head)
	clients, name, hasDash := strings.Cut(head, " - ")
	if !hasDash || clients == "" {
		// Apache may have asked the client's host for an identity, which is then in the dash's place.
		if l.addWords(head); len(l.words) == first+3 && !strings.ContainsAny(head, `="[{`) {
			a.client, a.user = first, first+2
		}
		// It counts for as much as a line with a dash, which a client may have put in such a format.
		a.variable = variable{layout: layoutOf(l.words, first), from: first + 2, mayBeClients: true, shows: max(l.format.shown, likelyColumns)}
		return
	}
	last := strings.LastIndexByte(clients, ' ')
	for last > 0 && clients[last-1] == ',' {
		last = strings.LastIndexByte(clients[:last], ' ')
	}
	l.addWords(clients[:last+1]) // such as a virtual host
	a.client, a.user, a.before = len(l.words), len(l.words)+2, a.before-len(name)
	l.words = append(l.words, clients[last+1:], "-")
	shows := l.addUser(name)
	a.variable = variable{text: name, layout: layoutOf(l.words, first), from: first + 2, mayBeClients: true, shows: shows}
}

// addUser appends a user's name as one word, and then the further columns that the format may have there.
func (l *Line) addUser(text string) evidence {
	s, user := &l.format.shape, len(l.words)
	switch {
	case strings.IndexByte(text, ' ') < 0:
		if l.words = append(l.words, text); strings.IndexByte(text, '=') > 0 { // The dash may be an empty column, and this the format's own key.
			return max(s.shown, likelyColumns)
		}
		return noColumns
	case strings.HasPrefix(text, "- "):
		l.addWords(text)
		s.afterUser = len(l.words) - user - 1
		return likelyColumns
	case s.shown == noColumns || s.afterUser == 0:
		l.words = append(l.words, text)
		return noEvidence
	}
	l.addWords(text)
	if end := len(l.words) - s.afterUser; end > user+1 {
		l.words = slices.Replace(l.words, user, end, strings.Join(l.words[user:end], " "))
	}
	return noEvidence
}
