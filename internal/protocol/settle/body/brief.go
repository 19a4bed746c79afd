package body

import (
	"maps"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// A brief is the length of the body that it stands for, the details of what it leaves out, and then a body of its own.

// A brief is kept only if it is briefGain times smaller than its body.
const briefGain = 4

// WithBrief returns a body with a brief before it, or as it is if that would save little.
func WithBrief(encoded []byte) []byte {
	if len(encoded) < settle.BriefFrom {
		return encoded
	}
	b, err := Decode(encoded)
	if err != nil {
		return encoded
	}
	var details summary.Details
	if b.window != nil {
		b.window, details = b.window.Brief()
	} else {
		b.period, details = b.period.Brief()
	}
	if len(details) == 0 {
		return encoded
	}
	brief := append(details.Append(wire.AppendInt(nil, len(encoded))), b.Bytes()...)
	if len(brief) > len(encoded)/briefGain {
		return encoded
	}
	return settle.JoinBrief(brief, encoded)
}

// Brief implements settle.Figures.
func (f Figures) Brief(encoded []byte) []byte {
	defer f.Turns.Take(len(encoded))()
	return WithBrief(encoded)
}

func readBrief(brief []byte) (wholeBytes int, details summary.Details, inner []byte) {
	r := wire.NewReader(brief)
	return r.Int(settle.MaxBody), summary.ReadDetails(r), r.Rest()
}

// fullest returns a body without its brief, or if it has only that, the brief's own body.
func fullest(encoded []byte) []byte {
	brief, rest := settle.CutBrief(encoded)
	if brief != nil && len(rest) == 0 {
		_, _, rest = readBrief(brief)
	}
	return rest
}

func isBriefOnly(row settle.Row) bool {
	brief, rest := settle.CutBrief(row.Body)
	return brief != nil && len(rest) == 0
}

// Lacking implements settle.Figures. A brief will do if it has the labels that are wanted, or if Best would take nothing of its row's figures.
func (f Figures) Lacking(rows []settle.Row, metrics, labels []string) []int {
	named, bytes, omitted := summary.Named(metrics), 0, make([]summary.Details, len(rows))
	for i, row := range rows {
		size := row.Size()
		if brief, rest := settle.CutBrief(row.Body); brief != nil && len(rest) == 0 {
			size, omitted[i], _ = readBrief(brief)
		}
		bytes += size
	}
	lacking := func(needsAll bool) (places []int) {
		isWanted := func(label string) bool { return needsAll || slices.Contains(labels, label) }
		for i, details := range omitted {
			for key, d := range details {
				if named(key) && slices.ContainsFunc(d.Omitted, isWanted) {
					places = append(places, i)
					break
				}
			}
		}
		return places
	}
	// Small views that differ are compared series by series, as in selectionFor.
	places := lacking(len(labels) == 0 || bytes <= batchBytes)
	if places == nil || rows[0].Cut != (settle.Cut{}) { // Details are of whole rows.
		return places
	}
	leading, supersedes := f.leadingView(rows, omitted, metrics)
	if !supersedes {
		return places
	}
	return slices.DeleteFunc(lacking(len(labels) == 0), func(i int) bool { return rows[i].Level != leading })
}

// leadingView returns the level of the rows that win Best's ties, and whether they have all that the others have of the metrics that briefs shorten.
func (f Figures) leadingView(rows []settle.Row, omitted []summary.Details, metrics []string) (leading settle.Level, supersedes bool) {
	if leading = rows[0].Level; rows[0].Shard().Level == settle.History {
		if leading = settle.Fleet; slices.ContainsFunc(rows, func(row settle.Row) bool { return row.Level == settle.History }) {
			leading = settle.History
		}
	}
	var leaders []summary.Details
	rivals := summary.Details{}
	for i, row := range rows {
		switch {
		case row.Level == leading:
			leaders = append(leaders, omitted[i])
		case omitted[i] == nil && row.Size() >= heavyBytes:
			return leading, false
		default:
			b, err := f.decode(row, selection{metrics: metrics})
			if err != nil {
				return leading, false
			}
			details := b.details()
			maps.Copy(details, omitted[i])
			rivals.Add(details)
		}
	}
	named := summary.Named(metrics)
	for key, rival := range rivals {
		isBeaten := func(leader summary.Details) bool { d, has := leader[key]; return has && d.Supersedes(rival) }
		isBrief := slices.ContainsFunc(omitted, func(d summary.Details) bool { return d[key].Omitted != nil })
		if isBrief && named(key) && !key.Kind.IsLate() && !slices.ContainsFunc(leaders, isBeaten) {
			return leading, false
		}
	}
	return leading, true
}

func (b *Body) details() summary.Details {
	if b.window != nil {
		return b.window.Details()
	}
	return b.period.Details()
}
