package logfeed

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/base/words"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/ingest/logline"
)

const (
	// streamLinger is how long a number waits for others, so that a busy log costs twenty writes a second.
	streamLinger = 40 * time.Millisecond
	// streamStall is how long a line may be held up across a close and still go into the next epoch.
	streamStall = 500 * time.Millisecond
	// streamHeartbeat is how often a quiet log renews its promise, which lasts for streamStall.
	streamHeartbeat = 200 * time.Millisecond
	// fileDateError is how early a file's date may be. Dates in whole seconds lose no more across a close at a whole second.
	fileDateError = 500 * time.Millisecond
	// streamNamed is how many faults in the input are named before only one a minute is.
	streamNamed = 5
)

var errHeldUp = errors.New("the agent or this command was held up until their epoch had closed")

// Agent takes a stream's writes. A *client.Client is one, and any other gives the same errors.
type Agent interface {
	RecordJSON(ctx context.Context, body []byte) (api.Receipt, error)
	AwaitExit(ctx context.Context) (api.Exit, error)
}

type chunkSource interface{ Next() (follow.Chunk, error) }

// Stream records the lines of its input, and keeps them while the agent is away. A bad line costs only
// itself, since the input may be a log that is followed for months. Each loss makes the metrics
// incomplete in its epoch, and is reported as it happens and again by Run.
type Stream struct {
	lines    *Reader
	splitter lineSplitter
	agent    Agent
	warn     func(text string)
	// inAgent is set if the stream runs in the agent's process. It then waits for a log that is absent, and says so through this.
	inAgent func(unreadable error)
	feeder  string
	// sequence is the last number that a request was given.
	sequence uint64
	// lostBeat has that number if it is a beat's which got no reply.
	lostBeat *parcel
	// log is nil for a pipe. halt, once set, ends the reading of it.
	log  *follow.Log
	halt error
	// unsent is a position in the log after which no line can have reached an agent.
	unsent string
	epochs clock.Epochs
	// lags is set once the agent has opened an epoch before this host's clock did. Then that cannot tell when a close is near.
	lags bool

	// since is a time before which no gathered line was written, and upTo the same for lines yet to be read.
	since, upTo time.Time
	// until is when the last of the gathered lines was read.
	until time.Time
	// After a stop while it was behind, one more read has found lines, or else the end.
	hasMore, isDrained bool
	sent               time.Time
	// timing is that of the gathered lines.
	timing  timing
	flow    flow
	backlog backlog
	custody custody
	// absence is why the agent last took nothing.
	absence error
	// unreachable is set if no agent replied to the last write.
	unreachable bool
	// doubted is when input was last lost. untold is set until a write has said so.
	doubted time.Time
	untold  bool
	// held is set while the writer keeps lines in a buffer.
	held        bool
	compression compression

	recorded, skipped, lost, named int
	lastNamed                      time.Time
	lastFailure                    error
	// left is why some of a log's lines were left for the next command.
	left error
	// missed is the latest reason why lines may have been missed.
	missed string
	// leftOut is what the agent said when it first left out new series of a full metric.
	leftOut string
	// failing is set from any warning about the agent until it takes lines again, and losing from one of loss.
	failing, losing bool
	// fed is set once any write has counted.
	fed bool
}

// NewStream returns a stream that may run once. Its warnings may quote the input.
func NewStream(lines *Reader, agent Agent, warn func(text string)) *Stream {
	s := &Stream{lines: lines, agent: agent, warn: warn, feeder: rand.Text()}
	if lines.cfg.Path != "" {
		s.feeder = followerName(lines.cfg)
	}
	return s
}

// Run follows the reader's log, or else reads a pipe, until that or ctx ends. It returns nil only if no line was skipped or lost.
func (s *Stream) Run(ctx context.Context, pipe io.Reader) error {
	receipt, err := s.probe(ctx) // A fault shows now, and not with the log's first line.
	if err != nil {
		return err
	}
	s.epochs, s.fed = epochsWith(receipt.Epoch, time.Now()), receipt.Counted
	waiting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	s.custody.exits = awaitExits(waiting, s.agent)
	if s.lines.cfg.Path == "" {
		return s.forward(ctx, follow.NewPipe(ctx, pipe))
	}
	return s.follow(ctx, s.lines.cfg.Path)
}

// epochsWith returns the calendar in which an epoch is open now.
func epochsWith(open int64, now time.Time) clock.Epochs {
	return clock.Epochs{Length: api.EpochLength(open, now)}
}

func (s *Stream) forward(ctx context.Context, source chunkSource) error {
	writing := context.WithoutCancel(ctx)
	for {
		chunk, err := s.next(ctx, source)
		if _, again := errors.AsType[*rewind](err); again {
			return err
		}
		if err != nil {
			if ctx.Err() != nil || !errors.Is(err, io.EOF) { // The rest of this epoch's lines will go unread.
				s.doubt()
			}
			if s.log == nil && s.lines.decoder.Unfinished() != (logline.Unfinished{}) {
				s.skip(errors.New("the input ends before its last part"))
			}
			if s.finish(ctx); s.halt != nil {
				err = s.halt
			}
			return s.outcome(err)
		}
		s.take(writing, chunk)
		if s.due() {
			s.flush(writing)
		}
	}
}

