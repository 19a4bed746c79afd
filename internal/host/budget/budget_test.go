package budget

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// grow reports whether a claim gets more bytes within a second.
func grow(t *testing.T, c *Claim, bytes int) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := c.Grow(ctx, bytes)
	if err != nil && !errors.Is(err, ErrBusy) {
		t.Errorf("the error is %v", err)
	}
	return err == nil
}

func TestWhoGetsMemory(t *testing.T) {
	type work struct {
		purpose Purpose
		bytes   int
	}
	for name, c := range map[string]struct {
		first, second work
		granted       bool
	}{
		"both fit":                           {work{Writing, 60}, work{Reading, 40}, true},
		"a read waits for a write":           {work{Writing, 60}, work{Reading, 41}, false},
		"a read waits for a read":            {work{Reading, 60}, work{Reading, 41}, false},
		"a write waits for a write":          {work{Writing, 60}, work{Writing, 41}, false},
		"a lone write does not wait":         {work{Reading, 100}, work{Writing, 50}, true},
		"streams starve no read":             {work{Staying, 90}, work{Reading, 50}, true},
		"a stream waits for a read":          {work{Reading, 90}, work{Staying, 26}, false},
		"reads keep a quarter":               {work{Writing, 500}, work{Reading, 25}, true},
		"what is too large takes everything": {work{Reading, 500}, work{Reading, 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := New(100)
				ctx := b.Over(t.Context())
				first, second := For(ctx, c.first.purpose), For(ctx, c.second.purpose)
				if !grow(t, first, c.first.bytes) || grow(t, second, c.second.bytes) != c.granted {
					t.Errorf("the claims hold %d and %d bytes", first.held, second.held)
				}
				first.Release()
				if !grow(t, second, 1) {
					t.Error("the bytes did not come free")
				}
				second.Release()
				second.Release()
				if b.used != [purposes]int{} || b.running != [purposes]int{} || len(b.queue) != 0 {
					t.Errorf("%v bytes, %v running and %d waiting are left", b.used, b.running, len(b.queue))
				}
			})
		})
	}
}

func TestClaimsThatWaitForEachOtherTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := New(100).Over(t.Context())
		claims := []*Claim{For(ctx, Writing), For(ctx, Writing)}
		for _, c := range claims {
			grow(t, c, 50)
		}
		start := time.Now()
		for _, c := range claims {
			go func() {
				if !grow(t, c, 80) {
					t.Error("a claim was refused")
				}
				time.Sleep(100 * time.Millisecond)
				c.Release()
			}()
		}
		if !grow(t, For(ctx, Reading), 100) || time.Since(start) != 200*time.Millisecond {
			t.Errorf("the two were done after %v", time.Since(start))
		}
	})
}
