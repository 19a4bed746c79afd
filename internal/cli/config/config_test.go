package config

import (
	"reflect"
	"strings"
	"testing"

	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/testtool"
)

func TestNothingInAFileIsPassedOver(t *testing.T) {
	const metric = "follow:\n- path: /log\n  metrics:\n  - distribution: ms\n    "
	for text, want := range map[string]string{
		metric + "scale:":                             "line 5: scale: the value is missing",
		metric + "field:":                             "line 5: field: the value is missing",
		metric + "unit: ~":                            "line 5: unit: the value is missing",
		metric + "label: {site: }":                    "line 5: site: the value is missing",
		metric + "label-field:":                       "line 5: label-field: want",
		metric + "scale: much":                        `line 5: scale: "much" is not valid`,
		metric + "<<: {scale: }":                      "line 5: scale: the value is missing",
		metric + "distribution: s":                    "already defined",
		"label: &a {<<: *a}":                          "contains itself",
		"region: fra\n---\n# nothing\n---\nepoch: 1s": "line 4: a second document",
		"region: fra\n---\n---\na: b: c":              "line 4",
	} {
		if _, err := Read(testtool.File(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestQuotesAndMergesMeanTheSameUnderEveryKey(t *testing.T) {
	f, err := Read(testtool.File(t, `
follow:
- path: /log
  label: &shared {site: shop, version: old}
  metrics: [{<<: [{field: 010}, {field: 2, scale: "1000"}], distribution: ms}]
label: {<<: *shared, version: canary}
`))
	testtool.Must(t, err)
	want := []logfeed.Metric{{Distribution: "ms", Field: "010", Scale: new(1000.0)}}
	if !reflect.DeepEqual(f.Follow[0].Metrics, want) {
		t.Errorf("the metrics are %+v", f.Follow[0].Metrics)
	}
	var labels []string
	for _, pair := range entries(f.settings[0].value) {
		labels = append(labels, pair.name+"="+pair.value.Value)
	}
	if strings.Join(labels, " ") != "version=canary site=shop" {
		t.Errorf("the agent's labels are %q", labels)
	}
}
