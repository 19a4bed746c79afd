package body

import "peerstat/internal/base/wire"

// The first byte of a head has these flags.
const (
	isWindowFlag = 1 << iota
	hasSectionsFlag
)

// sections are the parts of a head that most rows lack. A section's index is its stored tag, so new ones go at the end.
// One that appends nothing is left out.
var sections = [...]struct {
	append func(*Body, []byte) []byte
	read   func(*Body, *wire.Reader)
}{
	{(*Body).appendAmended, (*Body).readAmended},
	{(*Body).appendQuarters, (*Body).readQuarters},
	{(*Body).appendCutting, (*Body).readCutting},
}

// encodeSections returns a count and then each section's tag and bytes, or nil if the body has no section.
func (b *Body) encodeSections() []byte {
	var all []byte
	count := 0
	for tag, section := range sections {
		if content := section.append(b, nil); len(content) > 0 {
			all, count = wire.AppendBytes(wire.AppendInt(all, tag), content), count+1
		}
	}
	if count == 0 {
		return nil
	}
	return append(wire.AppendInt(nil, count), all...)
}

// readSections skips the tags that it does not know.
func (b *Body) readSections(head *wire.Reader) {
	for range head.Int(head.Len()) {
		tag, content := head.Uvarint(), wire.NewReader(head.Bytes(head.Len()))
		if tag >= uint64(len(sections)) {
			continue
		}
		if sections[tag].read(b, content); content.Err() != nil {
			head.Fail("bad section")
		}
	}
}
