package follow

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPipeThatIsStoppedGivesWhatItHoldsOrADoubt(t *testing.T) {
	for name, c := range map[string]struct {
		lines   int
		last    string
		doubted bool
	}{"a backlog": {500, "", false}, "half a line": {5, "15", true}, "an endless writer": {1 << 30, "", true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			input, writer := io.Pipe()
			defer input.Close()
			go func() {
				for range c.lines {
					time.Sleep(time.Millisecond)
					if _, err := io.WriteString(writer, "1\n"); err != nil {
						return
					}
				}
				_, _ = io.WriteString(writer, c.last)
			}()
			pipe, lines, doubt := NewPipe(ctx, input), 0, ""
			for chunk, err := pipe.Next(); err == nil; chunk, err = pipe.Next() {
				lines, doubt = lines+strings.Count(string(chunk.Text), "\n"), doubt+chunk.Doubt
			}
			if (doubt != "") != c.doubted || !c.doubted && lines != c.lines {
				t.Errorf("%s: %d lines, with the doubt %q", name, lines, doubt)
			}
			input.Close()
			time.Sleep(time.Second) // for the writer to notice
		})
	}
}
