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

func TestARateIsOverTheTimeThatTheFiguresSpeakFor(t *testing.T) {
	for want, c := range map[float64]struct {
		window *api.Window
		filled int
	}{
		10:  {nil, 0},
		290: {&api.Window{Epochs: 30, MissingEpochs: 1}, 0},
		180: {&api.Window{Epochs: 30, MissingEpochs: 24}, 12},
		300: {&api.Window{Epochs: 30, MissingEpochs: 30}, 12},
	} {
		if got := (api.Answer{EpochSeconds: 10, Window: c.window}).Seconds(c.filled); got != want {
			t.Errorf("%+v is over %v s, want %v", c.window, got, want)
		}
	}
}
