package main

import (
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/rowstore"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Dated writes reach back only six days, so a month is made by putting rows into a lone agent's folder.
// Each hour has the same requests, in the first epochs of its quarters. They are enough to give its rows as many series as a busy hour's have.

const requestsPerQuarter, epochsPerQuarter = 250_000, int64(settle.QuarterMinutes * time.Minute / epoch)

var figures = body.Figures{Epochs: clock.Epochs{Length: epoch}}

// storePast gives the folder of a stopped agent its hours and days, for some days up to the last midnight.
func (f *fleet) storePast(a *agent, dir string, days int) error {
	folders, _ := filepath.Glob(filepath.Join(dir, "rows-*")) // The pattern is sound.
	if len(folders) != 1 {
		return errors.New("the agent has made no folder for its rows")
	}
	var leaves []*summary.Summary
	var quarters [summary.Quarters]*tally
	for i := range quarters {
		requests := a.traffic.next(requestsPerQuarter)
		leaf, err := leafOf(requests, a.region)
		if err != nil {
			return err
		}
		leaves, quarters[i] = append(leaves, leaf), newTally()
		quarters[i].add(a.region, requests)
	}
	store := rowstore.Open(folders[0], 0, func(error) {}) // Sync and Close return the same errors.
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for ago := range int64(days) {
		day := settle.Period{Start: time.Now().Unix() - (ago+1)*settle.Day.Seconds()}.In(settle.Day)
		for start := day.Start; start < day.End(); start += settle.Hour.Seconds() {
			for i, quarter := range quarters {
				f.ledger.epochs[start/int64(epoch/time.Second)+int64(i)*epochsPerQuarter] = quarter
			}
		}
		all.Go(func() error { return errors.Join(storeDay(store, day, leaves, a.region), store.Sync()) })
	}
	return errors.Join(all.Wait(), store.Close())
}

func leafOf(requests []request, region string) (*summary.Summary, error) {
	var readings summary.Readings
	for _, r := range requests {
		// Both sets of labels are valid.
		bill, _ := summary.NewLabels(map[string]string{"customer": customerName(r.customer), "status": statuses[r.status]})
		route, _ := summary.NewLabels(map[string]string{"route": routeName(r.route)})
		if err := readings.Add(
			&summary.Batch{Labels: bill, Counters: map[string]uint64{"requests": 1}},
			&summary.Batch{Labels: route, Distributions: map[string][]float64{"latency_ms": {float64(r.latency) / 10}}},
		); err != nil {
			return nil, err
		}
	}
	return readings.Freeze(summary.Origin{ID: ident.Of(region, "past"), Name: "past"}), nil
}

// storeDay puts a day's rows, from the region's up.
func storeDay(store *rowstore.Store, day settle.Period, leaves []*summary.Summary, region string) error {
	hours := map[settle.Source][]settle.Row{}
	put := func(row settle.Row) {
		row.Body = figures.Brief(row.Body)
		store.Put(row)
	}
	for hour := day.In(settle.Hour); hour.Start < day.End(); hour.Start = hour.End() {
		minutes, err := minutesOf(hour, leaves, region)
		for metricShard := 0; metricShard < len(minutes) && err == nil; metricShard++ {
			if minutes[metricShard] == nil {
				continue
			}
			source := settle.Source{Level: settle.Region, ID: ident.ID{Region: ident.RegionOf(region)}, MetricShard: uint8(metricShard)}
			regional := settle.Row{Key: settle.Key{Source: source, Period: hour}, Weight: settle.OnTime}
			group, fleet, best := above(regional), above(above(regional)), above(above(above(regional)))
			if regional.Body, err = figures.Join(minutes[metricShard]); err == nil {
				group.Body, err = figures.Add([]settle.Row{regional})
			}
			if fleet.Body = group.Body; err == nil {
				best.Body, err = figures.JoinBest(slices.Collect(slices.Chunk(minutes[metricShard], 1)))
			}
			if time.Since(time.Unix(day.Start, 0)) < settle.OpenFor {
				store.Put(group)
			}
			put(fleet)
			for _, row := range []settle.Row{regional, best} {
				put(row)
				hours[row.Source] = append(hours[row.Source], row)
			}
		}
		if err != nil {
			return err
		}
	}
	for source, rows := range hours {
		sum, err := figures.Over(rows, nil)
		if err != nil {
			return err
		}
		row := settle.Row{Key: settle.Key{Source: source, Period: day}, Weight: uint64(len(rows)) * settle.OnTime, Body: sum}
		if source.Level == settle.History { // Its parts are the fleet's hours too.
			row.Weight *= 2
		}
		put(row)
	}
	return nil
}

// above returns the row that has only one other as its part.
func above(row settle.Row) settle.Row {
	row.Source = settle.Source(row.Shard())
	return row
}

// minutesOf returns, for each metric shard, the rows of the first minutes of an hour's quarters.
func minutesOf(hour settle.Period, leaves []*summary.Summary, region string) (minutes [settle.MetricShards][]settle.Row, err error) {
	for i, leaf := range leaves {
		dated := *leaf
		dated.Epoch = hour.Start/int64(epoch/time.Second) + int64(i)*epochsPerQuarter
		bodies, err := body.Counted(&dated, body.Place{Region: region, Expected: 1, ExpectedHere: 1}).Split()
		if err != nil {
			return minutes, err
		}
		for metricShard, encoded := range bodies {
			if encoded != nil {
				key := settle.Key{Source: settle.Source{Level: settle.Fleet, MetricShard: uint8(metricShard)}, Period: settle.MinuteOf(figures.Epochs, dated.Epoch)}
				minutes[metricShard] = append(minutes[metricShard], settle.Row{Key: key, Body: encoded})
			}
		}
	}
	return minutes, nil
}
