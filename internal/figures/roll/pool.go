package roll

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
	var places []int
	rest := p.keys
	for _, k := range keys {
		rest = rest.from(k)
		at := len(p.keys) - len(rest)
		if len(rest) == 0 || rest[0] != k || p.taken[at] {
			return false
		}
		places = append(places, at)
	}
	for _, at := range places {
		p.taken[at] = true
	}
	p.left -= len(keys)
	return true
}

// Left returns the keys that have not been taken.
func (p *Pool) Left() (left Roll) {
	if p.left == len(p.keys) {
		return p.keys
	}
	for at, k := range p.keys {
		if !p.taken[at] {
			left = append(left, k)
		}
	}
	return left
}
