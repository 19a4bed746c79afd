package udp

import (
	"net/netip"
	"testing"
	"testing/fstest"
)

func TestAMachineIsKnownByTheCardsThatHaveADevice(t *testing.T) {
	of := func(bound, card string, others ...string) uint32 {
		cards := fstest.MapFS{}
		if card != "" {
			cards["eth0/device"], cards["eth0/address"] = &fstest.MapFile{}, &fstest.MapFile{Data: []byte(card)}
		}
		for _, other := range others {
			cards[other+"/address"] = &fstest.MapFile{Data: []byte(other)}
		}
		return machine(cards, netip.MustParseAddrPort(bound))
	}
	first := of("0.0.0.0:1", "a")
	if first == 0 || first != of("0.0.0.0:1", "a", "veth1") || of("0.0.0.0:1", "", "eth0") != 0 {
		t.Error("a container's card counts, or a real one does not")
	}
	if first == of("0.0.0.0:1", "b") || first == of("0.0.0.0:2", "a") {
		t.Error("a clone, or another agent of the machine, passes for the same")
	}
}
