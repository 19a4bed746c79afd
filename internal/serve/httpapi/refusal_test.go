package httpapi

import "testing"

func TestABodyThatBreaksOffBeforeItsMetricsIsALoss(t *testing.T) {
	for body, lost := range map[string]bool{
		"{\"labels\":{\"q\":\"caf\xe9\"},\"gauges\":{\"depth\":1}}": true,
		`{"labels":{"q":"C:\data"},"gauges":{"depth":1}}`:           true,
		`{"labels":{"q":"a"b"},"gauges":{"depth":1}}`:               true,
		`{"counter":{"n":900}}`:                                     true,
		`{gauges:{depth:1}}`:                                        true,
		`{"counters":{"requests":-1}}`:                              false,
		"":                                                          false,
	} {
		if b := refusal([]byte(body)); b.LostAny != lost {
			t.Errorf("%s gives %+v", body, b)
		}
	}
}
