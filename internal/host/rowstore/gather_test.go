package rowstore

import (
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/protocol/settle"
)

func TestRowsThatCanWaitShareTheSyncOfOneThatCannot(t *testing.T) {
	answer := settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.Answer}, Period: settle.Period{Span: settle.Epoch, Start: 60}}, Weight: 1, Body: []byte{1}}
	for name, c := range map[string]struct {
		next       *settle.Row
		savedAfter time.Duration
	}{
		"alone":              {nil, gatherFor},
		"before its like":    {new(rowOf(2, 1, 1, 10)), gatherFor},
		"before an answer":   {&answer, time.Second + writeAfter},
		"before a large row": {new(rowOf(2, 1, 1, gatherBytes)), time.Second + writeAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := open(t, t.TempDir())
			row := rowOf(1, 1, 1, 10)
			s.Put(row)
			if time.Sleep(time.Second); c.next != nil {
				s.Put(*c.next)
			}
			time.Sleep(c.savedAfter - time.Second - 1)
			synctest.Wait()
			early := s.Saved(row.Key)
			time.Sleep(time.Nanosecond)
			if synctest.Wait(); early || !s.Saved(row.Key) || c.next != nil && !s.Saved(c.next.Key) {
				t.Errorf("%s, a row is not saved after just %v (sooner: %t)", name, c.savedAfter, early)
			}
		})
	}
}
