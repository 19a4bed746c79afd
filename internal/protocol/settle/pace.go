package settle

import "time"

const (
	// Rows leave at sendRate bytes a second. On a strained node the rate runs from yieldRate to strainedRate: it is
	// rateGrowth times as high for each epoch in a row whose live answer has been timely, and falls back with one that is not.
	sendRate, strainedRate, yieldRate, rateGrowth = 1 << 20, 256 << 10, 2 << 10, 8
	// A live answer is timely if it comes within timelyWithin of its close. Epochs under 10 s have as much less to spare, but always three tenths.
	timelyWithin = 6500 * time.Millisecond
	// Most overloads pass within pauseFor, and sooner if settlement adds nothing to them.
	pauseFor = 30 * time.Second
)

// pace says how much a strained node can spare. Strain alone does not show that: a busy host's timers are late for good,
// and a replica that sent less than it is given would never catch up. So it goes by whether the live answers suffer.
type pace struct {
	// rate was earned by the timely answers up to epoch.
	rate  int
	epoch int64
	// The answers from steadyFrom to steadyTo were all timely.
	steadyFrom, steadyTo int64
}

// Answered tells of a live answer that counts about all the nodes of the one before. A minority's may be a shard of
// a fleet that is collapsing, so those earn nothing until they have been timely for pauseFor.
func (s *Service) Answered(epoch int64, majority bool) {
	p := &s.pace
	if epoch == p.epoch || s.isLateFor(epoch) {
		return
	}
	if epoch != p.steadyTo && epoch != p.steadyTo+1 {
		p.steadyFrom = epoch
	}
	if p.steadyTo = epoch; !majority && s.Epochs.Close(epoch)-s.Epochs.Close(p.steadyFrom) < pauseFor {
		return
	}
	was := s.earnedRate()
	p.rate, p.epoch = min(was*rateGrowth, strainedRate), epoch
	if rest := s.sender.freeAt - s.Now.Mono; rest > 0 {
		s.sender.freeAt = s.Now.Mono + rest*time.Duration(was)/time.Duration(s.pace.rate)
	}
}

func (s *Service) isLateFor(epoch int64) bool {
	spare := max(timelyWithin+s.Epochs.Length-10*time.Second, s.Epochs.Length*3/10)
	return s.Now.Wall > s.Epochs.Close(epoch)+min(spare, timelyWithin)
}

func (s *Service) earnedRate() int {
	if s.isLateFor(s.pace.epoch + 1) {
		return yieldRate
	}
	return max(s.pace.rate, yieldRate)
}

// rate returns the bytes a second at which rows may leave.
func (s *Service) rate() int {
	// A second late timer, which shows strain, may come a second after a stall.
	if s.Link.Strained() || s.Link.StalledAfter(s.Now.Mono-time.Second) {
		return s.earnedRate()
	}
	return sendRate
}

// AnswersWait reports whether old answers are to move only for a reader. Every node has its own copy, so they can wait for strain to pass.
func (s *Service) AnswersWait() bool { return s.rate() < sendRate && !s.stopping }

// yields reports whether the node is strained and its live answers are late. It then does as little as it can.
func (s *Service) yields() bool { return s.rate() == yieldRate }

// pausedUntil returns until when a node that has begun to yield sends no rows at all.
func (s *Service) pausedUntil() time.Duration {
	if s.stopping || !s.yields() {
		return 0
	}
	return s.Now.MonoAt(s.Epochs.Close(s.pace.epoch+1) + pauseFor)
}
