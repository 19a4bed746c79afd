package main

import (
	"strings"
	"testing"
)

// A Kubernetes node's name may have 253 characters.
func TestTheLongestNamesAreCountedAndOutlastAStop(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	name, region := strings.Repeat("n", 253), strings.Repeat("r", 253)
	long := n.add("--name", name, "--region", region)
	fed := n.settle().feed()
	n.check(fed)
	if _, text := n.nodes[0].do("GET", "/v1/answer?by=region&wait=5s", ""); !strings.Contains(text, region) {
		t.Errorf("the breakdown is %s", text)
	}
	long.stop()
	eventually(t, "the node is named as missing", func() bool {
		_, text := n.nodes[0].do("GET", "/v1/missing", "")
		return strings.Contains(text, name)
	})
}
