package statsd

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/figures/summary"
)

const minRate = 1e-6

// line is a parsed line. Its slices point into the datagram.
type line struct {
	text   []byte
	name   []byte // with any tags that are written in it
	values []byte // one, or if it is packed several with colons between
	tags   []byte // what follows |#
	kind   summary.Kind
	typed  bool // whether kind is known
	rate   float64
	packed bool
	// mayEndName says that the first of two packed values could as well end the name.
	mayEndName bool
	// stem is the name without the port that ends it, if that could as well be the first of two packed values.
	stem []byte
	// stamp is the line's own time in Unix seconds, or zero.
	stamp  int64
	sender sender
}

// parse checks all of a line but its name, tags and values. With a refusal it still gives
// what it could read, so that the metric can be flagged.
func parse(text []byte) (l line, refused *refusal) {
	l = line{text: text, rate: 1}
	if bytes.HasPrefix(text, []byte("_e{")) || bytes.HasPrefix(text, []byte("_sc|")) {
		return l, unsupported
	}
	head, rest, hasType := cut(text, '|')
	typ, rest, _ := cut(rest, '|')
	l.name, _, _ = cut(head, ':')
	typ = bytes.TrimSpace(typ)
	l.kind, l.typed = kindOf(typ)
	if !hasType || len(l.name) == len(head) || bytes.IndexByte(typ, ':') >= 0 {
		return l, malformed
	}
	if !l.typed {
		return l, unsupported
	}
	for len(rest) > 0 {
		var field []byte
		field, rest, _ = cut(rest, '|')
		if why := l.readField(bytes.TrimSpace(field)); why != nil {
			refused = why
		}
	}
	l.values = head[len(l.name)+1:]
	switch {
	case bytes.IndexByte(l.values, ':') < 0:
	case l.kind == summary.Set:
		if !l.splitMember(head) {
			return l, tagOrValue
		}
	case endsInTag(head):
		if !l.splitAfterTag(head) {
			return l, tagOrValue
		}
	case !l.splitAmongColons(head, string(typ) == "ms"):
		return l, portOrValue
	}
	return l, refused
}

// tagsIn returns where a name's tags begin, or -1, and whether they are in brackets.
func tagsIn(text []byte) (start int, isClosed bool) {
	start = bytes.LastIndexAny(text[:max(bytes.IndexByte(text, '='), 0)], tagMarks)
	return start, start >= 0 && text[start] == '[' && bytes.LastIndexByte(text, ']') > start
}

// endsInTag reports whether a line's name ends in a tag's value, or in anything else after an equals sign.
func endsInTag(head []byte) bool {
	_, isClosed := tagsIn(head)
	return !isClosed && bytes.IndexByte(head, '=') >= 0
}

// splitMember finds where a set's name ends, or reports false if that is in doubt. A member may have colons, as an IPv6 address does, and so may a tag.
func (l *line) splitMember(head []byte) bool {
	last := bytes.LastIndexByte(head, ':')
	start, isClosed := tagsIn(head[:last])
	switch {
	case start < 0 || start > len(l.name) && l.tags != nil: // Its tags, if any, are elsewhere.
		return true
	case isClosed && start < len(l.name):
		end := start + bytes.IndexByte(head[start:], ']')
		end += bytes.IndexByte(head[end:], ':')
		l.name, l.values = head[:end], head[end+1:]
		return true
	}
	// Only an address is taken for a member with colons. But the tag may be the address, or end in a port before it.
	// One group more or less makes another address, though seldom one that is in use.
	tag := head[bytes.LastIndexByte(l.name, '=')+1 : last]
	first, rest, _ := cut(l.values, ':')
	if _, isNumber := wholeNumber(first); isNumber && isInUse(rest) {
		return false
	}
	return isAddress(l.values) && !isAddress(tag) || isInUse(l.values) && !isInUse(tag)
}

// hostRanges has the blocks that IANA has given to the registries, with room to grow, and then the local ones.
var hostRanges = []netip.Prefix{
	netip.MustParsePrefix("2000::/14"), netip.MustParsePrefix("2400::/10"), netip.MustParsePrefix("2600::/10"),
	netip.MustParsePrefix("2800::/10"), netip.MustParsePrefix("2a00::/10"), netip.MustParsePrefix("2c00::/10"),
	netip.MustParsePrefix("fc00::/16"), netip.MustParsePrefix("fd00::/8"), netip.MustParsePrefix("fe80::/64"),
	netip.MustParsePrefix("::1/128"), netip.MustParsePrefix("::ffff:0:0/96"),
}

