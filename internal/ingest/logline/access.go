package logline

// This file knows the access logs whose fields have no keys, and gives those names:
//
//	common, combined: CLIENT - USER [10/Jan/2027:04:19:19 +0000] "METHOD PATH PROTOCOL" STATUS BYTES "REFERER" "AGENT"
//	HAProxy's HTTP:   CLIENT:PORT [10/Jan/2027:04:19:19.363] FRONTEND BACKEND/SERVER TR/Tw/Tc/Tr/Ta STATUS BYTES - - TERMINATION ... "METHOD PATH PROTOCOL"
//	HAProxy's TCP:    CLIENT:PORT [10/Jan/2027:04:19:19.375] FRONTEND BACKEND/SERVER Tw/Tc/Tt BYTES TERMINATION ...

import (
	"errors"
	"strings"
)

// access says where an access log's fields are among a line's words.
type access struct {
	// columns is nil if the line is of no such log.
	columns map[string]column
	// client and user are indexes of words. Only the common format has a user, and the index is otherwise zero.
	client, user int
	// anchor is the index from which the columns count: that of the request, or of HAProxy's date.
	anchor int
	// isCut is set if the line ends inside its request, as when syslog has no room for a long one.
	isCut bool
}

var errCut = errors.New("it ends inside its request")

// A column is so many words after the anchor. If part is not zero, it is that one of the word's parts between slashes.
type column struct{ word, part int }

var (
	requestColumns = map[string]column{"method": {0, 0}, "path": {1, 0}, "protocol": {2, 0}}
	commonColumns  = map[string]column{"status": {3, 0}, "bytes": {4, 0}, "referer": {5, 0}, "agent": {6, 0}}
	httpColumns    = map[string]column{
		"frontend": {1, 0}, "backend": {2, 1}, "server": {2, 2},
		"receive_ms": {3, 1}, "queue_ms": {3, 2}, "connect_ms": {3, 3}, "response_ms": {3, 4}, "total_ms": {3, 5},
		"status": {4, 0}, "bytes": {5, 0}, "termination": {8, 0},
	}
	tcpColumns = map[string]column{
		"frontend": {1, 0}, "backend": {2, 1}, "server": {2, 2},
		"queue_ms": {3, 1}, "connect_ms": {3, 2}, "total_ms": {3, 3},
		"bytes": {4, 0}, "termination": {5, 0},
	}
)

// anyDate is as long as both formats' dates, up to the zone or the fraction.
const anyDate = "[10/Jan/2027:04:19:19"

// accessDate returns the index of the date in brackets that these logs have, or -1. A user's name has no colon, so it cannot hold one.
func accessDate(message string) int {
	for i := 0; !strings.HasPrefix(message, "{"); i++ {
		next := strings.IndexByte(message[i:], '[')
		if next < 0 {
			break
		}
		if i += next; i > 0 && message[i-1] == ' ' && isAccessDate(message[i:]) {
			return i
		}
	}
	return -1
}

func isAccessDate(text string) bool {
	return len(text) > len(anyDate) && text[3] == '/' && text[7] == '/' && text[12] == ':' && text[15] == ':' && text[18] == ':'
}

// splitAccess appends the message's words if it has an access log's date.
func (l *Line) splitAccess() bool {
	switch date := accessDate(l.message); {
	case date < 0:
		return false
	case l.message[date+len(anyDate)] == '.':
		l.splitHAProxy(l.message[:date], l.message[date:])
	case l.message[date+len(anyDate)] == ' ':
		l.splitCommon(l.message[:date-1], l.message[date:])
	default:
		return false
	}
	return true
}

// splitCommon takes a message in two parts, of which the second begins with the date.
func (l *Line) splitCommon(head, tail string) {
	client, user := l.splitCommonHead(head)
	const zoneEnd = len(anyDate + " +0000]")
	rest, end := "", -1
	if len(tail) > zoneEnd && strings.HasPrefix(tail[zoneEnd-1:], `] "`) {
		rest = tail[zoneEnd+1:]
		end = closingQuote(rest)
	}
	after := rest[end+1:]
	hasStatus := end >= 0 && fits(after, " 000") && (len(after) == len(" 000") || after[len(" 000")] == ' ')
	if !hasStatus || !isRequestColumn(rest[1:end], after, user > 0) {
		if l.addWords(tail); l.request >= 0 || user > 0 && rest != "" && end < 0 {
			l.access = access{columns: requestColumns, client: client, user: user, anchor: l.request, isCut: l.request < 0}
		}
		return
	}
	l.words = append(l.words, tail[:len(anyDate)], tail[len(anyDate)+1:zoneEnd])
	l.addRequest(rest[1:end])
	l.addWords(after)
	if l.access = (access{columns: commonColumns, client: client, user: user, anchor: l.request}); user == 0 {
		l.access.columns = requestColumns
	}
}

