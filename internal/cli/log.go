package cli

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/pflag"
)

const (
	// logBacklog is how many lines wait for a stalled reader before further ones are dropped.
	logBacklog = 256
	flushLimit = 100 * time.Millisecond
)

type logOptions struct {
	format, level string
	// least is the level in force.
	least slog.LevelVar
}

func (o *logOptions) declare(f *pflag.FlagSet) {
	f.StringVar(&o.format, "log-format", "text", "`format` of the log on standard error: text or json")
	f.StringVar(&o.level, "log-level", "info", "least `level` that is logged: debug, info, warn or error")
}

func (o *logOptions) parseLevel() (level slog.Level, err error) {
	if level.UnmarshalText([]byte(o.level)) != nil {
		err = fmt.Errorf("--log-level %q: want debug, info, warn or error", o.level)
	}
	return level, err
}

// open returns a logger that never blocks, since a full pipe must not stop gossip.
// flush writes out what is queued, if that is quick.
func (o *logOptions) open(w io.Writer) (log *slog.Logger, flush func(), err error) {
	level, err := o.parseLevel()
	if err != nil {
		return nil, nil, err
	}
	o.least.Set(level)
	queue := make(logQueue, logBacklog)
	switch options := (&slog.HandlerOptions{Level: &o.least}); o.format {
	case "text":
		log = slog.New(slog.NewTextHandler(queue, options))
	case "json":
		log = slog.New(slog.NewJSONHandler(queue, options))
	default:
		return nil, nil, fmt.Errorf("--log-format %q: want text or json", o.format)
	}
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		for line := <-queue; line != nil; line = <-queue {
			_, _ = w.Write(line) // there is nowhere left to report a failure
		}
	}()
	return log, func() {
		queue.offer(nil)
		select {
		case <-flushed:
		case <-time.After(flushLimit):
		}
	}, nil
}

// logQueue holds whole lines. A nil line ends the log.
type logQueue chan []byte

func (q logQueue) Write(line []byte) (int, error) {
	q.offer(bytes.Clone(line))
	return len(line), nil
}

func (q logQueue) offer(line []byte) {
	select {
	case q <- line:
	default:
	}
}
