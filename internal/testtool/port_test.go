package testtool

import "testing"

func TestAnotherProcessIsNotGivenALastingAddressThatIsUnused(t *testing.T) {
	first := LastingAddress(t)
	portsUsed.Store(0) // as in a process that has drawn the same start
	if LastingAddress(t) == first {
		t.Errorf("%s is given twice", first)
	}
}
