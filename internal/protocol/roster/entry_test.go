package roster

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"peerstat/internal/base/wire"
)

func TestASilentNodesEntryHasOnlyGrownSincee10c37fd(t *testing.T) {
	released, _ := hex.DecodeString("011e00000000000000020080bab7030cbf90b00300016103312e30bf90b00300")
	want := []entry{{key: 2, stamp: time.Hour, missed: 3, since: time.Minute, counted: time.Hour, label: &Label{"a", "1.0", time.Minute, time.Minute, false, 0}}}
	if got := readEntries(wire.NewReader(released)); !reflect.DeepEqual(got, want) {
		t.Errorf("it is read as %+v", got)
	}
	want[0].missedFrom, want[0].rest = time.Hour, rest{from: time.Second, to: time.Minute}
	encoded := appendEntries(nil, want, true)
	if got := readEntries(wire.NewReader(encoded)); !reflect.DeepEqual(got, want) || !bytes.HasPrefix(encoded[2:], released[2:]) {
		t.Errorf("it is written as %x, which is read as %+v", encoded, got)
	}
}
