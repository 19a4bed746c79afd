package logfeed

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"peerstat/api"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/ingest/logline"
	"peerstat/internal/protocol/node"
)

// A follower keeps no file of its own. Each request carries its position in the log, and the agent logs that with the lines.
// So whichever of the two is killed, the agent has a line exactly if its position is past it.

const (
	// maxResume is the age of a position beyond which the agent would soon refuse the lines after it.
	maxResume = node.MaxLateness - 24*time.Hour
	// maxRewind is more than a power cut takes from the agent's log. A log that is further behind is an old one, whose peers have the rest.
	maxRewind = 10 * time.Second
	// startMark begins a position that came with a question, and not with lines. Those before it may never have counted.
	startMark = "+"
	// lookBack is how much of a log before a position is searched for the first parts of unfinished lines.
	lookBack = 4 * follow.MaxLine
)

var errTwin = errors.New("another command follows this log with the same flags, and the agent takes each line from only one")

// place is a position in a log. It may lie between the parts of a line, which counts once its last part has been read.
type place struct {
	follow.Position
	unfinished logline.Unfinished
}

func (p place) String() string {
	if p.unfinished == (logline.Unfinished{}) {
		return p.Position.String()
	}
	return fmt.Sprintf("%s.%d.%d", p.Position, p.unfinished[0], p.unfinished[1])
}

func parsePosition(text string) (p place, isStart, ok bool) {
	text, isStart = strings.CutPrefix(text, startMark)
	text, unfinished, isInLine := strings.Cut(text, ".")
	if p.Position, ok = follow.ParsePosition(text); isInLine {
		_, err := fmt.Sscanf(unfinished, "%d.%d", &p.unfinished[0], &p.unfinished[1])
		ok = ok && err == nil
	}
	return p, isStart, ok
}

// rewind ends the reading of a log, which is to go on from an earlier position. With none, the agent is to be asked again.
type rewind struct{ to *place }

func (*rewind) Error() string { return "the agent has lost its last writes" }

// follow records a log's lines, from where the agent has them up to, or else from its end.
func (s *Stream) follow(ctx context.Context, path string) error {
	absent := s.awaitLog(ctx, path)
	log, err := follow.Open(ctx, path) // The agent may take long to reply, and its end is meant as of now.
	if err != nil {
		return fmt.Errorf("--follow: %w", err)
	}
	defer func() { _ = log.Close() }() // It was only read.
	if !absent.IsZero() {
		log.StartIfNew(absent)
	}
	if s.inAgent != nil {
		s.inAgent(nil)
	}
	s.startOn(log, nil)
	from, err := s.lastPosition(ctx)
	if err != nil {
		return err
	}
	if from == nil && s.missed == "" && !log.Written().IsZero() { // After six hours, a new disk looks like a first start.
		s.warnf("the agent has no note of a position in this log, so only new lines count")
	}
	if from == nil && s.mayBeOfOpenEpoch(log.Written(), time.Now()) { // Those lines have been passed over.
		s.doubt()
	}
	for {
		if from != nil {
			resumed, err := follow.Resume(ctx, path, from.Position)
			if err != nil {
				return fmt.Errorf("--follow: %w", err)
			}
			_ = log.Close()
			log, s.upTo = resumed, from.Since
			s.flow = waiting // for an epoch that counts the node, without which running totals would lack the backlog
			s.startOn(log, from)
		}
		err := s.forward(ctx, log)
		again, ok := errors.AsType[*rewind](err)
		if !ok || ctx.Err() != nil {
			return err
		}
		s.lines.take()
		from, s.halt, s.backlog, s.splitter, s.lostBeat = again.to, nil, backlog{}, lineSplitter{}, nil
		if from == nil {
			if from, err = s.lastPosition(ctx); err != nil {
				return err
			}
			opened, _, _ := parsePosition(s.unsent)
			from = cmp.Or(from, &opened)
		}
	}
}

// startOn makes a log the one that is read. It has been opened at a place, or with nil at its end.
func (s *Stream) startOn(log *follow.Log, at *place) {
	s.log, s.lines.decoder = log, logline.Decoder{}
	decoder := &s.lines.decoder
	before := log.Before(lookBack)
	s.compression.note(before)
	for record, tooLong := range new(lineSplitter).lines(before) {
		if s.compression.holds(record) || tooLong != nil {
			continue
		}
		if times, _ := decoder.Decode(record, &s.lines.line); times > 0 { // The lines that end before this place are not wanted.
			s.lines.line.NoteFormat()
		}
	}
	if at != nil {
		decoder.Expect(at.unfinished)
	} else { // A new command may be meant for a new format.
		s.lines.line.ForgetColumns()
	}
	s.unsent = s.position(0)
}

