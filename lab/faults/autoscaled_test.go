package faults

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

var autoscaledHour = flag.Int("autoscaled-hour", 0, "runs the autoscaled fleet for an hour, with so many nodes and the usual --forget-after")

// Machines are replaced under new names all the time. Most stop cleanly, and 5% of the fleet vanish with their disks.
func TestEveryMinuteOfAnAutoscaledFleetTurnsFinal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	size, lasts, forgetAfter := 21, 6*time.Minute, 2*time.Minute
	if *autoscaledHour > 0 {
		size, lasts, forgetAfter = *autoscaledHour, time.Hour, roster.DefaultForgetAfter
	}
	s, random := inRegions(t, ordinary, size/2, size/3, size-size/2-size/3), rand.New(rand.NewPCG(*seed, 1))
	type change struct {
		at       time.Duration
		vanishes bool
	}
	changes, vanishing := make([]change, size/2), max(size/20, 2)
	for i := range changes {
		changes[i] = change{time.Duration(random.Int64N(int64(lasts))), i < vanishing}
		s.Nodes[s.AddSpare(i, i%3)].Name = fmt.Sprint("scaled-", i)
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	w := startEphemeral(t, s, forgetAfter)
	first := w.settle()
	began, running, next := w.Now(), span(len(s.Seeds), size), size
	var vanishedIn []time.Duration // the ends of their minutes
	var longest time.Duration
	for due := first; due <= first+lasts; {
		for len(changes) > 0 && began+changes[0].at < w.Now() {
			m := running[random.IntN(len(running))]
			if running = append(without(running, m), next); changes[0].vanishes {
				w.Kill(m)
				vanishedIn = append(vanishedIn, w.writeFor(0)+time.Minute)
			} else {
				w.Stop(m)
			}
			w.Start(next, scenario.EmptyDisk)
			changes, next = changes[1:], next+1
		}
		w.writeFor(s.Epoch)
		for age := w.wall() - due; age > time.Minute && due <= first+lasts; age = w.wall() - due {
			r, lacks := w.read(due, time.Minute)
			if !r.Final && age < forgetAfter+5*time.Minute {
				break
			}
			// A node is written off from the minute in which it vanished, or the one before if its last row had not left, until it has aged out.
			var least, most int
			for _, end := range vanishedIn {
				if end <= due && due < end+forgetAfter {
					least++
				}
				if end-time.Minute <= due && due <= end+forgetAfter+time.Minute {
					most++
				}
			}
			if n := r.Window.WrittenOff; !r.Final || n < least || n > most || lacks > 2*n {
				t.Errorf("minute %v is final (%v) after %v, waits for %v, lacks %d writes and has %d written off; want from %d to %d",
					due-first, r.Final, age, r.Window.WaitingFor, lacks, n, least, most)
			}
			longest, due = max(longest, age), due+time.Minute
		}
	}
	t.Logf("%d of %d nodes vanished, and the slowest minute was final %v after its end", len(vanishedIn), size, longest)
}

func (w *writers) wall() time.Duration { return time.Duration(w.Base())*w.s.Epoch + w.Now() }
