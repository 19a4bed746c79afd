package limits

import (
	"testing"
	"time"

	"peerstat/internal/protocol/limit"
)

func TestAChargeIsThatOfTheOldestQuestion(t *testing.T) {
	var u unpaid
	q := limit.Question{Limit: "api", Key: "acme", Cost: 7}
	u.add(0, q, 0)
	u.add(10*time.Second, q, 0.25)
	u.add(11*time.Second, q, 0.25)
	for i, want := range []limit.Question{
		{IsServed: true, Waited: 30 * time.Second},
		{IsServed: true, Pass: 0.25, Waited: 20 * time.Second},
		{IsServed: true, Pass: 0.25, Waited: 20 * time.Second},
		{},
	} {
		want.Limit, want.Key, want.Cost = q.Limit, q.Key, q.Cost
		if got := u.take(30*time.Second, q); got != want {
			t.Errorf("charge %d is %+v, want %+v", i, got, want)
		}
	}
}
