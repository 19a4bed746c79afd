package summary

// heavySeries is from how many series a sum over time needs megabytes of scratch memory.
const heavySeries = 4096

// heavy is held by the one such sum that runs. It is the process's, as the memory is.
var heavy = make(chan struct{}, 1)

// takeTurn waits until a sum may begin, and returns the function that ends it. Light sums never wait, nor do those of live answers.
func takeTurn(parts []*Summary, p plan) (end func()) {
	series := 0
	for i := 0; p.window && i < len(parts); i++ {
		series += parts[i].series()
	}
	if series < heavySeries {
		return func() {}
	}
	heavy <- struct{}{}
	return func() { <-heavy }
}
