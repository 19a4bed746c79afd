package logline

// This file splits the common and combined formats of nginx and Apache.

import (
	"net/netip"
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
	if l.format.requests--; l.format.requests >= 0 && !strings.HasPrefix(after, ` "`) {
		return true
	}
	status, hasUser := statusIn(after), l.access.user > 0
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
	a, header := &l.access, len(l.text)-len(l.message)
	a.before = header + len(head)
	clients, ident, name := l.cutIdent(head)
	if clients == "" {
		l.addWords(head)
		return
	}
	last := strings.LastIndexByte(clients, ' ')
	for last > 0 && clients[last-1] == ',' {
		last = strings.LastIndexByte(clients[:last], ' ')
	}
	l.addWords(clients[:last+1]) // such as a virtual host
	a.client, a.user = len(l.words), len(l.words)+2
	more := ""
	switch l.format.hasPlainHead = l.format.hasPlainHead || ident == "-" && name == "-"; {
	case l.format.hasPlainHead:
		a.before = header + last + 1
	case ident != "-" || strings.HasPrefix(name, "- "): // The format may have further columns here.
		name, more, a.isGuess = strings.Cut(name, " ")
	}
	l.words = append(l.words, clients[last+1:], ident, name)
	l.addWords(more)
}

// cutIdent divides a head at the client's identity. That is a dash, unless Apache has asked the client's host for it.
// With no such column, clients is empty.
func (l *Line) cutIdent(head string) (clients, ident, name string) {
	if end := strings.IndexByte(head, ' '); end >= 0 && strings.HasPrefix(head[end:], " - ") {
		return head[:end], "-", head[end+len(" - "):]
	}
	clients, name, hasDash := strings.Cut(head, " - ")
	start := 0
	if host, rest, _ := strings.Cut(head, " "); !isAddress(host) && isAddress(firstWord(rest)) {
		start = len(host) + 1
	}
	client := firstWord(head[start:])
	ident, user, hasUser := strings.Cut(strings.TrimPrefix(head[start+len(client):], " "), " ")
	isColumn := ident != "-" && !isAddress(ident) && (l.format.hasPlainHead || !strings.ContainsAny(ident+user, `="[{`))
	switch {
	case hasUser && isColumn && (isAddress(client) || !hasDash && !strings.Contains(user, " ")):
		return head[:start+len(client)], ident, user
	case hasDash:
		return clients, "-", name
	}
	return "", "", ""
}

func isAddress(word string) bool {
	// A word that fails to parse costs an allocation, so the usual ones that would are ruled out first.
	if colons := strings.Count(word, ":"); colons == 1 || colons == 0 && !fits(word, "0") {
		return false
	}
	_, err := netip.ParseAddr(word)
	return err == nil
}