// isInUse reports whether a text is an IPv6 address of a range from which hosts have theirs.
func isInUse(text []byte) bool {
	a, _ := netip.ParseAddr(string(text))
	return slices.ContainsFunc(hostRanges, func(p netip.Prefix) bool { return p.Contains(a.WithZone("")) })
}

// splitAfterTag takes a line's last number for its only value. It reports false if the last tag then ends in a number that may be a value too.
// Clients pack only a distribution's values. A port is not taken for one, nor is the end of an IPv6 address.
func (l *line) splitAfterTag(head []byte) bool {
	last := bytes.LastIndexByte(head, ':')
	l.name, l.values = head[:last], head[last+1:]
	value := l.name[bytes.LastIndexByte(l.name, '=')+1:]
	colon := bytes.LastIndexByte(value, ':')
	if _, isNumber := number(value[colon+1:]); colon < 0 || !isNumber || l.kind != summary.Distribution {
		return true
	}
	host := value[:colon]
	_, followsNumber := number(host[bytes.LastIndexByte(host, ':')+1:])
	return isPort(value[colon+1:]) && (!followsNumber || bytes.IndexByte(host, ':') < 0) || isAddress(value)
}

func isAddress(text []byte) bool {
	_, err := netip.ParseAddr(string(text))
	return err == nil
}

func isPort(text []byte) bool {
	port, err := strconv.ParseUint(string(text), 10, 16)
	return err == nil && (port >= 1024 || port == 80 || port == 443)
}

func kindOf(typ []byte) (kind summary.Kind, known bool) {
	switch string(typ) {
	case "g":
		return summary.Gauge, true
	case "c":
		return summary.Counter, true
	case "ms", "h", "d":
		return summary.Distribution, true
	case "s":
		return summary.Set, true
	}
	return 0, false
}

func (l *line) readField(field []byte) *refusal {
	switch {
	case len(field) == 0:
	case field[0] == '#':
		l.tags = field[1:]
	case field[0] == '@':
		rate, ok := number(field[1:])
		if !ok || rate < minRate || rate > 1 {
			return badRate
		}
		l.rate = rate
	case field[0] == 'T':
		var err error
		if l.stamp, err = strconv.ParseInt(string(field[1:]), 10, 34); err != nil {
			return timestamped
		}
	case bytes.HasPrefix(field, []byte("c:")), bytes.HasPrefix(field, []byte("e:")): // DogStatsD's notes on the sender's container
		if l.kind == summary.Gauge {
			l.sender.container += xxhash.Sum64(field)
		}
	case bytes.HasPrefix(field, []byte("card:")): // and on the tags that Datadog's agent would add
	default:
		return malformed
	}
	return nil
}

// splitAmongColons finds where the name ends, or reports false if that is in doubt. Clients do not escape a colon
// in a name or a tag. DogStatsD's may pack several values into a line.
func (l *line) splitAmongColons(head []byte, timing bool) bool {
	last := bytes.LastIndexByte(head, ':')
	end := last
	for {
		before := bytes.LastIndexByte(head[:end], ':')
		if _, isNumber := number(head[before+1 : end]); before < 0 || !isNumber {
			break
		}
		end = before
	}
	l.name, l.values, l.packed = head[:end], head[end+1:], end < last
	if !l.packed {
		return true
	}
	// Only the first of two values can end a name, and only a whole number.
	_, err := strconv.ParseUint(string(head[end+1:last]), 10, 64)
	isPort := isPort(head[end+1 : last])
	switch {
	case l.kind == summary.Distribution:
		l.mayEndName = isPort
		return !timing || !isPort // Datadog's library gives packed timings decimals.
	case l.tags != nil:
		l.mayEndName = isPort
	case isPort:
		l.name, l.values, l.packed, l.stem = head[:last], head[last+1:], false, head[:end]
	default:
		l.mayEndName = err == nil
	}
	return true
}

// cut is bytes.Cut for one byte.
func cut(text []byte, separator byte) (before, after []byte, found bool) {
	if i := bytes.IndexByte(text, separator); i >= 0 {
		return text[:i], text[i+1:], true
	}
	return text, nil, false
}

func number(text []byte) (float64, bool) {
	v, err := strconv.ParseFloat(string(bytes.TrimSpace(text)), 64)
	return v, err == nil && !math.IsNaN(v) && !math.IsInf(v, 0)
}
