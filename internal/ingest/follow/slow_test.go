package follow

import (
	"testing"
	"time"

	"peerstat/internal/testtool/known"
)

// Apache dates a line by its request's start, and its standard formats have no duration.
func TestApachesSlowRequestsAreNoSignOfABuffer(t *testing.T) {
	known.Bug(t, "Two slow requests can flag a quiet log of Apache's", "dated well before", func(t *testing.T) {
		const line = `192.0.2.1 - - [05/Jan/2027:10:00:02 +0000] "GET /slow HTTP/1.1" 200 9` + "\n"
		w := writer{heard: time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)}
		ended := w.heard.Add(9 * time.Second)
		w.holds(2*int64(len(line)), []byte(line+line), ended)
		if sign := w.holds(0, nil, ended.Add(time.Minute)); sign != "" {
			t.Errorf("a minute later the log is flagged: %s", sign)
		}
	})
}
