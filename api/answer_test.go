package api_test

import (
	"encoding/json"
	"strings"
	"testing"

	"peerstat/api"
)

func TestOnlyAnAnswerWithFiguresSaysThatItCountsNoNode(t *testing.T) {
	for _, a := range []api.Answer{{Status: api.NotConverged}, {Status: api.Partial, Expected: 1, Feeding: new(0), Window: &api.Window{Epochs: 6}}} {
		if text, err := json.Marshal(a); err != nil || strings.Contains(string(text), `"counted":0,"expected":1`) != (a.Status == api.Partial) {
			t.Errorf("%s (%v)", text, err)
		}
	}
}
