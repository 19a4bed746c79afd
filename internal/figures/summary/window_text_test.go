package summary

import (
	"testing"
	"unsafe"
)

func TestAWindowKeepsEachLabelsTextOnce(t *testing.T) {
	kept, gone := pairOf("a", "kept"), pairOf("a", "gone")
	m := Metric{
		Series: []Series{{Labels: Labels{kept + pairOf("b", "x")}}},
		folds:  []fold{{label: "a", credits: []credit{{pair: gone}, {pair: kept}}}},
	}
	m.copyText()
	credits := m.folds[0].credits
	if credits[0].pair != gone || credits[1].pair != kept {
		t.Fatalf("the credits are %v", credits)
	}
	if unsafe.StringData(credits[0].pair) == unsafe.StringData(gone) {
		t.Error("a credit keeps its epoch's text alive")
	}
	if unsafe.StringData(credits[1].pair) != unsafe.StringData(m.Series[0].Labels.text) {
		t.Error("a credit has its own copy of a series' label")
	}
}
