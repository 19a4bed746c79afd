package scenario

import "time"

const (
	// longestJob is the most that a job beside a node takes in a 10 s epoch.
	longestJob = 80 * time.Millisecond
	// reviewers is how many machines look back after each epoch.
	reviewers = 2
	// ebbSeries is how many series are written in an ebb. They fit the headline.
	ebbSeries = 40
)

// JobTime returns how long one of the jobs takes that a machine runs beside its node. Most are quick.
func (s *Scenario) JobTime(node int, serial uint64) time.Duration {
	d := s.roll(forJob, uint64(node), serial)
	return time.Microsecond + time.Duration(d.unit()*float64(d.upTo(longestJob))*s.Epoch.Seconds()/10)
}

// ebbs reports whether only a few series are written in the epoch, so that the fleet moves
// them between series shards and the headline. In half of the thorough scenarios, spells of three epochs may.
func (s *Scenario) ebbs(epoch int64) bool {
	const spell = 3
	d := s.roll(forEbb, 0, 0)
	return s.Thorough && d.chance(0.5) && s.roll(forEbb, 1, (uint64(epoch)+d.Uint64()%spell)/spell).chance(0.5)
}

// Review is one machine's look back at the epochs from First to Last, which are all final.
// It reads each by itself and all as a window, for the fleet and by region.
type Review struct {
	At          time.Duration
	Node        int
	First, Last int64
}

// Reviews returns those that end with an epoch. Only a thorough scenario has any.
func (s *Scenario) Reviews(epoch int64) (reviews []Review) {
	if !s.Thorough || !s.Measured(epoch) || s.Settlement != nil {
		return nil
	}
	for i := range uint64(reviewers) {
		d := s.roll(forReview, uint64(epoch), i)
		reviews = append(reviews, Review{
			At: s.Calendar().Deadline(epoch) + s.Epoch/20 + d.upTo(s.Epoch), Node: int(d.Uint64() % uint64(len(s.Nodes))),
			First: epoch - int64(d.Uint64()%uint64(epoch)), Last: epoch,
		})
	}
	return reviews
}
