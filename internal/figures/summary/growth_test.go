package summary_test

import (
	"bytes"
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
)

// These are one node's summary with one counter, as a later release might write it.
const (
	epochAndNode = "c0bbc9ab01 412d2cd74cd1cf89aa79002271"
	fingerprint  = "2e9e62a69509cc41"
	oneCounter   = "01 01 0163 07"
)

func TestWhatALaterReleaseAddsIsPassedOver(t *testing.T) {
	for name, c := range map[string]struct{ later, known string }{
		"two counts": {
			epochAndNode + "8080808003 05 ff01" + fingerprint + oneCounter,
			epochAndNode + "00" + fingerprint + oneCounter,
		},
		"a ninth kind's cut": {
			epochAndNode + "08" + fingerprint + oneCounter + "06 00 0201020304 00 00 00 00 00 00 0205060708 00 00",
			epochAndNode + "08" + fingerprint + oneCounter + "01 00 0201020304 00 00 00 00",
		},
	} {
		if got := decode(t, unhex(t, c.later)).Append(nil); !bytes.Equal(got, unhex(t, c.known)) {
			t.Errorf("%s: it is written again as %x", name, got)
		}
	}
}

func TestAMetricOfALaterKindIsNeverTakenForAnother(t *testing.T) {
	for _, kind := range []string{"80", "81", "c1"} {
		_, err := summary.Decode(unhex(t, epochAndNode+"00"+fingerprint+"01"+kind+"0163 07"))
		if err == nil || !strings.Contains(err.Error(), "unknown kind") {
			t.Errorf("with the first byte %s: %v", kind, err)
		}
	}
}
