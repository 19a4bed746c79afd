package settle

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// The body of a booking's sum begins with its members: the processes' rows that it adds up. Each is one id, made of its region,
// its cluster and a number. A process numbers its rows in order, so the set has about one range for each writer.

const (
	// maxMemberRanges bounds a list at about 100 KB. A sum that has more lists none, and only its weight counts.
	maxMemberRanges = 1 << 14
	// A member adds a hash of tieBits to its weight, so that sums of different members do not weigh the same.
	tieBits = 20
)

// hasMembers reports whether a row is the sum of a booking.
func (k Key) hasMembers() bool { return k.Booked != 0 && k.Level > Process && !k.IsSubtotal() }

// member returns the id that a process's rows have in such sums.
func (s Source) member() ident.ID {
	number := uint32(ident.Mix(s.ID.Node, 0, 0)) + s.Boot
	return ident.ID{Region: s.ID.Region, Node: s.ID.Node>>(64-clusterBits)<<33 | uint64(number)}
}

// shardOfMember returns the shard that has a member's rows.
func shardOfMember(id ident.ID) Shard {
	return Shard{Level: Cluster, ID: ident.ID{Region: id.Region, Node: id.Node >> 33 << (64 - clusterBits)}}
}

// weightIn returns what a row of some weight adds to that of a sum.
func (k Key) weightIn(sum Key, weight uint64) uint64 {
	switch {
	case k.hasMembers() == sum.hasMembers():
		return weight
	case k.hasMembers():
		return weight >> tieBits
	}
	return weight<<tieBits + ident.Mix(k.member().Node, uint64(k.ID.Region), 0)>>(64-tieBits)
}

// plainWeight returns a weight without its hashes.
func (k Key) plainWeight(weight uint64) uint64 { return k.weightIn(Key{}, weight) }

// members returns those of a booked row, or nil if it lists none.
func (row Row) members() ident.Ranges {
	if !row.hasMembers() {
		id := row.member()
		return ident.Ranges{id, {Region: id.Region, Node: id.Node + 1}}
	}
	r := wire.NewReader(row.Body)
	return readMembers(wire.NewReader(r.Bytes(r.Len())))
}

// dropMembers leaves rows with the bodies that Figures reads, and the weights that compare with those of undated rows.
func dropMembers(rows []Row) []Row {
	for i, row := range rows {
		if row.hasMembers() {
			r := wire.NewReader(row.Body)
			r.Bytes(r.Len())
			rows[i].Weight, rows[i].Body = row.plainWeight(row.Weight), r.Rest()
		}
	}
	return rows
}

// membersOf returns those of some booked rows together, or nil if any lists none.
func membersOf(rows []Row) ident.Ranges {
	if len(rows) == 1 {
		return rows[0].members()
	}
	a, b := membersOf(rows[:len(rows)/2]), membersOf(rows[len(rows)/2:])
	if a == nil || b == nil {
		return nil
	}
	return a.Union(b)
}

// withMembers returns the body of a booking's sum.
func withMembers(members ident.Ranges, figures []byte) []byte {
	return append(wire.AppendBytes(nil, appendMembers(nil, members)), figures...)
}

// appendMembers writes each bound as its distance from the one before. A zero before that begins another region.
func appendMembers(b []byte, members ident.Ranges) []byte {
	if len(members) > 2*maxMemberRanges {
		members = nil
	}
	var last ident.ID
	b = wire.AppendInt(b, len(members))
	for i, id := range members {
		if i == 0 || id.Region != last.Region {
			b, last = binary.BigEndian.AppendUint32(append(b, 0), id.Region), ident.ID{Node: math.MaxUint64}
		}
		b, last = binary.AppendUvarint(b, id.Node-last.Node), id
	}
	return b
}

func readMembers(r *wire.Reader) (members ident.Ranges) {
	var id ident.ID
	for range r.Int(min(2*maxMemberRanges, r.Len())) {
		distance := r.Uvarint()
		if distance == 0 {
			id, distance = ident.ID{Region: r.Uint32(), Node: math.MaxUint64}, r.Uvarint()
		}
		if id.Node += distance; len(members) > 0 && id.Compare(members[len(members)-1]) <= 0 {
			r.Fail("members are out of order")
		}
		members = append(members, id)
	}
	if r.Err() != nil || len(members)%2 != 0 {
		return nil
	}
	return members
}

// memberRows answers a Query that has Members, with about as many of their rows as one request takes.
func (q Query) memberRows(index []entry, store Store) (rows []Row, missed misses, err error) {
	for _, e := range index {
		if e.Booked != 0 && e.Start == q.From && e.End() == q.To && q.Members.Has(e.member()) && len(rows) < maxRows && bytesOf(rows) < requestBytes {
			rows = append(rows, missed.get(store, e.Key)...)
		}
	}
	return rows, missed, nil
}

// with returns a booking's sum with those of some processes' rows that belong in it and are not, or a zero Row if there are none.
func (row Row) with(rows []Row, figures Figures) (Row, error) {
	had := row.members()
	rows = slices.DeleteFunc(slices.Clone(rows), func(r Row) bool {
		return had == nil || had.Has(r.member()) || r.Period != row.Period || r.Booked != row.Booked && r.Booked.hour() != row.Booked
	})
	if len(rows) == 0 {
		return Row{}, nil
	}
	parts := dropMembers([]Row{row})
	for _, r := range rows {
		part, err := r.liftedTo(row.Key, figures)
		if err != nil {
			return Row{}, err
		}
		if row.Weight += r.weightIn(row.Key, r.Weight); part.Body != nil {
			parts = append(parts, part)
		}
	}
	sum, err := figures.Combine(parts)
	if row.Body = withMembers(had.Union(membersOf(rows)), sum); err != nil || len(row.Body) > MaxBody {
		return Row{}, cmp.Or(err, ErrTooLarge)
	}
	return row, nil
}

// liftedTo returns the figures that a sum would have if a process's row were all of it. They are nil if it has none in that metric shard.
func (row Row) liftedTo(sum Key, figures Figures) (_ Row, err error) {
	for row.Level < sum.Level && row.Body != nil && err == nil {
		row.Body, err = figures.Add([]Row{row})
		if row.Source = Source(row.Shard()); row.Level == Block && err == nil {
			var bodies [MetricShards][]byte
			bodies, err = figures.Split(row.Body)
			row.MetricShard, row.Body = sum.MetricShard, bodies[sum.MetricShard]
		}
	}
	return row, err
}
