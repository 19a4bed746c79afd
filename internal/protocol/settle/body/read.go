package body

import (
	"iter"
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// ShardRows are the rows that a read has brought for one source and one step: metric shard 0's, and those of the other shards that it needs.
type ShardRows [settle.MetricShards]*Body

// Read decodes a row of a read's result as the window of the epochs from first to last.
func Read(row settle.Row, first, last int64) (*Body, error) {
	b, err := Decode(row.Body)
	if err == nil {
		b, err = b.closed(row.Level, first, last)
	}
	if err != nil {
		return nil, err
	}
	return join(first, last, []*Body{b})
}

// Region returns the name of the region whose row this is. It is empty if no process of it has been counted.
func (b *Body) Region() string { return b.region }

// HistoryShards returns where the rest of some metric shards is, given rows of the history's metric shard 0: in the history, and if wanted by region.
func HistoryShards(rows []settle.Row, wanted []int, byRegion bool) (historyShards []settle.Shard) {
	var heads []*Body
	for _, row := range rows {
		head, _, _ := decodeHead(row.Body) // A bad row fails when it is read.
		heads = append(heads, head)
	}
	all := accounts(heads)
	for metricShard := range settle.MetricShards {
		if metricShard > 0 && (all.own.sent[metricShard]+all.live.sent[metricShard] == 0 || !slices.Contains(wanted, metricShard)) {
			continue
		}
		historyShards = append(historyShards, settle.TopShard(metricShard))
		for group := range uint32(1 << groupBits) {
			if byRegion && all.groups&(1<<group) != 0 {
				historyShards = append(historyShards, settle.GroupShard(group<<(32-groupBits), metricShard))
			}
		}
	}
	return historyShards
}

// Census says whom the window of this row of metric shard 0 counts, and how many of those node-epochs only the live answers have yet.
func (b *Body) Census() (c summary.Census, unsettled int64) {
	return b.window.Census, max(b.own.owed-b.window.Owed, 0)
}

// IsPaid reports whether a row of the history's metric shard 0 shows that no node owes its row of the epochs from first to last.
func IsPaid(row settle.Row, first, last int64) bool {
	b, err := Read(row, first, last)
	return err == nil && b.own.owed == 0
}

// Proof is what the rows of a read show of their own wholeness. The zero value proves nothing.
type Proof struct {
	// Matched is set if each wanted metric shard holds just those of the processes' rows that shard 0 counts.
	Matched bool
	// Lacks is the node-epochs whose processes' rows have not come, whether or not live answers count them.
	Lacks int64
	// Lost is the node-epochs that metric shard 0 counts, and that some wanted shard has in neither view.
	Lost int64
	// Amended is how many writes that no window waits for have been added, to any metric.
	Amended int64
	// Hollow is set if some wanted metric shard lacks processes' rows, and most of what shard 0 says that the live answers put into it.
	Hollow bool
	// Rebuilt is set if metric shard 0 lacks processes' rows, and the live answers of most of its node-epochs.
	Rebuilt bool
}

// Compare proves some regions' rows against the fleet's. Lost are the node-epochs of the wanted metric shards that they do not hold.
// They match only if they hold no more either, since a read of the fleet's rows would then have less than theirs.
func (s ShardRows) Compare(regions iter.Seq[*ShardRows], wanted []int) (proof Proof) {
	if s[0] == nil {
		return proof
	}
	proof.Matched = true
	for _, i := range wanted {
		rest, checksum := s[0].own.sent[i], s[0].own.amended.sent[i]
		for region := range regions {
			if region[0] != nil && region[i] != nil {
				rest, checksum = rest-region[i].own.held[i], checksum-region[i].own.amended.held[i]
			}
		}
		proof.Lost, proof.Matched = max(proof.Lost, rest), proof.Matched && rest == 0 && checksum == 0
		proof.Hollow = proof.Hollow || s[0].live.sent[i] > 0 && 2*rest > max(s[0].own.sent[i], s[0].live.sent[i])
	}
	return proof
}

// within returns a metric shard's window. A shard knows only of the nodes that have metrics in it, so it may expect fewer than shard 0 does.
// Its live view then owes less too. The epochs cannot be told apart any more, so coverage is taken over the most that any expected.
func (b *Body) within(counts *Body) *summary.Window {
	if b.window.NodeEpochs < counts.window.NodeEpochs && b.live.owed != counts.live.owed {
		return b.window.OutOf(counts.window.MostExpected)
	}
	return b.window
}

// Window returns the figures of the epochs from first to last, which all the bodies span. A wanted metric shard that has less than shard 0
// says it should adds to what is owed, and makes the window partial if that may take an epoch under 90%.
func (s ShardRows) Window(first, last int64, wanted []int) (w *summary.Window, proof Proof) {
	if s[0] == nil {
		return summary.Blank(first, last), Proof{}
	}
	w, proof = s[0].window, Proof{Matched: true, Lacks: s[0].own.owed, Amended: s[0].own.amended.writes}
	answered := w.NodeEpochs + w.Owed - s[0].live.owed
	proof.Rebuilt = s[0].own.owed > 0 && 2*answered < w.NodeEpochs
	var owed, behind int64
	for _, i := range wanted {
		metricShard := s[i]
		if metricShard == nil {
			metricShard = &Body{window: summary.Blank(first, last)}
		}
		w = w.WithMetricShard(i, metricShard.within(s[0]))
		own, live := max(s[0].own.sent[i]-metricShard.own.held[i], 0), max(s[0].live.sent[i]-metricShard.live.held[i], 0)
		proof.Hollow = proof.Hollow || own > 0 && 2*live > s[0].live.sent[i]
		either := s[0].window.Owed + own + live
		if !s[0].own.matches(metricShard.own, i) || !s[0].live.matches(metricShard.live, i) {
			either = max(either, 1)
		}
		least := min(s[0].own.owed+own, s[0].live.owed+live, either)
		owed, behind = max(owed, least), max(behind, min(least-s[0].window.Owed, own+live))
		proof.Matched = proof.Matched && s[0].own.sent[i] == metricShard.own.held[i] && s[0].own.amended.sent[i] == metricShard.own.amended.held[i]
		proof.Lacks = max(proof.Lacks, s[0].own.owed+own)
	}
	if w.Owed = max(w.Owed, owed); behind > 0 && !summary.NearlyAll(w.Counted-int(min(behind, summary.MaxNodes)), w.Expected) {
		w.Partial = max(w.Partial, 1)
	}
	proof.Lost = behind
	return w, proof
}
