package logline

import (
	"fmt"
	"regexp"
	"strings"
)

// ErrNotice is the ErrNoKey of a message that a server has written among its requests' lines. It is no sign of a misspelt field.
var ErrNotice = fmt.Errorf("%w, since it is a server's message", ErrNoKey)

// notice matches such messages.
var notice = regexp.MustCompile(`^(?:` + strings.Join([]string{
	`\d{4}/\d\d/\d\d \d\d:\d\d:\d\d \[[a-z]+\] \d+#\d+: `,   // nginx's error log
	`\[\w{3} \w{3} \d\d [\d:.]+ \d{4}\] \[\w*:\w+\] `,       // Apache's
	`(?:\S+ )?\S+:\d+ \[\d\d/\w{3}/[\d:]+\.\d+\] \S+/\S+: `, // HAProxy's for a connection that failed, and then its others
	`\[(?:NOTICE|WARNING|ALERT)\] +(?:\d+/\d+ )?\(\d+\) : `,
	`Proxy \S+ (?:started\.|stopped \()`,
	`(?:Backup )?Server \S+/\S+ (?:is|was|administratively|changed|\(')`,
	`(?:Health|Agent) check for (?:backup )?server `,
	`(?:backend|proxy) \S+ has no server available!`,
	`(?:Stopping|Paus(?:ing|ed)|Resum(?:ing|ed)|Enabling) (?:frontend|backend|proxy) `,
}, "|") + `)`)

// excuse returns ErrNotice in place of a fault in a server's message, if the log has requests or the field shows that it will.
func (l *Line) excuse(f *Field, fault error) error {
	if fault != nil && l.isNotice() && (l.format.isAccess || f.meansColumn()) {
		return ErrNotice
	}
	return fault
}

func (l *Line) isNotice() bool {
	if !l.isSorted {
		l.isSorted, l.notice = true, !l.isAccess() && !strings.HasPrefix(l.message, "{") && notice.MatchString(l.message)
	}
	return l.notice
}

// meansColumn reports whether a field is one by which an access log is read: a word's number, or a column's name.
func (f *Field) meansColumn() bool {
	_, isHAProxy := httpColumns[f.key]
	_, isCommon := commonColumns[f.key]
	_, isRequest := requestColumns[f.key]
	return f.word != 0 || isHAProxy || isCommon || isRequest || f.key == "client" || f.key == "user"
}
