package logfeed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"peerstat/internal/agent/local"
)

const (
	// maxLogs keeps an agent well within its limit of feeders, and within a user's default of 128 inotify instances.
	maxLogs = 64
	// reopenEvery is how often a log that cannot be read is tried again.
	reopenEvery = time.Second
	codeUnread  = "follow_unread"
)

// Group follows logs inside an agent. A log is known by its path alone, so one whose metrics are changed goes on from its position.
// It is safe for concurrent use.
type Group struct {
	ctx   context.Context
	agent Agent
	sink  local.Sink
	log   *slog.Logger

	mu      sync.Mutex
	running map[string]*member

	faultsMu sync.Mutex
	faults   map[string]string
}

type member struct {
	cfg  Config
	stop context.CancelFunc
	done chan struct{}
}

// NewGroup returns a group that follows no log yet, and none once ctx has ended. It reports problems to the sink.
func NewGroup(ctx context.Context, agent Agent, sink local.Sink, log *slog.Logger) *Group {
	return &Group{ctx: ctx, agent: agent, sink: sink, log: log, running: map[string]*member{}, faults: map[string]string{}}
}

// Check returns the error that Set would.
func Check(configs []Config) error {
	if len(configs) > maxLogs {
		return fmt.Errorf("an agent follows at most %d logs, not %d", maxLogs, len(configs))
	}
	for i, cfg := range configs {
		_, err := NewReader(cfg)
		if !filepath.IsAbs(cfg.Path) {
			err = errors.New("give a path that begins with /")
		} else if slices.ContainsFunc(configs[:i], func(other Config) bool { return filepath.Clean(other.Path) == filepath.Clean(cfg.Path) }) {
			err = errors.New("it is listed twice; give it one list of metrics")
		}
		if err != nil {
			return fmt.Errorf("the log %.200q: %w", cfg.Path, err)
		}
	}
	return nil
}

// Set makes the group follow these logs. Those that are unchanged run on. With an error nothing changes.
func (g *Group) Set(configs []Config) error {
	if err := Check(configs); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for path, m := range g.running {
		if !slices.ContainsFunc(configs, func(cfg Config) bool { return reflect.DeepEqual(cfg, m.cfg) }) {
			m.stop()
			<-m.done
			delete(g.running, path)
			g.setFault(path, nil)
		}
	}
	for _, cfg := range configs {
		if g.running[cfg.Path] == nil {
			ctx, stop := context.WithCancel(g.ctx)
			g.running[cfg.Path] = &member{cfg, stop, make(chan struct{})}
			go g.follow(ctx, g.running[cfg.Path])
		}
	}
	return nil
}

// Wait returns once the group's context has ended, and its streams have delivered what they had read.
func (g *Group) Wait() {
	<-g.ctx.Done()
	_ = g.Set(nil) // It has nothing to refuse.
}

func (g *Group) follow(ctx context.Context, m *member) {
	defer close(m.done)
	for path := m.cfg.Path; ctx.Err() == nil; {
		lines, _ := NewReader(m.cfg) // Set has checked it.
		s := NewStream(lines, g.agent, func(text string) { g.log.Warn(text, "follow", path) })
		s.feeder, s.inAgent = digest(filepath.Clean(path)), func(err error) { g.setFault(path, err) }
		if err := s.Run(ctx, nil); ctx.Err() == nil {
			g.setFault(path, err)
			sleep(ctx, reopenEvery)
		}
	}
}

// setFault notes why a log cannot be read, or with nil that it can.
func (g *Group) setFault(path string, err error) {
	g.faultsMu.Lock()
	defer g.faultsMu.Unlock()
	if delete(g.faults, path); err != nil {
		g.faults[path] = err.Error()
	}
	if len(g.faults) == 0 {
		g.sink.Resolve(codeUnread)
		return
	}
	g.sink.Report(codeUnread, "a log will be followed once it can be read: "+strings.Join(slices.Sorted(maps.Values(g.faults)), "; "))
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
