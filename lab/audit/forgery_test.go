package main

import (
	"encoding/json"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"peerstat/lab/audit/record"
)

// forgery is a copy of a clean record, to be spoilt. It works on node steady unless it says otherwise.
type forgery struct {
	*testing.T
	plan   *record.Plan
	origin int64
	events []record.Event
}

func (f *forgery) find(match func(record.Event) bool) *record.Event {
	i := slices.IndexFunc(f.events, match)
	if i < 0 {
		f.Fatal("the record lacks the event to be forged")
	}
	return &f.events[i]
}

func (f *forgery) moment(epochs float64) record.Micros {
	return f.plan.Opens(f.origin) + f.plan.Span(epochs)
}

func (f *forgery) anywhere(kind record.Kind, after float64) *record.Event {
	return f.find(func(e record.Event) bool { return e.Kind == kind && e.At > f.moment(after) })
}

func (f *forgery) first(kind record.Kind, after float64) *record.Event {
	return f.find(func(e record.Event) bool { return e.Kind == kind && e.Node == steady && e.At > f.moment(after) })
}

func (f *forgery) last(kind record.Kind, before float64) (last *record.Event) {
	for i, e := range f.events {
		if e.Kind == kind && e.Node == steady && e.At < f.moment(before) {
			last = &f.events[i]
		}
	}
	return last
}

func (f *forgery) final(node int, epoch int64) *record.Event {
	return f.find(func(e record.Event) bool {
		return e.Kind == record.Numbered && e.Node == node && e.Epoch == f.origin+epoch && e.Final
	})
}

// readNewest adds a read of the newest answer at a moment, which gets an epoch's final figures.
func (f *forgery) readNewest(at float64, epoch int64) {
	read := *f.final(steady, epoch)
	read.Kind, read.Epoch, read.Final = record.Newest, 0, false
	read.Sent, read.At = f.moment(at), f.moment(at)+1
	f.events = append(f.events, read)
}

// loneRead is one that no large read can overlap, since those begin two epochs later.
func (f *forgery) loneRead() *record.Event { return f.first(record.Newest, 0) }

// countedReceipt is the first receipt that says that a write counts, in a given epoch or later. An export's does not, nor does a late write's.
func (f *forgery) countedReceipt(epoch int64) *record.Event {
	return f.find(func(e record.Event) bool {
		return e.Kind == record.Receipt && e.Node == steady && e.Counted && e.Epoch >= f.origin+epoch
	})
}

// object is JSON of any shape, since a forgery may change any field.
type object = map[string]any

func (f *forgery) text(sighting *record.Event) *record.Event {
	return f.find(func(e record.Event) bool { return e.Kind == record.Body && e.Hash == sighting.Hash })
}

func (f *forgery) body(sighting *record.Event) object { return f.decode(f.text(sighting).Text) }

func (f *forgery) decode(text string) (answer object) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	must(f.T, decoder.Decode(&answer))
	return answer
}

// queried is the first answer to a query that matches a pattern.
func (f *forgery) queried(pattern string) *record.Event {
	return f.find(func(e record.Event) bool { return f.answers(e, pattern) })
}

// readersQuery is the first such answer that was owed. Who asks first depends on the epoch's number,
// and a node that is about to stop is owed nothing. The labelled plan stops no reader.
func (f *forgery) readersQuery(pattern string) *record.Event {
	return f.find(func(e record.Event) bool { return f.plan.Reader(e.Node) && f.answers(e, pattern) })
}

// convergedQuery is the first such answer that is converged, and has no metric over other nodes.
func (f *forgery) convergedQuery(pattern string) *record.Event {
	return f.find(func(e record.Event) bool {
		return f.answers(e, pattern) && f.body(&e)["status"] == "converged" && f.body(&e)["labelled_counted"] == nil
	})
}

// lateWindow is a window of three epochs, dated to after the last one's deadline, that lacks so many of them.
func (f *forgery) lateWindow(missing int) *record.Event {
	read := f.find(func(e record.Event) bool { return f.answers(e, "window=6s") && f.body(&e)["window"] != nil })
	read.Sent = f.plan.Deadline(f.epochOf(read) + 1)
	read.At = read.Sent + 1
	f.change(read, "window.missing_epochs", to(missing))
	return read
}

func (f *forgery) epochOf(sighting *record.Event) int64 {
	var answer struct{ Epoch int64 }
	must(f.T, json.Unmarshal([]byte(f.text(sighting).Text), &answer))
	return answer.Epoch
}

func (f *forgery) answers(e record.Event, pattern string) bool {
	return e.Kind == record.Queried && e.Code == http.StatusOK && regexp.MustCompile(pattern).MatchString(f.text(&e).Query)
}

