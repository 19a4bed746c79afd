package logline

// This file knows the access logs whose fields have no keys, and gives those names:
//
//	common, combined: CLIENT IDENT USER [10/Jan/2027:04:19:19 +0000] "METHOD PATH PROTOCOL" STATUS BYTES "REFERER" "AGENT"
//	HAProxy's HTTP:   CLIENT:PORT [10/Jan/2027:04:19:19.363] FRONTEND BACKEND/SERVER TR/Tw/Tc/Tr/Ta STATUS BYTES COOKIE COOKIE TERMINATION ... {HEADERS} "METHOD PATH PROTOCOL"
//	HAProxy's TCP:    CLIENT:PORT [10/Jan/2027:04:19:19.375] FRONTEND BACKEND/SERVER Tw/Tc/Tt BYTES TERMINATION ...
//
// A client chooses the user, the request, the cookies and the headers. No key in those replaces a column.

import (
	"errors"
	"fmt"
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
	// The server may have written keys in the line's first so many bytes before, and its last so many after. Those begin at the word with the index own.
	before, after, own int
	// termination is the index of HAProxy's termination state, if that has been found after the cookies.
	termination int
	variable    variable
	// isCut is set if the line ends inside its request, as when syslog has no room for a long one.
	isCut bool
}

// format is what a log's lines so far have shown of it. One line does not always tell a client's text from a further column.
type format struct {
	// isAccess is set once a line has had an access log's columns.
	isAccess bool
	shape
	// requests is by how many the lines with a proper request after the date outnumber those with other quoted text there.
	requests int
}

// NoteFormat learns the log's format from a line that is not wanted, in place of what earlier ones have shown, unless it shows nothing.
// The usual layout is that of the last few lines, so that a restart takes up a new format.
func (l *Line) NoteFormat() {
	earlier := l.format
	switch l.format = (format{}); {
	case !l.isAccess() || earlier.isAccess && l.format.shown == noEvidence:
		l.format = earlier
	case l.format.shown == earlier.shown:
		earlier.lead = min(earlier.lead, fewLines)
		earlier.note(&l.access.variable)
		l.format.usual, l.format.lead = earlier.usual, earlier.lead
	}
}

// ForgetColumns keeps only whether the log is an access log, and how to read a line that shows nothing of its columns.
func (l *Line) ForgetColumns() {
	l.format = format{isAccess: l.format.isAccess, shape: shape{afterUser: l.format.afterUser}}
}

// isAccess reports whether the line is an access log's.
func (l *Line) isAccess() bool {
	if len(l.words) == 0 {
		date := accessDate(l.message)
		if date < 0 {
			return false
		}
		l.splitAt(date)
	}
	return l.access.columns != nil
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

const (
	// anyDate is as long as both formats' dates, up to the zone or the fraction.
	anyDate = "[10/Jan/2027:04:19:19"
	// commonDate is as long as the common format's.
	commonDate = anyDate + " +0000]"
)

// accessDate returns the index of the date in brackets that these logs have, or -1.
func accessDate(message string) int {
	for i := 0; !strings.HasPrefix(message, "{"); i++ {
		next := strings.IndexByte(message[i:], '[')
		if next < 0 {
			break
		}
		if i += next; i == 0 || message[i-1] != ' ' || !isAccessDate(message[i:]) {
			continue
		}
		if endsInQuotes(message[:i]) || (message[0] == '[' || message[4] == '/') && notice.MatchString(message) {
			break // It is a value or an error message that quotes a client.
		}
		if strings.HasPrefix(message[min(i+len(commonDate), len(message)):], ` "`) || !strings.Contains(message[:i], " - ") {
			return i
		}
		// A user's name may hold a date, but no bare quote. So the server's is the one just before the request.
		if last := i + strings.Index(message[i:], ` "`) - len(commonDate); last > i && isAccessDate(message[last:]) && message[last-1] == ' ' {
			return last
		}
		return i
	}
	return -1
}

// endsInQuotes reports whether a text opens a quote that it does not close.
func endsInQuotes(text string) (isOpen bool) {
	for i := strings.IndexByte(text, '"'); i >= 0 && i < len(text); i++ {
		switch {
		case text[i] == '"' && (isOpen || i == 0 || text[i-1] != '\\'):
			isOpen = !isOpen
		case text[i] == '\\' && isOpen:
			i++
		}
	}
	return isOpen
}

func isAccessDate(text string) bool {
	return len(text) > len(anyDate) && text[3] == '/' && text[7] == '/' && text[12] == ':' && text[15] == ':' && text[18] == ':'
}

// splitAccess appends the message's words if it has an access log's date at an index.
func (l *Line) splitAccess(date int) bool {
	switch {
	case date < 0:
		return false
	case l.message[date+len(anyDate)] == '.':
		l.splitHAProxy(l.message[:date], l.message[date:])
	case l.message[date+len(anyDate)] == ' ':
		l.splitCommon(l.message[:date-1], l.message[date:])
	default:
		return false
	}
	if l.access.columns != nil {
		l.format.isAccess = true
		l.format.note(&l.access.variable)
	}
	return true
}

// named returns the field of an access log that has a name, unless the line has that key.
func (l *Line) named(name string) (text string, found bool, err error) {
	switch {
	case !l.isAccess():
		return "", false, nil
	case l.access.isCut:
		return "", false, errCut
	case l.hasKeyedWord(name):
		return "", false, nil
	}
	text, found = l.column(name)
	return text, found, nil
}

// lacksColumn returns a fault if the line is a request's in the common format, which should have had a field that was not found.
func (l *Line) lacksColumn(name string) error {
	if name != "status" && name != "bytes" || len(l.words) == 0 || l.access.user == 0 && (l.format.shown != noColumns || l.access.columns == nil) {
		return nil
	}
	if _, isHAProxy := l.access.columns["frontend"]; isHAProxy {
		return nil
	}
	return fmt.Errorf("it has no %s where the common format has it; give that field by its word's number", name)
}

func (l *Line) column(name string) (text string, found bool) {
	a := &l.access
	if c, ok := requestColumns[name]; ok && l.request >= 0 {
		return withoutOrigin(l.words[l.request+c.word]), true
	}
	if a.termination > 0 && name == "termination" {
		return l.words[a.termination], true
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

// hasKeyedWord reports whether a word that the server has added to the format begins with a key.
func (l *Line) hasKeyedWord(key string) bool {
	for i := l.access.own; i < len(l.words); i++ {
		if word := l.words[i]; len(word) > len(key) && word[len(key)] == '=' && word[:len(key)] == key && i != l.request+1 {
			return true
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
