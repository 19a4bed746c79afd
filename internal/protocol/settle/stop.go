package settle

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

// A stopping node probes firstWave contacts, and twice as many after each waveGap, until one has said that it stays. The last of the waves only waits.
const firstWave, waves, waveGap = 8, 5, 200 * time.Millisecond

// canvass is the search for nodes that stay. It begins when a keeper turns out to be stopping too, or gone. In a scale-in most are, and
// to try the nearest in turn would take seconds. Any node will do, since it passes on the rows that it is given.
type canvass struct {
	waves   int
	nextAt  time.Duration
	stayers []link.Peer
	// tookAt is when one last took a full request.
	tookAt time.Duration
}

// Stop has the node give up keeping. It sends nothing more until Pass.
func (s *Service) Stop() { s.stopping = true }

// isOnlyCopy reports whether a row may be on no other node that stays.
func (s *Service) isOnlyCopy(e *entry) bool {
	return !e.taken && e.Level == Process && (e.entrusted || s.isOwn(e))
}

// blindBytes is how much of a shelf a stopping node sends without asking whether the taker has it. A stop may leave no time to ask.
const blindBytes = 16 << 10

// Pass has a stopping node give each row that is not merely a cache to a node that stays, which will pass it on in turn.
// It reports whether that is done, or no such node is to be had. If the first call is hurried, only rows that may have no other copy go.
func (s *Service) Pass(hurried bool) bool {
	if !s.passing {
		s.stopping, s.passing, s.hurried, s.beatAt, s.sender.freeAt = true, true, hurried, s.Now.Mono, s.Now.Mono
		for _, sh := range s.shelves {
			for _, t := range sh.ties {
				t.checked = false // The keeper may have gone since.
			}
		}
	}
	return s.Passed()
}

// Passed is what Pass would report, if it has been called.
func (s *Service) Passed() bool {
	return s.passing && s.beatAt > s.Now.Mono && !s.canvassing() && !slices.ContainsFunc(s.shelves, func(sh *shelf) bool {
		if s.hurried {
			return len(sh.ties) > 0 && slices.ContainsFunc(sh.rows, func(e entry) bool { return s.isOnlyCopy(&e) })
		}
		return !s.inStep(sh, s.cutoff(sh.name))
	})
}

// RescuedAt returns when a peer last took many rows from a stopping node whose keepers are going too, or zero.
// Those may be the last copies, so the stop should go on while they flow.
func (s *Service) RescuedAt() time.Duration { return s.canvass.tookAt }

// Gone takes a peer's word that it exits.
func (s *Service) Gone(p link.Peer) {
	if slices.ContainsFunc(s.shelves, func(sh *shelf) bool { return slices.Contains(sh.known(), p) }) {
		s.passOver(p)
		s.noteStayer(p, false)
	}
}

func (s *Service) canvassing() bool {
	c := &s.canvass
	return c.waves > 0 && c.waves <= waves && len(c.stayers) == 0
}

// takers returns the peers to which a stopping node gives a shelf: one, or two if other keepers are going too. It stays with
// a tie until that fails, and once some have, it tries only nodes that have said that they stay. Keepers have most rows already.
func (s *Service) takers(sh *shelf, keepers []link.Peer, keeperWent bool) []link.Peer {
	var peers []link.Peer
	for _, t := range sh.ties {
		if s.passed[t.Peer] == nil {
			peers = append(peers, t.Peer)
		}
	}
	for _, p := range slices.Concat(keepers, s.canvass.stayers) {
		if !slices.Contains(peers, p) && (s.canvass.waves == 0 || slices.Contains(s.canvass.stayers, p)) {
			peers = append(peers, p)
		}
	}
	if !s.hurried && (s.canvass.waves > 0 || keeperWent) {
		return peers[:min(len(peers), 2)]
	}
	return peers[:min(len(peers), 1)]
}

// noteStayer records whether a peer has replied as one that stays.
func (s *Service) noteStayer(p link.Peer, stays bool) {
	c := &s.canvass
	at := slices.Index(c.stayers, p)
	switch {
	case !s.passing || stays == (at >= 0) && (stays || c.waves > 0):
		return
	case stays:
		c.stayers = append(c.stayers, p)
	case at >= 0:
		c.stayers = slices.Delete(c.stayers, at, at+1)
	}
	if !stays {
		c.waves = max(c.waves, 1)
	}
	if c.waves > 0 && len(c.stayers) <= 2 || !stays {
		s.beatAt = s.Now.Mono
	}
}

func (s *Service) stepCanvass() time.Duration {
	c := &s.canvass
	if !s.canvassing() {
		return clock.Never
	}
	if s.Now.Mono < c.nextAt {
		return c.nextAt
	}
	c.nextAt = s.Now.Mono + waveGap
	probed := 0
	for _, abroad := range []bool{false, true} {
		peers := slices.DeleteFunc(slices.Collect(s.Contacts(abroad)), func(p link.Peer) bool { return s.passed[p] != nil })
		s.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		for _, p := range peers[:min(len(peers), firstWave/2<<(c.waves-1))] {
			if c.waves < waves {
				s.Link.Send(p, link.KindRows, probe)
				probed++
			}
		}
	}
	if c.waves++; probed == 0 {
		c.waves = waves + 1
	}
	return c.nextAt
}
