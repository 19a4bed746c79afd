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
	for want, window := range map[float64]*api.Window{
		10:  nil,
		290: {Epochs: 30, MissingEpochs: 1},
		180: {Epochs: 30, MissingEpochs: 24, FilledEpochs: 12},
		300: {Epochs: 30, MissingEpochs: 30, FilledEpochs: 12},
	} {
		if got := (api.Answer{EpochSeconds: 10, Window: window}).Seconds(); got != want {
			t.Errorf("%+v is over %v s, want %v", window, got, want)
		}
	}
}
