package recorder

import (
	"cmp"
	"sync"
	"time"
)

// complaints passes on at most one error a minute, and keeps the first.
type complaints struct {
	to func(error)

	mu       sync.Mutex
	earliest error
	told     time.Time
}

func (c *complaints) report(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.earliest = cmp.Or(c.earliest, err); time.Since(c.told) >= time.Minute {
		c.told = time.Now()
		c.to(err)
	}
}

func (c *complaints) first() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.earliest
}