// due reports whether it is time to write.
func (s *Stream) due() bool {
	wait := time.Since(s.sent)
	switch {
	case s.flow == catchingUp:
		return true
	case s.flow == flowing && (s.lines.gathered > 0 || s.untold):
		return wait >= streamLinger
	}
	return wait >= streamHeartbeat
}

func (s *Stream) take(ctx context.Context, chunk follow.Chunk) {
	s.upTo = chunk.Since
	if chunk.Doubt != "" {
		s.doubt()
		s.missed = chunk.Doubt
		s.name("lines may have been missed: %s", chunk.Doubt)
	}
	if chunk.Held != "" {
		s.doubt()
		if !s.held {
			s.name("lines are being held back, so they count in a later epoch: %s", chunk.Held)
		}
	}
	s.held = chunk.Held != ""
	s.compression.note(chunk.Text)
	if s.compression.isOn() { // A writer that compresses keeps its next lines in a buffer.
		s.missCompressed()
	}
	read := time.Now()
	when := timing{minute: chunk.Since.Truncate(time.Minute).UTC()}
	when.readLate = time.Since(chunk.Since) > parcelSpan+streamStall && !chunk.Since.After(time.Now().Truncate(time.Minute))
	for line, err := range s.splitter.lines(chunk.Text) {
		if s.compression.holds(line) {
			s.missCompressed()
			continue
		}
		if when.readLate {
			when.minute = minuteOf(line, chunk.Since).UTC()
		}
		if when != s.timing {
			s.pack(s.splitter.from)
		}
		if s.lines.gathered == 0 {
			s.since, s.timing = chunk.Since, when
		}
		if s.until = read; err == nil {
			err = s.lines.add(line)
		}
		if err != nil {
			s.skip(err)
		}
		if s.lines.full() {
			s.pack(s.splitter.unread)
			s.flush(ctx)
		}
	}
	if err := s.lines.misspelt(); err != nil && len(chunk.Text) > 0 {
		s.doubt()
		s.name("%v", err)
	}
}

func (s *Stream) missCompressed() {
	s.doubt()
	if s.missed != compressed {
		s.warnf("lines are being missed: %s", compressed)
	}
	s.missed = compressed
}

// skip accounts for a fault in the line that was read last.
func (s *Stream) skip(fault error) {
	s.skipped++
	s.doubt()
	s.name("skipped line %d: %v", s.splitter.number, fault)
}

func (s *Stream) epochAt(t time.Time) int64 { return s.epochs.At(time.Duration(t.UnixNano())) }

func (s *Stream) sameEpoch(a, b time.Time) bool {
	return !a.IsZero() && s.epochAt(a) == s.epochAt(b)
}

// stale reports whether lines that may be so old would inflate the open epoch.
func (s *Stream) stale(since time.Time) bool {
	return time.Since(since) > streamStall && !s.sameEpoch(since, time.Now())
}

func (s *Stream) doubt() { s.doubted, s.untold = time.Now(), true }

// fail accounts for n numbers that will reach no answer.
func (s *Stream) fail(n int, cause error) {
	if n > 0 {
		s.lost, s.lastFailure = s.lost+n, cause
		s.doubt()
	}
	if !s.losing {
		s.failing, s.losing = true, true
		s.warnf("numbers are being lost: %v", cause)
	}
}

// name reports a fault in the input, unless there are many.
func (s *Stream) name(format string, args ...any) {
	s.named++
	if s.named <= streamNamed || time.Since(s.lastNamed) >= time.Minute {
		s.lastNamed = time.Now()
		s.warnf(format, args...)
	}
}

func (s *Stream) warnf(format string, args ...any) { s.warn(fmt.Sprintf(format, args...)) }

func (s *Stream) outcome(end error) error {
	unit := s.lines.unit()
	recorded := "recorded " + words.Count(s.recorded, unit)
	if s.skipped > 0 {
		recorded += " and skipped " + words.Count(s.skipped, "line")
	}
	switch {
	case !errors.Is(end, io.EOF):
		return fmt.Errorf("%s, and then: %w", recorded, end)
	case s.lost > 0:
		return fmt.Errorf("%s; lost %s: %w", recorded, words.Count(s.lost, unit), s.lastFailure)
	case s.leftOut != "":
		return fmt.Errorf("%s, less those that the agent left out: %s", recorded, s.leftOut)
	case s.left != nil:
		return fmt.Errorf("%s; the rest of the log is left for the next run of this command: %w", recorded, s.left)
	case s.missed != "":
		return fmt.Errorf("%s; lines may have been missed: %s", recorded, s.missed)
	case s.skipped > 0:
		return errors.New(recorded)
	}
	return s.lines.misspelt()
}
