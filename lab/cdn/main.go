// Command cdn gives real agents a CDN's traffic, and times reads of their history while it goes on.
//
//	go run ./lab/cdn PROGRAM
//
// Requests are counted by customer and status, and their latencies are taken by route. Customers and routes follow Zipf's law.
// Every total is checked against a ledger of the confirmed writes. The exit status is 1 if a read fails or is wrong.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	agents    = flag.Int("agents", 12, "agents in the fleet")
	regions   = flag.Int("regions", 3, "regions that they are in")
	rate      = flag.Int("rate", 3000, "requests a second on each agent")
	customers = flag.Int("customers", 20_000, "customers, each with five statuses")
	routes    = flag.Int("routes", 2000, "routes, each with a distribution")
	every     = flag.Duration("every", 13*time.Minute, "time before each round of reads")
	rounds    = flag.Int("rounds", 1, "rounds of reads")
	backfill  = flag.Int("backfill", 0, "past hours to fill first with dated writes, up to 140")
	days      = flag.Int("days", 0, "whole days of history to store first, with -agents 1")
	folder    = flag.String("dir", "", "where to keep the agents' data and the ledger, so that a later run, of any build, goes on with them")
	dashboard = flag.String("dashboard", "deploy/grafana/peerstat.json", "the Grafana dashboard whose queries are timed")
)

func main() {
	if flag.Parse(); flag.NArg() != 1 || min(*agents, *regions, *rate, *customers, *routes, *rounds) < 1 {
		log.Fatal("usage: cdn [FLAG...] PROGRAM, with positive numbers; -help lists the flags")
	}
	if *days > 0 && *agents > 1 {
		log.Fatal("-days needs -agents 1")
	}
	if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(program string) error {
	queries, err := dashboardQueries(*dashboard)
	if err != nil {
		return err
	}
	dir := *folder
	if dir == "" {
		if dir, err = os.MkdirTemp("", "cdn"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	f, ledgerPath := &fleet{program: program}, filepath.Join(dir, "ledger")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if f.ledger, err = openLedger(ledgerPath); err != nil {
		return err
	}
	defer f.stop()
	if err := f.start(dir); err != nil {
		return err
	}
	if *days > 0 {
		f.stop()
		if err := f.storePast(f.agents[0], filepath.Join(dir, "n0"), *days); err != nil {
			return err
		}
		if err := f.start(dir); err != nil {
			return err
		}
	}
	for _, a := range f.agents {
		fmt.Println(a.url)
	}
	time.Sleep(2 * epoch) // in which the fleet forms
	if err = f.drive(queries); *folder != "" {
		err = errors.Join(err, f.ledger.save(ledgerPath))
	}
	return err
}

// drive feeds the fleet until its rounds of reads are over, or until an interrupt.
func (f *fleet) drive(dashboard []string) error {
	if err := f.backfill(*backfill); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	feeders, ctx := errgroup.WithContext(ctx)
	for _, a := range f.agents {
		feeders.Go(func() error { return f.feed(ctx, a) })
	}
	meter, r := &cpuMeter{pausedTo: time.Now().Add(2 * time.Minute)}, &round{fleet: f}
	go meter.run(ctx, f.agents)
	for n := 0; n < *rounds && ctx.Err() == nil; n++ {
		select {
		case <-ctx.Done():
		case <-time.After(*every):
			meter.pauseUntil(time.Now().Add(time.Hour))
			fmt.Println("\nReads from", time.Now().UTC().Format(time.TimeOnly))
			r.run(dashboard)
			meter.pauseUntil(time.Now().Add(epoch))
		}
	}
	stop()
	meter.report(os.Stdout)
	if err := feeders.Wait(); err != nil || r.failed == 0 {
		return err
	}
	return fmt.Errorf("%d reads failed", r.failed)
}
