package logline

import (
	"errors"
	"strconv"
	"strings"
)

const (
	// repeatedBytes is as much of a repeated message as rsyslog keeps.
	repeatedBytes = 800
	// maxRepeats keeps a request's counts within their range.
	maxRepeats = 1_000_000_000
)

var (
	errCutRepeat  = errors.New("rsyslog has cut a repeated message short; turn its RepeatedMsgReduction off")
	errNoOriginal = errors.New("it repeats a message that has not been read")
	errRepeats    = errors.New("its number of repeats is over a billion")
)

// syslogHeader returns the length of a line's syslog header, with the blanks after it, or zero. These are its forms:
//
//	Jan 10 04:19:19 HOST TAG:                    with or without <PRI> and the host, and with either form of the date
//	Jan 10 04:19:19 HOST TAG[PID]                as rsyslog writes a message that came in the next form
//	<PRI>1 2027-01-10T04:19:19Z HOST APP PID ID [DATA]
func syslogHeader(text string) int {
	if !mayBeSyslog(text) {
		return 0
	}
	rest := withoutPriority(text)
	switch {
	case len(rest) < len(text) && fits(rest, "1 "):
		for range 6 {
			rest = afterWord(rest)
		}
		for strings.HasPrefix(rest, "[") && closerOf(rest) > 0 {
			rest = rest[closerOf(rest)+1:]
		}
		return len(text) - len(strings.TrimPrefix(strings.TrimLeft(strings.TrimPrefix(rest, "-"), " "), "\ufeff"))
	case fits(rest, "aaa 00 00:00:00"), fits(rest, "aaa  0 00:00:00"):
		rest = afterWord(rest[len("Jan 10 "):])
	case fits(rest, "0000-00-00T00:"):
		rest = afterWord(rest)
	default:
		return 0
	}
	for range 2 {
		word := firstWord(rest)
		if strings.ContainsAny(word, `{"=`) {
			break
		}
		if rest = afterWord(rest); strings.HasSuffix(word, ":") || endsInPID(word) || strings.HasPrefix(rest, lastRepeated) || strings.HasPrefix(rest, repeated) {
			return len(text) - len(rest)
		}
	}
	return 0
}

func mayBeSyslog(text string) bool {
	return len(text) >= len("Jan 10 04:19:19") && (text[0] == '<' || text[3] == ' ' || text[4] == '-')
}

func endsInPID(tag string) bool {
	name, pid, _ := strings.Cut(tag, "[")
	pid, isClosed := strings.CutSuffix(pid, "]")
	return name != "" && pid != "" && isClosed && isDigits(pid)
}

// withoutPriority takes off the <PRI> that a text may begin with.
func withoutPriority(text string) string {
	if end := strings.IndexByte(text[:min(len(text), len("<191>"))], '>'); fits(text, "<0") && end > 0 && isDigits(text[1:end]) {
		return text[end+1:]
	}
	return text
}

func afterWord(text string) string {
	_, rest, _ := strings.Cut(text, " ")
	return strings.TrimLeft(rest, " ")
}

const repeated, lastRepeated = "message repeated ", "last message repeated "

// repeats reads a message by which syslog stands for several equal ones. It returns how many, or zero for any other message.
// The original is empty if it is the line before.
func repeats(message string) (times uint64, original string, err error) {
	rest, hasOriginal := strings.CutPrefix(message, repeated)
	if !hasOriginal {
		var found bool
		if rest, found = strings.CutPrefix(message, lastRepeated); !found {
			return 0, "", nil
		}
	}
	number, rest, _ := strings.Cut(rest, " ")
	original, isQuoted := strings.CutPrefix(rest, "times: [")
	original, isClosed := strings.CutSuffix(original, "]")
	switch {
	case number == "" || !isDigits(number) || hasOriginal && !isQuoted || !hasOriginal && rest != "times" && rest != "time":
		return 0, "", nil
	case !hasOriginal:
		original = ""
	case !isClosed || len(original) >= repeatedBytes:
		return 0, "", errCutRepeat
	default:
		original = " " + original // It is not empty, even if the message was.
	}
	if times, err = strconv.ParseUint(number, 10, 64); err != nil || times > maxRepeats {
		return 0, "", errRepeats
	}
	return times, original, nil
}
