package statsd

import "net/netip"

// sender is where a line came from.
type sender struct {
	// from is set over UDP, and process, if it is known, over a Unix socket.
	from    netip.AddrPort
	process int32
	// container is the hash of DogStatsD's notes on the sender's container, or zero.
	container uint64
}

// apartFrom reports whether two senders cannot be one program that has opened another socket.
func (s sender) apartFrom(other sender) bool {
	return s.container != other.container || s.from.Addr() != other.from.Addr()
}

// setters are the senders that have lately set one series of a gauge outright.
//
// Two hosts or containers in one epoch are rivals. Two sockets or processes of one host may not be, since a script has a
// new one for each line. They are once either comes back after the other.
type setters struct {
	last, beforeLast sender
	// first and earlierFirst began the last two epochs that had any. With them, any number that take turns are noticed.
	first, earlierFirst sender
	epoch               int64
}

// note takes the sender of a line, and reports whether it has a rival.
func (s *setters) note(by sender, epoch int64) (rivalled bool) {
	if s.last == (sender{}) {
		*s = setters{last: by, first: by, epoch: epoch}
		return false
	}
	if by != s.last {
		returned := by == s.beforeLast || by == s.first || by == s.earlierFirst
		rivalled = returned || epoch == s.epoch && by.apartFrom(s.last)
		s.last, s.beforeLast = by, s.last
	}
	if epoch != s.epoch {
		s.epoch, s.first, s.earlierFirst = epoch, by, s.first
	}
	return rivalled
}
