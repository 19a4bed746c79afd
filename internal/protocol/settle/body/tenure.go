package body

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

// Any process of a name covers the name's id, so covers cannot show that a second one is missing. A process that knows of
// another therefore claims that one's epochs. All rows of a name meet on one history shard, whose sum counts the claims that none has paid.

// Tenure says which of a name's processes has made a row. Only a process's own rows have one.
type Tenure struct {
	// Disk is shared by processes that carry on one log. It is zero in a write-off, after which the name has nothing more to deliver.
	Disk uint32
	// Seat is shared only by processes that cannot run at once. It is zero if it is not known.
	Seat uint32
	// Nth counts the processes of the disk.
	Nth int
	// Last is the row's last epoch, and Ended is set if the process took no write after it.
	Last  int64
	Ended bool
	// Ephemeral is set if the disk goes with the process, or if the process has Ended by leaving for good.
	Ephemeral bool
}

// Compare orders tenures by time.
func (t Tenure) Compare(o Tenure) int {
	return cmp.Or(cmp.Compare(t.Last, o.Last), cmp.Compare(t.Nth, o.Nth))
}

// Claim says that the epochs from First to Last lack the rows of a disk, or that they need none.
type Claim struct {
	// Disk is zero for any disk that makes no such claim itself.
	Disk        uint32
	Kind        ClaimKind
	First, Last int64
}

// ClaimKind says what follows from a Claim. The numbers are stored and sent.
type ClaimKind uint8

// An Owed epoch is open until it is paid. A Lasting one keeps all later epochs open too, and so does a Held one, which owes nothing. Waived pays any claim on the disk.
// So does GivenUp, but the node counts as written off in those of the epochs that the disk does not deliver.
const (
	Waived ClaimKind = iota
	Owed
	Lasting
	Held
	GivenUp
)

const maxClaims = 1 << 12

// ephemeralBit is stored above any count of processes.
const ephemeralBit = 1 << 30

// Signed returns a body with the tenure of its process, and with more claims. The given one may be nil.
func Signed(b *Body, by Tenure, claims ...Claim) *Body {
	signed := *cmp.Or(b, &Body{period: summary.Empty(by.Last)})
	signed.tenure, signed.claims = by, merged(slices.Concat(signed.claims, claims))
	return &signed
}

// Claiming returns a body that has nothing but a claim. It says nothing of when its process ran.
func Claiming(by uint32, c Claim) *Body {
	return &Body{period: summary.Empty(c.First), tenure: Tenure{Disk: by}, claims: []Claim{c}}
}

// Tenure returns that of a process's row, if it says when the process ran.
func (b *Body) Tenure() (t Tenure, ok bool) { return b.tenure, b.tenure.Nth > 0 || b.tenure.Ended }

// WithStop gives a tenure to a row that a read has brought, if a process of e10c37fd stopped cleanly in it. Its boot stands for its disk.
func (b *Body) WithStop(boot uint32) *Body {
	w := b.window
	if b.tenure != (Tenure{}) || w == nil || w.Restarts == 0 || w.Incomplete > 0 {
		return b
	}
	last := w.Last() - int64(w.Missing-w.Lead) // It is too early if the process sat out an epoch.
	return Signed(b, Tenure{Disk: boot | 1, Nth: 1, Last: last, Ended: true})
}

// Claims returns those of a process's row. They must not be changed.
func (b *Body) Claims() []Claim { return b.claims }

// merged joins the claims that meet.
func merged(claims []Claim) (joined []Claim) {
	slices.SortFunc(claims, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.First, b.First))
	})
	for _, c := range claims {
		if n := len(joined) - 1; n >= 0 && joined[n].Disk == c.Disk && joined[n].Kind == c.Kind && (c.First <= joined[n].Last+1 || n >= maxClaims/2) {
			joined[n].Last = max(joined[n].Last, c.Last)
		} else if len(joined) < maxClaims {
			joined = append(joined, c)
		}
	}
	return joined
}

func (c Claim) has(epoch int64) bool { return c.First <= epoch && epoch <= c.Last }

// appendTenure leaves out the fields that are empty and end the head. A period says its last epoch itself.
func (b *Body) appendTenure(head []byte) []byte {
	if b.tenure == (Tenure{}) {
		return head
	}
	nth := 2 * b.tenure.Nth
	if b.tenure.Ended {
		nth++
	}
	if b.tenure.Ephemeral {
		nth |= ephemeralBit
	}
	head = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(wire.AppendInt(head, nth), b.tenure.Disk), b.tenure.Seat)
	if b.window != nil {
		head = binary.AppendVarint(head, b.tenure.Last)
	}
	if b.claims != nil {
		head = wire.AppendInt(head, len(b.claims))
	}
	for _, c := range b.claims {
		head = append(binary.BigEndian.AppendUint32(head, c.Disk), byte(c.Kind))
		head = wire.AppendInt(binary.AppendVarint(head, c.First), int(c.Last-c.First))
	}
	return head
}

func (b *Body) readTenure(head *wire.Reader, isWindow bool) {
	if head.Len() == 0 {
		return
	}
	nth := head.Int(math.MaxInt32)
	if b.tenure = (Tenure{Nth: nth % ephemeralBit / 2, Ended: nth%2 == 1, Ephemeral: nth >= ephemeralBit, Disk: head.Uint32(), Seat: head.Uint32()}); isWindow {
		b.tenure.Last = head.Varint()
	}
	if head.Len() == 0 {
		return
	}
	for range head.Int(min(maxClaims, head.Len())) {
		c := Claim{Disk: head.Uint32(), Kind: ClaimKind(head.Byte()), First: head.Varint()}
		c.Last = c.First + int64(head.Int(math.MaxInt32))
		b.claims = append(b.claims, c)
	}
}
