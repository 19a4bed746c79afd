package roster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
)

const (
	// maxKinds bounds the releases that are counted apart, the codes of problems, and the problems of one node.
	maxKinds = 64
	// maxCode and maxMessage are the longest parts of a problem, in bytes.
	maxCode, maxMessage = 64, 600
	// maxTroubledBytes bounds the nodes that a Health names: about 1,000 with codes alone, or 100 with messages.
	maxTroubledBytes = 48 << 10
)

// ProblemClock is the code of a wrong clock, the one problem that a peer may report for a node.
const ProblemClock = "clock"

// Problem is something wrong with a node, and how to mend it.
type Problem struct{ Code, Message string }

// Health is what some nodes have said of themselves. Its size does not depend on their number.
type Health struct {
	// Heard is how many they are. Troubled is how many nodes that the query selects have a problem, with those that only a hello could reach.
	Heard, Troubled int
	// Releases counts the heard nodes, and Codes the troubled ones. Each has only the first maxKinds names, whose counts are exact.
	Releases, Codes map[string]int
	// Unheard is how many nodes that the total expects are not among them. OtherFormat is set if some agents are of a release that cannot be asked.
	Unheard     int
	OtherFormat bool

	// expected is how many of them the total expects, so that a newcomer does not hide a node that was not heard.
	expected int
	// nodes are the troubled ones before next, in the order of cursors.
	nodes []troubled
	next  *Cursor
}

// troubled is a node that has problems.
type troubled struct {
	Cursor
	name, release string
	cause         Cause
	problems      []Problem
}

// ownHealth returns what this node adds to a survey.
func (r *Roster) ownHealth(q question) (h Health) {
	if cmp.Or(q.survey.Region, r.host.Region) != r.host.Region {
		return h
	}
	label := r.host.Label
	h = troubled{Cursor{r.host.Region, uint64(r.ownKey())}, label.Name, label.Release, r.ownFinding(q).cause, r.host.Problems()}.healthFor(*q.survey)
	h.Heard, h.Releases = 1, map[string]int{label.Release: 1}
	if at, found := r.home.find(r.ownKey()); found {
		h.expected = oneIf(r.home.standings(q.epoch)[at].isExpected())
	}
	return h
}

// healthFor returns what a node's problems add to a survey.
func (n troubled) healthFor(q surveyQuestion) (h Health) {
	state := causes[n.cause].state
	if len(n.problems) == 0 || cmp.Or(q.Region, n.Region) != n.Region || cmp.Or(q.Release, n.release) != n.release || cmp.Or(q.State, state) != state {
		return h
	}
	slices.SortFunc(n.problems, func(a, b Problem) int { return strings.Compare(a.Code, b.Code) })
	h.Troubled, h.Codes, n.problems = 1, map[string]int{}, n.problems[:min(len(n.problems), maxKinds)]
	for i, p := range n.problems {
		n.problems[i] = Problem{clipped(p.Code, maxCode), clipped(p.Message, maxMessage*oneIf(q.OnlyProblems))}
		h.Codes[n.problems[i].Code] = 1
	}
	if q.From.compare(n.Cursor) <= 0 {
		h.nodes = []troubled{n}
	}
	return h
}

func clipped(s string, most int) string { return strings.ToValidUTF8(s[:min(len(s), most)], "") }

// add takes in what other nodes have said. The result is the same in any order.
func (h *Health) add(other Health) {
	sum := func(a, b int) int { return min(a+b, summary.MaxNodes) }
	h.Heard, h.Troubled, h.expected = sum(h.Heard, other.Heard), sum(h.Troubled, other.Troubled), sum(h.expected, other.expected)
	h.Releases, h.Codes = addCounts(h.Releases, other.Releases), addCounts(h.Codes, other.Codes)
	h.nodes, h.next = append(h.nodes, other.nodes...), firstOf(h.next, other.next)
	slices.SortFunc(h.nodes, func(a, b troubled) int { return a.compare(b.Cursor) })
	var encoded []byte
	for i, n := range h.nodes {
		if encoded = n.append(encoded); len(encoded) > maxTroubledBytes && i > 0 || !n.isBefore(h.next) {
			h.nodes, h.next = h.nodes[:i], firstOf(h.next, &n.Cursor)
			break
		}
	}
}

