package body

// Span returns the first and the last epoch that the body speaks for.
func (b *Body) Span() (first, last int64) {
	if b.window != nil {
		return b.window.First, b.window.Last()
	}
	return b.period.Span()
}
