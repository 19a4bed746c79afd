package past

import (
	"time"

	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
)

// Span returns the epochs of a window that ends with an epoch. One that is longer than single epochs are looked after
// starts with its first whole minute. One that reaches back past the minutes that are kept starts with the hour.
func (p *Reader) Span(last int64, window time.Duration) recall.Span {
	first := last + 1 - int64((window+p.Epochs.Length-1)/p.Epochs.Length)
	if window > recall.SinglesFor {
		start, _ := p.Epochs.OfMinutes(p.Epochs.MinuteOf(first-1)+1, 1)
		first = min(start, last)
	}
	return p.kept(recall.Span{First: first, Last: last})
}

// Until returns the epochs of a window of whole minutes that ends at a time, in minutes since 1970. It is empty if no epoch opens in them.
// Unless it cuts hours, it starts with the hour where minutes are no longer kept.
func (p *Reader) Until(end int64, window time.Duration, cuts bool) recall.Span {
	in := p.spanOf(end-int64((window+time.Minute-1)/time.Minute), end)
	if cuts {
		return in
	}
	return p.kept(in)
}

func (p *Reader) kept(in recall.Span) recall.Span {
	if minute := p.Epochs.MinuteOf(in.First); minute < p.FirstMinute() && in.First <= in.Last {
		in.First, _ = p.Epochs.OfMinutes(minute-minute%60, 1)
	}
	return in
}

// FirstMinute returns the first minute that is sure to be kept by itself, and not only as a part of its hour.
func (p *Reader) FirstMinute() int64 { return int64((p.Now.Wall - settle.MinutesFor) / time.Minute) }

// wholeMinutes returns the first minute all of whose epochs are in a span, and the one after the last.
func (p *Reader) wholeMinutes(in recall.Span) (from, to int64) {
	// With long epochs, the minutes between two are empty. A span takes those that follow it, so that it can end on an hour or a quarter.
	from, to = p.Epochs.MinuteOf(in.First), p.Epochs.MinuteOf(in.Last+1)
	if p.Epochs.MinuteOf(in.First-1) == from {
		from++
	} else if hour := from - from%60; p.Epochs.MinuteOf(in.First-1) < hour {
		from = hour
	} else if quarter := from - from%settle.QuarterMinutes; p.Epochs.MinuteOf(in.First-1) < quarter {
		from = quarter
	}
	return from, max(to, from)
}

func (p *Reader) spanOf(from, to int64) recall.Span {
	first, last := p.Epochs.OfMinutes(from, to-from)
	return recall.Span{First: first, Last: last}
}

func (p *Reader) answers(in recall.Span) (answers []Answer) {
	for epoch := max(in.First, p.oldest()); epoch <= in.Last; epoch++ {
		if a, ok := p.Answer(epoch); ok {
			answers = append(answers, a)
		}
	}
	return answers
}

// oldest returns the first epoch that the node may have a live answer for.
func (p *Reader) oldest() int64 {
	oldest := p.Recall.Archive.Oldest(p.Epochs.At(p.Now.Wall))
	if entries := p.Recall.Archive.Entries(); len(entries) > 0 {
		return min(oldest, entries[0].Epoch)
	}
	return oldest
}