// lastPosition returns how far the agent has the log, or nil if it knows no better than this follower.
func (s *Stream) lastPosition(ctx context.Context) (*place, error) {
	known, err := s.askAgent(ctx)
	if err != nil {
		return nil, err
	}
	s.sequence = known.Sequence
	p, isStart, ok := parsePosition(known.Position)
	if ok = ok && time.Since(p.Since) < maxResume && known.Position != startMark+s.unsent; ok && !isStart {
		s.custody.sequence = known.Sequence
	} else if known.Sequence > 0 {
		s.missed = "the agent's note of where the last command stopped is too old, or was lost with its disk"
		s.name("lines may have been missed: %s", s.missed)
	}
	if !ok {
		return nil, nil
	}
	return &p, nil
}

// question asks for this follower's last request. It has the agent keep the place from which the follower would go on without one.
func (s *Stream) question() *api.Feeder {
	if s.unsent == "" {
		return &api.Feeder{ID: s.feeder}
	}
	return &api.Feeder{ID: s.feeder, Position: startMark + s.unsent}
}

// askAgent returns this follower's last request, once the agent can tell. The lines wait in the log meanwhile.
func (s *Stream) askAgent(ctx context.Context) (*api.Feeder, error) {
	for ; ; time.Sleep(streamHeartbeat) {
		receipt, err := s.agent.RecordJSON(ctx, toJSON(api.Readings{Feeder: s.question()}))
		if receipt.Feeder != nil || err != nil && !mayPass(err) {
			return receipt.Feeder, err
		}
		s.flow = waiting
	}
}

// awaitLog waits for the log to exist, if the stream is an agent's. It returns when it last did not, or zero.
func (s *Stream) awaitLog(ctx context.Context, path string) (absent time.Time) {
	for ; s.inAgent != nil && ctx.Err() == nil; sleep(ctx, streamHeartbeat) {
		now := time.Now()
		_, err := os.Stat(path)
		if !errors.Is(err, os.ErrNotExist) {
			break
		}
		s.inAgent(err)
		absent = now
	}
	return absent
}

// next returns the source's next chunk. A log is its own backlog, so it is not read while there is no room for its lines, nor to its end at a stop.
func (s *Stream) next(ctx context.Context, source chunkSource) (follow.Chunk, error) {
	for s.log != nil && s.backlog.bytes > backlogBytes && s.halt == nil && ctx.Err() == nil {
		if s.flush(context.WithoutCancel(ctx)); s.flow == waiting {
			time.Sleep(streamHeartbeat)
		}
	}
	switch {
	case s.halt != nil:
		return follow.Chunk{}, s.halt
	case ctx.Err() == nil || s.isDrained || !s.resumable() || time.Since(s.upTo) <= s.lateFor() && (s.inAgent == nil || !s.behind()):
	case s.hasMore:
		s.left = errors.New("it was stopped while it was catching up")
		return follow.Chunk{}, io.EOF
	default: // Only another read tells whether the last one reached the log's end.
		chunk, err := source.Next()
		s.hasMore, s.isDrained = len(chunk.Text) > 0, len(chunk.Text) == 0
		return chunk, err
	}
	return source.Next()
}

// resumable reports whether the next such command would read the lines that this one leaves.
func (s *Stream) resumable() bool {
	return s.log != nil && s.custody.sequence > 0 && !s.custody.unlogged
}

// position returns the log's position before the last chunk's last so many bytes.
func (s *Stream) position(unread int) string {
	if s.log == nil {
		return ""
	}
	return place{s.log.Position(unread), s.lines.decoder.Unfinished()}.String()
}

// minuteOf returns the minute that a line is dated in, or zero if it has no date that can be true.
func minuteOf(line []byte, since time.Time) time.Time {
	const slowestRequest = 5 * time.Minute // Some servers date a line by its start.
	at := follow.DateOf(line)
	if at.Before(since.Add(-slowestRequest)) || at.After(time.Now()) {
		return time.Time{}
	}
	return at.Truncate(time.Minute)
}

// mayBeOfOpenEpoch reports whether a line that a file dates so may belong in the epoch that is open now. One from just
// before a close may count after it, so a follower that is killed then has broken no promise by that close.
func (s *Stream) mayBeOfOpenEpoch(written, now time.Time) bool {
	return !written.IsZero() && s.epochAt(written.Add(streamStall+fileDateError)) >= s.epochAt(now)
}

// followerName is the same for a follower and its successor, which thus takes over its promise and its position.
func followerName(cfg Config) string {
	host, _ := os.Hostname()             // Without it, two containers' followers may stand in for each other.
	cfg.Path, _ = filepath.Abs(cfg.Path) // If that fails, so does opening it.
	return digest(host, cfg)
}

func digest(parts ...any) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(toJSON(parts)))
}
