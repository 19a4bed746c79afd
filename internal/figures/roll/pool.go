package roll

import "slices"

// Pool hands out each key of a roll once. To take some costs by their number, however long the roll is.
type Pool struct {
	keys  Roll
	taken []bool
	left  int
}

// Pool returns a pool of the roll's keys.
func (r Roll) Pool() *Pool { return &Pool{r, make([]bool, len(r)), len(r)} }

// Take takes some keys if all of them are left, and reports whether they were.
func (p *Pool) Take(keys Roll) bool {
	if len(keys) > p.left {
		return false
	}
	for rest := keys; len(rest) > 0; {
		from := p.keys.from(rest[0])
		at, length := len(p.keys)-len(from), lockstep(from, rest)
		if length == 0 || slices.Contains(p.taken[at:at+length], true) {
			return false
		}
		rest = rest[length:]
	}
	for at, length := range p.keys.shared(keys) {
		for i := range length {
			p.taken[at+i] = true
		}
	}
	p.left -= len(keys)
	return true
}

// Left returns the keys that have not been taken.
func (p *Pool) Left() (left Roll) {
	switch p.left {
	case len(p.keys):
		return p.keys
	case 0:
		return nil
	}
	left = make(Roll, 0, p.left)
	for at, k := range p.keys {
		if !p.taken[at] {
			left = append(left, k)
		}
	}
	return left
}
