package summary

// maxPeriodSize bounds the encoded figures of all of a period's slices. With their counts of nodes they then fit one message.
const maxPeriodSize = 7_000_000

// fit folds the slices of a new sum, each by the same share, until they are within maxPeriodSize together. Totals stay exact.
func (p *Period) fit(how plan) {
	var all bulk
	var figures []*Summary
	for _, slice := range p.slices {
		if s := slice.figures; s != nil {
			figures = append(figures, s)
			for i := range s.Metrics {
				all.add(&s.Metrics[i])
			}
		}
	}
	if all.ceiling() <= maxPeriodSize {
		return
	}
	most := all.besideLabels()
	for _, s := range figures {
		most += absencesRoom + s.labelsAtMost()
	}
	if most <= maxPeriodSize {
		return
	}
	sizes, total := make([]int64, len(figures)), int64(0)
	for i, s := range figures {
		sizes[i] = int64(len(s.Append(nil)))
		total += sizes[i]
	}
	const spared = 64_000 // of each slice, so that the small ones stay whole
	for i := 0; i < len(figures) && total > maxPeriodSize; i++ {
		s := figures[i]
		how.size = spared + int(sizes[i]*(maxPeriodSize-Slices*spared)/total)
		s.recordAbsences(s.shed(how), []*Summary{s.withoutDropped()}, how)
	}
}
