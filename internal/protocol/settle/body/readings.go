package body

// HasReadings reports whether a process's encoded row has any metric. It decodes none.
func HasReadings(encoded []byte) bool {
	b, _, _ := decodeHead(encoded)
	return b.own.total() > 0
}