func addCounts(counts, more map[string]int) map[string]int {
	if counts == nil {
		counts = map[string]int{}
	}
	for name, n := range more {
		counts[name] = min(counts[name]+n, summary.MaxNodes)
	}
	for _, name := range slices.Sorted(maps.Keys(counts))[min(len(counts), maxKinds):] {
		delete(counts, name)
	}
	return counts
}

// isBefore takes nil for the end of the order.
func (c Cursor) isBefore(end *Cursor) bool { return end == nil || c.compare(*end) < 0 }

func firstOf(a, b *Cursor) *Cursor {
	if a != nil && a.isBefore(b) {
		return a
	}
	return b
}

// WithHealth returns a page whose nodes have their problems. It ends where the survey had no room for more.
func (l List) WithHealth(h *Health) List {
	l.Health, l.Next = h, firstOf(l.Next, h.next)
	l.Nodes = slices.DeleteFunc(slices.Clone(l.Nodes), func(m Member) bool { return !m.cursor().isBefore(l.Next) })
	for i, m := range l.Nodes {
		if at, found := h.find(m.cursor()); found {
			l.Nodes[i].Problems = h.nodes[at].problems
		}
	}
	return l
}

func (h *Health) find(c Cursor) (int, bool) {
	return slices.BinarySearchFunc(h.nodes, c, func(n troubled, c Cursor) int { return n.compare(c) })
}

// ListTroubled returns a page of the nodes that have problems, from the survey of an epoch's total alone.
func (r *Roster) ListTroubled(h *Health, epoch int64, q Query) List {
	l := List{Epoch: epoch, Health: h, Next: h.next, Truncated: h.Unheard > 0 || h.OtherFormat}
	first, _ := h.find(q.From)
	for _, n := range h.nodes[first:] {
		if len(l.Nodes) == q.Limit {
			l.Next = &n.Cursor
			break
		}
		counted := r.closeOf(epoch) * time.Duration(oneIf(n.cause == Counted))
		m := finding{entry{key: roll.Key(n.Node), counted: counted}, n.cause}.member(n.Region, &Label{Name: n.name, Release: n.release})
		m.Problems = n.problems
		l.Nodes = append(l.Nodes, m)
	}
	sortByName(l.Nodes)
	return l
}

func (n troubled) append(b []byte) []byte {
	b = append(wire.AppendBytes(wire.AppendBytes(n.Cursor.append(b), n.name), n.release), byte(n.cause))
	b = wire.AppendInt(b, len(n.problems))
	for _, p := range n.problems {
		b = wire.AppendBytes(wire.AppendBytes(b, p.Code), p.Message)
	}
	return b
}

func (h *Health) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, h.Heard), h.expected), h.Troubled)
	for _, counts := range []map[string]int{h.Releases, h.Codes} {
		b = wire.AppendInt(b, len(counts))
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			b = wire.AppendInt(wire.AppendBytes(b, name), counts[name])
		}
	}
	b = wire.AppendInt(b, len(h.nodes))
	for _, n := range h.nodes {
		b = n.append(b)
	}
	if b = wire.AppendInt(b, oneIf(h.next != nil)); h.next != nil {
		b = h.next.append(b)
	}
	return b
}

func readHealth(in *wire.Reader) Health {
	const most = summary.MaxNodes
	h := Health{Heard: in.Int(most), expected: in.Int(most), Troubled: in.Int(most), Releases: map[string]int{}, Codes: map[string]int{}}
	for _, counts := range []map[string]int{h.Releases, h.Codes} {
		for range in.Int(maxKinds) {
			name := string(in.Bytes(MaxRelease))
			counts[name] = in.Int(most)
		}
	}
	for i := in.Int(min(in.Len(), maxTroubledBytes)); i > 0 && in.Err() == nil; i-- {
		n := troubled{Cursor: readCursor(in), name: string(in.Bytes(ident.MaxName)), release: string(in.Bytes(MaxRelease)), cause: Cause(in.Byte())}
		for range in.Int(maxKinds) {
			n.problems = append(n.problems, Problem{string(in.Bytes(maxCode)), string(in.Bytes(maxMessage))})
		}
		if int(n.cause) >= len(causes) {
			n.cause = Unheard // A later release knows another reason why a running node is not counted.
		}
		h.nodes = append(h.nodes, n)
	}
	if in.Int(1) == 1 {
		h.next = new(readCursor(in))
	}
	return h
}
