package examples_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"go.yaml.in/yaml/v3"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

// startGuarded starts agents that demand tokens, all on the canary's version, and returns their addresses.
func startGuarded(t *testing.T, nodes int) (addresses []string) {
	t.Helper()
	env := []string{
		"PEERSTAT_KEY_FILE=" + testtool.File(t, seal.NewKey()),
		"PEERSTAT_READ_TOKEN_FILE=" + testtool.File(t, readToken), "PEERSTAT_WRITE_TOKEN_FILE=" + testtool.File(t, writeToken),
	}
	for i := range nodes {
		command := fmt.Sprintf("peerstat agent --epoch 1s --bind 127.0.0.1:0 --label version=canary --name node-%d", i)
		listening := testtool.Start(t, shell(t, "127.0.0.1:0", command, env...)).Listening(t)
		if addresses = append(addresses, listening.HTTP); i == 0 {
			env = append(env, "PEERSTAT_JOIN="+listening.Advertise)
		}
	}
	return addresses
}

func TestScriptsFailUnlessTheyAreGivenFigures(t *testing.T) {
	t.Parallel()
	testtool.Need(t, "jq")
	address, token := startGuarded(t, 1)[0], "export PEERSTAT_TOKEN_FILE="+testtool.File(t, readToken)+"\n"
	var ms atomic.Int64
	ms.Store(40)
	serve(t, address, &ms)
	for heading, result := range map[string]string{"A canary gate": "true", "An error ratio": `0\.02`} {
		recipe := blocks(t, heading, 1)[0]
		recent := edit(t, recipe, "5m", "5s")
		prints(t, address, token+recent+"echo $?", `\A`+result+`\n0\n`)
		for fault, c := range map[string]struct{ address, code string }{
			"no token":         {address, recent},
			"no agent":         {"127.0.0.1:1", token + recent},
			"a partial window": {address, token + recipe},
		} {
			if out, err := shell(t, c.address, c.code).CombinedOutput(); err == nil {
				t.Errorf("%q succeeds with %s, and prints %s", heading, fault, out)
			}
		}
	}
}

// askAsKEDA makes the request that KEDA's Prometheus scaler makes of the recipe's trigger, and returns the values or the refusal.
func askAsKEDA(t *testing.T, address string) string {
	t.Helper()
	var recipe struct {
		Triggers []struct{ Metadata map[string]string }
	}
	testtool.Must(t, yaml.Unmarshal([]byte(edit(t, blocks(t, "An autoscaler", 1)[0], "peerstat:7480", address, "[1m]", "[4s]")), &recipe))
	settings := recipe.Triggers[0].Metadata
	values, err := url.ParseQuery(strings.ReplaceAll(settings["queryParameters"], ",", "&"))
	testtool.Must(t, err)
	values.Set("query", settings["query"])
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, settings["serverAddress"]+"/api/v1/query?"+values.Encode(), nil)
	testtool.Must(t, err)
	if settings["authModes"] == "bearer" {
		request.Header.Set("Authorization", "Bearer "+readToken)
	}
	response, err := http.DefaultClient.Do(request)
	testtool.Must(t, err)
	defer func() { _ = response.Body.Close() }()
	var reply struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	testtool.Must(t, json.NewDecoder(response.Body).Decode(&reply))
	for _, series := range reply.Data.Result {
		reply.Error += fmt.Sprint(series.Value[1])
	}
	return reply.Error
}

func TestAServiceOnOneNodeOfThreeIsScaledAndReadSafely(t *testing.T) {
	t.Parallel()
	agents := startGuarded(t, 3)
	scalesBy := func(least, most float64) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			got, rate := askAsKEDA(t, agents[0]), 0.0
			_, err := fmt.Sscan(got, &rate)
			return err == nil && least <= rate && rate <= most, "the autoscaler is given " + got
		})
	}
	read := "PEERSTAT_TOKEN_FILE=" + testtool.File(t, readToken) + " peerstat answer --safe"
	prints(t, agents[0], read+" --min-coverage 0", `converged: 3 of 3`)
	scalesBy(0, 0)
	var ms atomic.Int64
	ms.Store(40)
	serve(t, agents[2], &ms)
	scalesBy(100, 600)
	prints(t, agents[0], read+" requests --min-coverage 0; echo $?", `^requests +1 node`, `^0$`)
	prints(t, agents[0], read+" requests; echo $?", `whole from 1 of 3`, `^4$`)
}
