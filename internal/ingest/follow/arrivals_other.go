//go:build !linux

package follow

// arrivals counts nothing: only Linux reports each file that is put at a path.
type arrivals struct{ created bool }

func watchArrivals(string) *arrivals { return &arrivals{} }

func (*arrivals) count() int { return 0 }

func (*arrivals) close() {}
