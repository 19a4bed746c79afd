package ledger

import (
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// The names of silent nodes must outlast the processes that saw them vanish. So they are saved, a new process asks for them, and
// each region leaves its own with a few nodes abroad. Those go on with them if the whole region vanishes, and give them back.
const (
	// maxNames bounds the names in a message, and those that a node holds for other regions.
	maxNames = 2048
	// A region leaves its names with depositors² nodes when they change, and with one more every depositEpochs.
	depositors, depositEpochs = 2, 6
	// They are held for heldEpochs, or for as long as the region is away.
	heldEpochs = 30
	// Once it has been away for lostEpochs, each holder passes them on to one contact an epoch, for pooledEpochs.
	lostEpochs = 3
	// After vainAsks for names, a node turns to its contacts.
	vainAsks = 2
	// passesPerEpoch bounds how often a node passes on other regions' names.
	passesPerEpoch = 3
)

// naming is a node's part in that.
type naming struct {
	// kept is the last epoch that was given to KeepPlaces, and asked the last in which the node asked for names.
	kept, asked int64
	// passed counts the turns that it has taken in the epoch passedIn.
	passed   int
	passedIn int64
	// asks counts the tries in a row that have left silent nodes unnamed.
	asks int
	// received counts the messages that brought names, or were the first ledger of an epoch.
	received int
	// lost counts the epochs for which it has held the names of a region that is away.
	lost int
}

// Received changes whenever a peer has said something that may bear on the places.
func (s *Sync) Received() int { return s.naming.received }

func (s *Sync) home() *row {
	if at := slices.IndexFunc(s.rows, func(r row) bool { return r.id == s.link.Self().ID.Region }); at >= 0 {
		return &s.rows[at]
	}
	return nil
}

// Foresee takes a total that may yet grow, with the roll of the node's own region. It raises
// the count at once for the newcomers that the total counts, so that no answer lacks them for long.
func (s *Sync) Foresee(t *total.Total, keys roll.Roll) {
	regions := t.Regions()
	if s.Unsure || !slices.ContainsFunc(regions, func(r total.Region) bool { return r.Starting+r.Idle > 0 }) {
		return
	}
	s.giveBack(regions)
	r := s.home()
	if r == nil || t.Epoch <= r.absences.epoch {
		return
	}
	m, known := s.musterOf(t, regions, r.name, keys)
	if !known || m.row.Starting+m.row.Idle == 0 {
		return
	}
	if a := r.absences; t.Epoch > a.epoch+1 && a.names() > 0 && !a.counted.Holds(m.counted) && s.naming.asked < s.closed {
		s.ask(false) // A peer may have seen the epochs between.
	}
	// An idle node may be the successor of one whose readings are still on their way.
	m.idle = nil
	if m.side == 0 && s.settle(r, s.follow(r, r.absences, m)) {
		s.spreadWidely()
	}
}

// giveBack sends a region its names once an epoch, if all its nodes are new and this one knows of silent ones there.
// If it has not lately heard of a node there, it gives them to two contacts, which do the same.
func (s *Sync) giveBack(regions []total.Region) {
	for _, seen := range regions {
		at, found := s.find(seen.Name)
		if !found || seen.Present() == 0 || seen.Counted > seen.Starting {
			continue
		}
		r := &s.rows[at]
		if r.absences.silent() == 0 || r == s.home() || r.givenBack == s.closed || !s.mayPassNames() {
			continue
		}
		r.givenBack = s.closed
		body := s.message(note{names: []absences{r.absences}})
		if peer, ok := s.contacts.Freshest(r.id, s.epochs.Length); ok {
			s.send(peer, body)
			continue
		}
		for _, abroad := range []bool{true, false} {
			if peer, ok := s.pick(abroad); ok {
				s.send(peer, body)
			}
		}
	}
}

// mayPassNames spends one of the few turns that a node has in an epoch to pass on other regions' names. Regions
// vanish from the totals of overloaded hosts too, and sending more would only make that worse.
func (s *Sync) mayPassNames() bool {
	n := &s.naming
	if n.passedIn != s.closed {
		n.passedIn, n.passed = s.closed, 0
	}
	n.passed++
	return n.passed <= passesPerEpoch && !s.link.Strained()
}

// KeepPlaces takes a total that is not likely to grow, with the roll of the node's own region.
// It notes who has vanished, and raises that region's count if newcomers have filled their places.
func (s *Sync) KeepPlaces(t *total.Total, keys roll.Roll) {
	if s.Unsure {
		return
	}
	regions := t.Regions()
	isNew := t.Epoch > s.naming.kept
	if isNew {
		s.naming.kept = t.Epoch
		s.followAbroad(t, regions)
	}
	if isNew && s.IsMajority(t) {
		s.followStarts(t.Epoch, regions)
	}
	r := s.home()
	if r == nil || t.Epoch <= r.absences.epoch {
		return
	}
	m, known := s.musterOf(t, regions, r.name, keys)
	if !known {
		if isNew {
			s.handOverTop(r, t, m)
		}
		return
	}
	if m.side == 0 {
		s.seekStarts(r, m)
	}
	before, a := r.absences, s.follow(r, r.absences, m)
	r.absences = a
	unnamed := r.unexplained(a.epoch, a.row) > a.silent()
	if s.settle(r, a) {
		s.spreadWidely()
	}
	s.deposit(a, a.silent() != before.silent() || !slices.Equal(a.counted, before.counted) || a.row.Starting+a.row.Stopping > 0)
	s.askWhoWent(r)
	switch n := &s.naming; {
	case a.side == 0 && !a.firm && a.doubtful > 0:
		s.ask(false) // A peer may know who was replaced.
	case !unnamed:
		n.asks = 0
	case n.asks >= vainAsks && s.nameFromContacts(r):
	case s.closed >= n.asked+int64(n.asks*n.asks):
		s.ask(n.asks%2 == 1)
		n.asks++
	}
}

// nameFromContacts names the silent nodes that no account has, as after an upgrade from 78fb152, and reports whether it could.
// In a small region they are among the contacts that are not there. The others of those have gone, and take no place.
func (s *Sync) nameFromContacts(r *row) bool {
	a := r.absences
	if !a.firm || r.nodes > 2*member.Neighbours {
		return false
	}
	var keys []roll.Key
	for _, c := range s.contacts.Home() {
		keys = append(keys, roll.KeyOf(c.ID, true))
	}
	g := absence{among: roll.Of(keys...).Minus(a.counted).Minus(a.idle), silent: r.unexplained(a.epoch, a.row) - a.silent()}
	for _, known := range a.groups {
		g.among = g.among.Minus(known.among)
	}
	for _, e := range a.exits {
		g.among = g.among.Minus(e.away)
	}
	if g.isOver() || len(g.among) < g.silent {
		return false
	}
	r.absences.groups = slices.Concat([]absence{g}, a.groups)
	return true
}

// followAbroad goes on with the names of the regions in which a total counts no node, and drops old ones of the others.
func (s *Sync) followAbroad(t *total.Total, regions []total.Region) {
	lost := false
	for i := range s.rows {
		r := &s.rows[i]
		if r.id == s.link.Self().ID.Region || r.absences.names() == 0 || t.Epoch <= r.absences.epoch {
			continue
		}
		if m, away := s.musterOf(t, regions, r.name, nil); away {
			r.absences = s.follow(r, r.absences, m)
			lost = lost || r.absences.silent() > 0
		} else if t.Epoch > r.absences.epoch+heldEpochs {
			r.absences = absences{}
		}
	}
	s.naming.lost++
	if !lost {
		s.naming.lost = 0
	}
	if n := s.naming.lost; n >= lostEpochs && n < lostEpochs+pooledEpochs && s.mayPassNames() {
		if peer, ok := s.pick(n%2 == 0); ok {
			s.send(peer, s.message(note{names: s.namesFor(peer)}))
		}
	}
}

// deposit leaves the own region's names abroad, if it is this node's turn.
func (s *Sync) deposit(a absences, changed bool) {
	at, counted := slices.BinarySearch(a.counted, roll.KeyOf(s.link.Self().ID, true))
	senders := 0
	switch {
	case changed:
		senders = depositors
	case a.epoch%depositEpochs == 0:
		senders = 1
	}
	if !counted || (int64(at)+a.epoch)%int64(len(a.counted)) >= int64(senders) || a.names() > maxNames {
		return
	}
	for range senders {
		if peer, ok := s.contacts.PickFar(); ok {
			s.send(peer, s.message(note{names: []absences{a}}))
		}
	}
}

func (s *Sync) ask(abroad bool) {
	s.naming.asked = s.closed
	peer, ok := s.pick(abroad)
	if r := s.home(); r != nil && r.nodes > largeRegion {
		if top := s.nearTop(s.closed); len(top) > 0 {
			peer, ok = top[s.naming.asks%len(top)].Peer, true
		}
	}
	if ok {
		s.send(peer, s.message(note{reply: true, asks: true}))
	}
}

// namesFor returns the absences that a peer may need, as far as they fit: those of its region, of this node's, and of any that has silent nodes.
func (s *Sync) namesFor(peer link.Peer) (list []absences) {
	if r := s.home(); r != nil && r.id == peer.ID.Region && r.absences.names() > maxNames {
		a := r.absences
		if a.silent() == 0 || a.epoch < s.closed-1 || a.names() > maxTopNames || !s.mayPassNames() {
			return nil
		}
		return []absences{a}
	}
	room := maxNames
	for _, near := range []bool{true, false} {
		for i := range s.rows {
			r := &s.rows[i]
			isNear := r.id == peer.ID.Region || r.id == s.link.Self().ID.Region
			if names := r.absences.names(); isNear == near && (near || r.absences.silent() > 0) && names > 0 && names <= room {
				list, room = append(list, r.absences), room-names
			}
		}
	}
	return list
}

func (s *Sync) namesAbroad() (names int) {
	for i := range s.rows {
		if r := &s.rows[i]; r.id != s.link.Self().ID.Region {
			names += r.absences.names()
		}
	}
	return names
}

func appendNames(b []byte, list []absences) []byte {
	b = wire.AppendInt(b, len(list))
	for _, a := range list {
		b = a.append(b)
	}
	for _, a := range list {
		b = a.exits.append(wire.AppendInt(wire.AppendInt(b, int(a.date)), int(a.epoch-a.from)), a.epoch)
	}
	return b
}

// readNames reads what appendNames wrote, but for any that are too long, or from after an epoch.
func readNames(r *wire.Reader, last int64) (list []absences) {
	for range r.Int(min(ident.MaxRegions, r.Len())) {
		list = append(list, readAbsences(r))
	}
	for i := 0; i < len(list) && r.Len() > 0; i++ {
		list[i].date = int64(r.Int(math.MaxInt))
		list[i].from = list[i].epoch - int64(r.Int(int(list[i].epoch)))
		list[i].exits = readExits(r, list[i].epoch)
	}
	return slices.DeleteFunc(list, func(a absences) bool { return r.Err() != nil || a.epoch > last || a.names() > maxTopNames })
}

// takeNames joins a peer's absences to the node's own. It reports whether a count rose.
func (s *Sync) takeNames(list []absences) (rose bool) {
	for _, other := range list {
		at, found := s.find(other.row.Name)
		if !found {
			continue
		}
		r := &s.rows[at]
		if r != s.home() && s.namesAbroad()-r.absences.names()+other.names() > maxNames {
			continue
		}
		s.join(r, other)
		rose = r == s.home() && s.keep(r, r.absences) || rose
	}
	// The peer's ledger may have leaves or falls that this one lacked.
	if r := s.home(); r != nil && r.absences.firm && r.absences.epoch >= s.closed-1 {
		rose = s.keep(r, s.standing(r, r.absences)) || rose
	}
	return rose
}
