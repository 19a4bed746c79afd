package cli

import (
	"slices"
	"testing"

	"peerstat/api"
)

func TestAWaitIsShownWithTheCommandsThatEndIt(t *testing.T) {
	names, commands := describeWait([]api.Awaited{{Name: "-a", Region: "fra"}, {Name: "it's", Region: "fra"}, {Region: "new york"}, {Name: "b", Region: "sin"}})
	if want := []string{"-a (fra)", "it's (fra)", "all of new york", "b (sin)"}; !slices.Equal(names, want) {
		t.Errorf("the names are %q", names)
	}
	want := []string{`peerstat forget --region fra -- -a 'it'\''s'`, "peerstat forget --region 'new york'", "peerstat forget --region sin b"}
	if !slices.Equal(commands, want) {
		t.Errorf("the commands are %q", commands)
	}
}
