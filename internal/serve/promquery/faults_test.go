package promquery_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

// feedSeriesShards writes too many series for a headline, of which a few are far busier than the rest.
// A write whose reply is lost may be in any epoch from its own on, until the node's pause has surely ended.
func feedSeriesShards(ctx context.Context, f *fleet.Fleet, node int, confirmed, unsure *ledger) {
	for rng := rand.New(rand.NewPCG(1, uint64(node))); ctx.Err() == nil; time.Sleep(epoch / 3) {
		writes, sum := make([]api.Readings, 600), uint64(0)
		for i := range writes {
			n := rng.Uint64N(10_000 / uint64(i+1))
			writes[i], sum = api.Readings{Labels: map[string]string{"tenant": fmt.Sprint(i)}, Counters: map[string]uint64{"hits": n}}, sum+n
		}
		address := f.URL(node)
		agent, err := client.New(client.Config{Address: address})
		if address == "" || err != nil { // The node is down.
			continue
		}
		sent := time.Now()
		receipt, err := agent.Offer(context.WithoutCancel(ctx), writes)
		if agent.Close(); err == nil {
			confirmed.add(receipt.Epoch, sum)
			continue
		}
		for at := sent; at.Before(time.Now().Add(2 * epoch)); at = at.Add(epoch) {
			unsure.add(at.UnixNano()/int64(epoch), sum)
		}
	}
}

// An increase is what an agent gave for some epochs.
type increase struct {
	query      string
	start, end time.Time
	Data       struct{ Result model.Vector }
	Warnings   []string
	Infos      []string
}

func askIncrease(address string, rng *rand.Rand) (got increase, answered bool) {
	got.end = time.Now().Truncate(epoch).Add(-time.Duration(3+rng.IntN(10)) * epoch)
	if rng.IntN(3) == 0 {
		got.end = got.end.Truncate(time.Minute)
	}
	got.start = got.end.Add(-[]time.Duration{epoch, 5 * epoch, time.Minute}[rng.IntN(3)])
	got.query = fmt.Sprintf(`sum(increase(peerstat_fleet_total{metric="hits", %s=~".+"}[%v])) or vector(0)`, []string{"tenant", "region"}[rng.IntN(2)], got.end.Sub(got.start))
	reply, err := http.PostForm(address+"/api/v1/query", url.Values{"query": {got.query}, "time": {fmt.Sprint(got.end.Unix())}})
	if err != nil {
		return got, false
	}
	defer reply.Body.Close()
	err = json.NewDecoder(reply.Body).Decode(&got)
	return got, err == nil && len(got.Data.Result) == 1
}

func TestThroughFaultsAnIncreaseIsNeverTooHighAndIsShortOnlyIfItWarns(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 3, Nodes: nodes, Epochs: 500, Loss: new(0.05)}))
	confirmed, unsure := newLedger(), newLedger()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var clients sync.WaitGroup
	var record [nodes][]increase
	for node := range nodes {
		clients.Go(func() { feedSeriesShards(ctx, f, node, confirmed, unsure) })
		clients.Go(func() {
			for rng := rand.New(rand.NewPCG(2, uint64(node))); ctx.Err() == nil; time.Sleep(epoch / 2) {
				if got, answered := askIncrease(f.URL(node), rng); answered {
					record[node] = append(record[node], got)
				}
			}
		})
	}
	for _, fault := range []func(){
		func() {},
		func() { f.Kill(1) },
		func() { testtool.Must(t, f.Revive(1, scenario.SameDisk)) },
		func() { f.Cut(scenario.Nodes(nodes-2, nodes-1)) },
		f.Heal,
		func() { f.Pause(2); time.Sleep(2 * epoch); f.Resume(2) },
	} {
		fault()
		time.Sleep(25 * time.Second)
	}
	stop()
	clients.Wait()

	var exact, warned int
	for node, all := range record {
		for _, got := range all {
			if got.Infos != nil { // A minute was spread over its epochs.
				continue
			}
			const extrapolation = 1e-3
			v, least := float64(got.Data.Result[0].Value), confirmed.between(got.start, got.end)
			most := least + unsure.between(got.start, got.end)
			if got.Warnings != nil {
				warned, least = warned+1, 0
			} else {
				exact++
			}
			if v < least*(1-extrapolation) || v > most*(1+extrapolation) {
				t.Errorf("node %d gave %v for %s at %v, want %v to %v: %q", node, v, got.query, got.end, least, most, got.Warnings)
			}
		}
	}
	if t.Logf("%d results had no warning, and %d had", exact, warned); exact == 0 || warned == 0 {
		t.Error("there should be some of each")
	}
}
