package otlp

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/host/budget"
	"peerstat/internal/testtool"
)

// postUnder posts JSON with a context, and delivers the reply's status.
func (r *rig) postUnder(ctx context.Context, coding string, body []byte) <-chan int {
	status := make(chan int, 1)
	go func() {
		request, reply := httptest.NewRequestWithContext(ctx, http.MethodPost, Path, bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", string(jsonFormat))
		request.Header.Set("Content-Encoding", coding)
		r.ServeHTTP(reply, request)
		status <- reply.Code
	}()
	return status
}

func oneDelta(instance string) []byte {
	return []byte(request(instance, metric("n", "sum", 1, point(0, 8, `"asInt": 1`))))
}

func padded(body []byte) []byte { return append(body, bytes.Repeat([]byte(" "), 1<<20)...) }

func TestABacklogHoldsUpNeitherACloseNorAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.turn <- struct{}{} // A request is being decoded.
		var replies []<-chan int
		for i := range 300 {
			replies = append(replies, r.postUnder(t.Context(), "", oneDelta(fmt.Sprint(i))))
		}
		synctest.Wait()
		began := time.Now()
		r.tick()
		r.stop()
		for _, reply := range replies {
			if status := <-reply; status != http.StatusServiceUnavailable {
				t.Fatalf("a request got %d", status)
			}
		}
		if got := r.end(); got != "" || time.Since(began) > 0 {
			t.Errorf("recorded %q after %v", got, time.Since(began))
		}
	})
}

func TestLargeBodiesWaitForTheSharedBudgetAndSmallOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := newRig(), budget.New(1<<20).Over(t.Context())
		other := budget.For(ctx, budget.Writing)
		if err := other.Grow(ctx, 1<<20); err != nil {
			t.Fatal(err)
		}
		statuses := func(instance string) []int {
			return []int{
				<-r.postUnder(ctx, "", oneDelta(instance+"small")),
				<-r.postUnder(ctx, "", padded(oneDelta(instance+"large"))),
				<-r.postUnder(ctx, "gzip", zip(padded(oneDelta(instance+"zipped")))),
				<-r.postUnder(ctx, "gzip", append(zip(padded(oneDelta(instance+"in two members"))), zip([]byte(" "))...)),
			}
		}
		if got := statuses("a"); !slices.Equal(got, []int{200, 503, 503, 503}) {
			t.Errorf("with the budget in use the replies are %v", got)
		}
		other.Release()
		if got := statuses("b"); !slices.Equal(got, []int{200, 200, 200, 200}) {
			t.Errorf("with the budget free the replies are %v", got)
		}
		if got := r.close(); got != "counter n=5" {
			t.Errorf("recorded %q", got)
		}
	})
}

func TestEmptyPointsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	text := request("a", metric("x", "exponentialHistogram", 1, slices.Repeat([]string{"{}"}, 300_000)...))
	if size, err := jsonFormat.decodedSize([]byte(text)); err == nil {
		t.Errorf("they pass for %d bytes", size)
	}
}

// This work is done under the mutex, where a close or a stop waits for it.
func TestNoWorkGrowsWithTheSquareOfItsInput(t *testing.T) {
	const n, limit = 20_000, 10 * time.Second
	long := strings.Repeat("x", 6<<20)
	numbered := func(start, at int) (points []string) {
		for i := range n {
			points = append(points, point(start, at, fmt.Sprintf(`"asInt": 1, "attributes": [{"key": "k", "value": {"intValue": %d}}]`, at*n+i)))
		}
		return points
	}
	var resources []string
	for _, p := range numbered(1, 9) {
		resources = append(resources, strings.TrimSuffix(strings.TrimPrefix(request("a", metric("n", "sum", 2, p)), `{"resourceMetrics": [`), "]}"))
	}
	known := request("a", metric("n", "sum", 2, numbered(1, 8)...))
	for name, requests := range map[string][]string{
		"a long name":             {strings.Replace(known, `"n"`, `"`+long+`"`, 1)},
		"a long unit":             {strings.Replace(known, `"n"`, `"n", "unit": "`+long+`"`, 1)},
		"a resource that repeats": {known, `{"resourceMetrics": [` + strings.Join(resources[:n/2], ",") + "]}"},
	} {
		r, began := newRig(), processTime(t)
		for _, text := range requests {
			if reply := r.post(jsonFormat, "", []byte(text)); reply.Code != http.StatusOK {
				t.Errorf("%s: the reply is %d %.200s", name, reply.Code, reply.Body)
			}
		}
		if took := processTime(t) - began; took > limit {
			t.Errorf("%s took %v", name, took)
		}
	}
	senders, began := map[uint64]*sender{}, processTime(t)
	for id := range uint64(80_000) {
		senders[id] = &sender{service: "job", feeding: true, until: 1, interval: 1}
	}
	passOn(senders, time.Hour)
	if took := processTime(t) - began; took > limit {
		t.Errorf("finding silent senders' successors took %v", took)
	}
}

// processTime is the CPU time used so far, which a busy host does not stretch.
func processTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	testtool.Must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}