// isRequestColumn reports whether the quoted text between a date and a status is the request. A client may send anything for one,
// but another format may have a host or a path there. So what is no proper request must have been refused, or be among the standard columns.
func isRequestColumn(text, after string, hasUser bool) bool {
	status, more, _ := strings.Cut(after[1:], " ")
	_, more, _ = strings.Cut(more, " ") // past the bytes
	switch hasSpace := strings.Contains(text, " "); {
	case hasUser && isRequest(text):
		return true
	case !hasSpace && strings.ContainsAny(text, "./") && !strings.Contains(text, `\`):
		// It is a host or a path, unless the server has refused it before any header, as it does a scanner's SSH-2.0-Go.
		return hasUser && status == "400" && (more == "" || strings.HasPrefix(more, `"-" "-"`))
	case status == "400" || status == "408":
		return true
	default:
		return hasUser && (more == "" || more[0] == '"') && (hasSpace || status >= "400")
	}
}

// splitCommonHead appends the words before the date, and returns the indexes of the client and the user, or zeros.
// Servers put neither in quotes, though a user's name may have spaces, and the client may be a list from X-Forwarded-For.
func (l *Line) splitCommonHead(head string) (client, user int) {
	clients, name, found := strings.Cut(head, " - ")
	if !found || clients == "" {
		l.addWords(head)
		return 0, 0
	}
	last := strings.LastIndexByte(clients, ' ')
	for last > 0 && clients[last-1] == ',' {
		last = strings.LastIndexByte(clients[:last], ' ')
	}
	l.addWords(clients[:last+1]) // such as a virtual host
	client, more := len(l.words), ""
	if strings.HasPrefix(name, "- ") { // The format has further columns here.
		name, more = "-", name[1:]
	}
	l.words = append(l.words, clients[last+1:], "-", name)
	l.addWords(more)
	return client, client + 2
}

// splitHAProxy takes a message in two parts, of which the second begins with the date.
func (l *Line) splitHAProxy(head, tail string) {
	l.addWords(head)
	anchor, before := len(l.words), tail
	if quote := strings.IndexByte(tail, '"'); quote > 0 && tail[quote-1] == ' ' { // HAProxy encodes quotes in all that it captures.
		before = tail[:quote-1]
	}
	l.addWords(before)
	var columns map[string]column
	if w := l.words[anchor:]; anchor > 0 && len(w) > 5 && strings.Count(w[2], "/") == 1 && fits(strings.TrimPrefix(w[3], "-"), "0") {
		switch timers := strings.Count(w[3], "/") + 1; {
		case timers == 5 && len(w) > 10:
			columns = httpColumns
		case timers == 3:
			columns = tcpColumns
		}
	}
	rest := tail[len(before):]
	if columns != nil && rest != "" {
		var request string
		request, rest, _ = strings.Cut(rest[len(` "`):], `"`) // A long line is cut short, and so lacks the quote.
		l.addRequest(request)
	}
	l.addWords(rest)
	l.access = access{columns: columns, client: anchor - 1, anchor: anchor}
}

// named returns the field of an access log that has a name, unless the line has that key.
func (l *Line) named(name string) (text string, found bool, err error) {
	if len(l.words) == 0 && accessDate(l.message) < 0 {
		return "", false, nil
	}
	switch l.split(); {
	case l.access.isCut:
		return "", false, errCut
	case l.access.columns == nil || l.hasKeyedWord(name):
		return "", false, nil
	}
	text, found = l.column(name)
	return text, found, nil
}

func (l *Line) column(name string) (text string, found bool) {
	a := &l.access
	if c, ok := requestColumns[name]; ok && l.request >= 0 {
		return withoutOrigin(l.words[l.request+c.word]), true
	}
	if c, ok := a.columns[name]; ok && a.anchor+c.word < len(l.words) {
		word := l.words[a.anchor+c.word]
		switch {
		case c.part != 0:
			if text, _ = partOf(word, c.part); text == "-1" { // The request has not reached that step.
				text = "-"
			}
			return text, true
		case name == "referer" || name == "agent": // The common format may go on with other columns.
			return strings.Trim(word, `"`), strings.HasPrefix(word, `"`)
		}
		return word, true
	}
	switch client := l.words[a.client]; {
	case name == "user" && a.user > 0:
		return strings.Trim(l.words[a.user], `"`), true
	case name == "client" && a.user > 0:
		client, _, _ = strings.Cut(client, ",")
		return client, true
	case name == "client" && a.client == a.anchor-1:
		return client[:max(strings.LastIndexByte(client, ':'), 0)], true
	}
	return "", false
}

// hasKeyedWord reports whether a word that the server has put in the line begins with a key.
func (l *Line) hasKeyedWord(key string) bool {
	for i, word := range l.words {
		if len(word) > len(key) && word[len(key)] == '=' && word[:len(key)] == key {
			if isFromClient := i > 0 && (i == l.access.user || i == l.request+1); !isFromClient {
				return true
			}
		}
	}
	return false
}

// withoutOrigin returns the path of a target such as https://example.net/cart, as HAProxy logs it for HTTP/2.
func withoutOrigin(target string) string {
	if strings.HasPrefix(target, "/") {
		return target
	}
	if _, rest, isAbsolute := strings.Cut(target, "://"); isAbsolute {
		if i := strings.IndexAny(rest, "/?"); i >= 0 && rest[i] == '/' {
			return rest[i:]
		}
		return "/"
	}
	return target
}
