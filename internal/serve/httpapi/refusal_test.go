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
		if b, _ := refusal([]byte(body)); b.LostAny != lost {
			t.Errorf("%s gives %+v", body, b)
		}
	}
}

func TestARefusedBodysDateIsFoundBehindItsFault(t *testing.T) {
	b, at := refusal([]byte(`[{"counters":{"orders":-1}},{"at":"1970-01-02T00:00:00Z","counters":{"n":1}}]`))
	if at.Hours() != 24 || len(b.Refused) != 2 || b.LostAny {
		t.Errorf("got %+v at %v", b, at)
	}
}
