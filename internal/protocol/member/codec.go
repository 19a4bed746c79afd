package member

import (
	"encoding/binary"
	"math"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// ageUnit is the precision of a contact's age. Ages round up, so news never grows fresher by being repeated.
	ageUnit = 125 * time.Millisecond
	// maxListed bounds a list of contacts, on the wire or on disk.
	maxListed = 1 << 13

	newRegionBit = 1
	downBit      = 2
)

// age returns the time since an event, in units of ageUnit.
func (t *Table) age(at time.Duration) int {
	return int(min((t.now.Mono-at+ageUnit-1)/ageUnit, math.MaxInt32>>2))
}

// AppendContacts appends contacts with their ages. A region is written only where it
// differs from the previous contact's, the first being compared with the writer's own.
func (t *Table) AppendContacts(b []byte, contacts []Contact) []byte {
	b = wire.AppendInt(b, len(contacts))
	region := t.self.Region
	for _, c := range contacts {
		b, region = t.appendContact(b, c, region), c.ID.Region
	}
	return b
}

func (t *Table) appendContact(b []byte, c Contact, previousRegion uint32) []byte {
	head := t.age(c.Seen) << 2
	if c.Down {
		head |= downBit
	}
	if c.ID.Region == previousRegion {
		b = wire.AppendInt(b, head)
	} else {
		b = binary.BigEndian.AppendUint32(wire.AppendInt(b, head|newRegionBit), c.ID.Region)
	}
	return c.Addr.Append(binary.BigEndian.AppendUint64(b, c.ID.Node))
}

// fitting returns as many of the first contacts as AppendContacts writes in so many bytes.
func (t *Table) fitting(contacts []Contact, room int) []Contact {
	var scratch [48]byte
	room -= len(wire.AppendInt(scratch[:0], len(contacts)))
	region := t.self.Region
	for i, c := range contacts {
		if room, region = room-len(t.appendContact(scratch[:0], c, region)), c.ID.Region; room < 0 {
			return contacts[:i]
		}
	}
	return contacts
}

// ReadContacts reads what a node in the given region wrote with AppendContacts.
func (t *Table) ReadContacts(r *wire.Reader, region uint32) []Contact {
	n := r.Int(min(maxListed, r.Len()))
	contacts := make([]Contact, 0, n)
	for range n {
		head := r.Int(math.MaxInt32)
		if head&newRegionBit != 0 {
			region = r.Uint32()
		}
		c := Contact{Seen: t.now.Mono - time.Duration(head>>2+1)*ageUnit, Down: head&downBit != 0}
		c.ID.Region, c.ID.Node = region, r.Uint64()
		c.Addr = link.ReadAddr(r)
		if r.Err() != nil {
			return nil
		}
		contacts = append(contacts, c)
	}
	return contacts
}
