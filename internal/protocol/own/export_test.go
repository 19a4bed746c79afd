package own

// Endings returns how many processes the book sorts through whenever it is asked whether writes must wait.
func (b *Book) Endings() int { return len(b.check.endings) }
