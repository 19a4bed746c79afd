package body

// Span returns the first and the last epoch that the body speaks for.
func (b *Body) Span() (first, last int64) {
	if b.window != nil {
		return b.window.First, b.window.Last()
	}
	return b.period.Span()
}

// CountsNodes reports whether any of its epochs counts a node.
func (b *Body) CountsNodes() bool {
	if b.window != nil {
		return b.window.CountsNodes()
	}
	return b.period.NodeEpochs() > 0
}