// replace changes one field of some JSON. A number in the path is a place in a list.
func replace(in any, path []string, change func(old any) any) any {
	if len(path) == 0 {
		return change(in)
	}
	if i, err := strconv.Atoi(path[0]); err == nil {
		in.([]any)[i] = replace(in.([]any)[i], path[1:], change)
	} else {
		in.(object)[path[0]] = replace(in.(object)[path[0]], path[1:], change)
	}
	return in
}

// change replaces one field of an answer.
func (f *forgery) change(sighting *record.Event, path string, change func(old any) any) {
	text, err := json.Marshal(replace(f.body(sighting), strings.Split(path, "."), change))
	must(f.T, err)
	forged := f.text(sighting).Query
	sighting.Hash = "forged " + sighting.Hash
	f.events = append(f.events, record.Event{Kind: record.Body, Hash: sighting.Hash, Query: forged, Text: string(text)})
}

func to(value any) func(any) any { return func(any) any { return value } }

func plus(amount int64) func(any) any {
	return func(old any) any {
		sum, _ := new(big.Int).SetString(string(old.(json.Number)), 10)
		return sum.Add(sum, big.NewInt(amount))
	}
}

// set and add change the first final answer of an epoch.
func (f *forgery) set(epoch int64, path string, value any) {
	f.change(f.final(steady, epoch), path, to(value))
}

func (f *forgery) add(epoch int64, path string, amount int64) {
	f.change(f.final(steady, epoch), path, plus(amount))
}

// setApart makes a metric say that it covers so many nodes, and other ones than its answer.
func (f *forgery) setApart(sighting *record.Event, metric string, counted int) {
	f.change(sighting, metric+".fingerprint", to("other"))
	f.change(sighting, metric+".counted", to(counted))
}

// shortenSeriesShard makes the flooded counter cover so many nodes in all that readers followed of an epoch.
// One node writes it, so an early answer that lacks that node has no such counter.
func (f *forgery) shortenSeriesShard(epoch int64, counted int) {
	for i, e := range f.events {
		if e.Kind != record.Followed || f.epochOf(&e) != epoch {
			continue
		}
		if counters, _ := f.body(&e)["counters"].(object); counters[record.FloodedCounter] != nil {
			f.setApart(&f.events[i], "counters."+record.FloodedCounter, counted)
		}
	}
}

// addEverywhere changes the final answer of an epoch on every node that gave it.
func (f *forgery) addEverywhere(epoch int64, path string, amount int64) {
	final := f.final(steady, epoch)
	genuine := final.Hash
	f.change(final, path, plus(amount))
	for i := range f.events {
		if e := &f.events[i]; e.Hash == genuine && e.Kind != record.Body {
			e.Hash = final.Hash
		}
	}
}

// exportReceipt is the first reply with a code that a node's export got after a moment.
func (f *forgery) exportReceipt(node int, after float64, code int) *record.Event {
	return f.find(func(e record.Event) bool {
		return e.Kind == record.Receipt && e.Epoch == 0 && e.Node == node && e.Code == code && e.At > f.moment(after)
	})
}

// exportedInTime is the first epoch, from the calm one on, in which no export was under way near the opening or the close.
// OTLP's reply names no epoch, so in any other the record cannot tell what the histogram should hold.
func (f *forgery) exportedInTime() int64 {
	const margin = record.Second * 31 / 100
	inDoubt := map[int64]bool{}
	for i, export := range f.events {
		if export.Kind != record.Export {
			continue
		}
		end := export // its reply, or else the last that is known of its process
		for _, e := range f.events[i:] {
			if e.Node == export.Node && e.Process == export.Process {
				if end = e; e.Kind == record.Receipt && e.Token == export.Token {
					break
				}
			}
		}
		first, last := f.plan.EpochAt(export.At-margin), f.plan.EpochAt(end.At+margin)
		for epoch := first; epoch <= last; epoch++ {
			inDoubt[epoch] = inDoubt[epoch] || first < last || end.Kind != record.Receipt || end.Token != export.Token
		}
	}
	for epoch := int64(calm); epoch <= settled; epoch++ {
		if !inDoubt[f.origin+epoch] {
			return epoch
		}
	}
	f.Fatal("every epoch has an export that may belong to another")
	return 0
}

// stepClock records that a node's clock was wrong for three quarters of an epoch.
func (f *forgery) stepClock(node int, at float64) {
	from := f.moment(at).Seconds()
	fault := record.Fault{Do: record.Clock, Nodes: record.Nodes{node, node}, From: from, To: f.moment(at + 0.75).Seconds(), Ahead: 4}
	f.events = append(f.events, record.Event{Kind: record.Trouble, Fault: &fault})
}

// silence removes what a node said of an epoch in one way.
func (f *forgery) silence(kind record.Kind, node int, epoch int64) {
	hash := f.final(node, epoch).Hash
	f.events = slices.DeleteFunc(f.events, func(e record.Event) bool { return e.Kind == kind && e.Node == node && e.Hash == hash })
}
