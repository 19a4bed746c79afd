package judge

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
)

// Promise is one thing that the documents promise. docs/contributing/audit.md sums them up.
type Promise string

// The promises.
const (
	ExactlyOnce     Promise = "1 each counted node exactly once; exact counters"
	Solved          Promise = "1 a large fleet's final sums are those of a set that the faults allow"
	Figures         Promise = "1 count, sum, mean, min and max are right"
	RightEpoch      Promise = "1 no reading in another epoch"
	Quantiles       Promise = "2 quantiles within their stated rank error"
	Converges       Promise = "3 all connected counted, same final (95% or more connected)"
	ConvergesBeyond Promise = "3 the same with fewer connected"
	NoFigures       Promise = "4 not converged has a reason and no figures"
	Restarts        Promise = "5 a restarted node sits out its epoch"
	Recovers        Promise = "overload passes: an epoch that opens after it is whole"
	Refills         Promise = "a node that was paused fetches the answers that it missed"
	Acknowledged    Promise = "OTLP data is counted if it got 200, or else gets 503 with Retry-After"
	Meters          Promise = "an OTLP total's growth is counted once, through clean restarts"
	Departed        Promise = "departed counts the stopped nodes that are no longer expected"
	Listings        Promise = "the missing nodes that are listed as stopped are the departed"
	LabelledStatus  Promise = "a reply or window is partial if a labelled metric covers under 90%"
	Sides           Promise = "a cut-off side answers for itself"
	Latecomers      Promise = "a node back within 5 s of the close is counted"
	WrongClocks     Promise = "a node with a wrong clock sits out"
	MendedClocks    Promise = "a node is counted in the first epoch after its clock is set right"
	CatchesUp       Promise = "a restarted node's finals of earlier epochs are its peers'"
	Shortfalls      Promise = "missing and short regions are right"
	HeavyLoss       Promise = "an answer at 30% loss"
	Stops           Promise = "SIGTERM or leave hands over the open epoch, and exits within 3 s"
	StoppedSeries   Promise = "the labelled writes of a node that stops or leaves are counted"
	Rotation        Promise = "keys rotate"
	Status          Promise = "status and coverage match the counts"
	Expected        Promise = "expected stays the fleet's size"
	Fingerprints    Promise = "fingerprints are equal exactly for equal sets"
	OwnSets         Promise = "a metric over other nodes states their count"
	Finality        Promise = "final at the deadline, then unchanged"
	Replacements    Promise = "a replacement counts fewer only after a failure"
	Fresh           Promise = "the newest answer is at most two epochs old"
	Watch           Promise = "the stream ends on the final answer"
	Regions         Promise = "a breakdown is right and adds up"
	Receipts        Promise = "a receipt tells the write's epoch and fate"
	LastCall        Promise = "a node back after 6 s revises nothing"
	ScaleIn         Promise = "a stopped node leaves expected after six epochs"
	Incomplete      Promise = "incomplete counts those that stopped or doubt their input"
	Feeding         Promise = "feeding and restarting are right"
	Shares          Promise = "shares within their bounds"
	Histograms      Promise = "histograms are counted, bracketed, and exact at common boundaries"
	Groups          Promise = "groups are exact, heaviest first, and add up"
	Folding         Promise = "folded groups within their bounds"
	Windows         Promise = "a window is over the node's final answers"
	NeverAbove      Promise = "a settled window has no write twice, and none that was refused"
	Heals           Promise = "a window that is final, or read two minutes after the faults, has every write that survives"
	Readable        Promise = "a window can be read two minutes after the faults"
	Series          Promise = "connected readers end on the same series, which count them all"
	Available       Promise = "a connected node's reads lack nothing"
	Histories       Promise = "a history is whole, and the majority's after a refill"
	Datagrams       Promise = "datagrams of at most 1,232 bytes"
	Serves          Promise = "an agent stays up, and replies as asked"
)

// Promises lists them in the report's order.
var Promises = []Promise{
	ExactlyOnce, Solved, Figures, RightEpoch, Quantiles, Converges, ConvergesBeyond, NoFigures, Restarts,
	Recovers, Sides, Latecomers, LastCall, WrongClocks, MendedClocks, CatchesUp, Histories, Refills, HeavyLoss, Stops, StoppedSeries, Rotation, Status, LabelledStatus, Incomplete,
	Feeding, Shortfalls, Expected, ScaleIn, Departed, Listings, Fingerprints, OwnSets, Finality, Replacements, Fresh, Watch, Regions,
	Shares, Histograms, Groups, Folding, Windows, NeverAbove, Heals, Readable, Series, Available, Receipts, Acknowledged, Meters, Datagrams, Serves,
}

const examplesPerEpoch = 2

// Report is the outcome of a check.
type Report struct {
	Tested, Broken        map[Promise]int
	examples              map[Promise]map[int64]*examples
	answers, unattributed int
	inDoubt               int
	rows                  []epochRow
}

type examples struct {
	count int
	first []string
}

// epochRow holds the measurements of one epoch, or of several.
type epochRow struct {
	number                             int64
	plain                              bool
	known                              bool // whom the final answer counts
	connected, counted                 int
	waits, firsts, lags, series, sides []float64        // seconds
	counts                             map[*answer]bool // whether it counts every prompt node
	late                               float64          // the proxy's worst, in seconds
	bytes, proxied, cpu, resident      []float64        // KB, KB, % of a core, MB
}

func newReport() *Report {
	return &Report{Tested: map[Promise]int{}, Broken: map[Promise]int{}, examples: map[Promise]map[int64]*examples{}}
}

func (r *Report) test(promise Promise, ok bool, epoch int64, why func() string) {
	r.Tested[promise]++
	if ok {
		return
	}
	r.Broken[promise]++
	e := r.examplesOf(promise, epoch)
	if e.count++; e.count <= examplesPerEpoch {
		e.first = append(e.first, why())
	}
}

func (r *Report) examplesOf(promise Promise, epoch int64) *examples {
	if r.examples[promise] == nil {
		r.examples[promise] = map[int64]*examples{}
	}
	e := r.examples[promise][epoch]
	if e == nil {
		e = &examples{}
		r.examples[promise][epoch] = e
	}
	return e
}

// absorb adds the tests of another report, as if they had been made now.
func (r *Report) absorb(other *Report) {
	for promise, tested := range other.Tested {
		r.Tested[promise] += tested
		for epoch, more := range other.examples[promise] {
			r.Broken[promise] += more.count
			e := r.examplesOf(promise, epoch)
			e.count += more.count
			e.first = append(e.first, more.first...)[:min(e.count, examplesPerEpoch)]
		}
	}
}

// Violations is the number of failed tests.
func (r *Report) Violations() (n int) {
	for _, broken := range r.Broken {
		n += broken
	}
	return n
}

// PrintViolations writes the first violations of each promise in each epoch.
func (r *Report) PrintViolations(w io.Writer) {
	for _, promise := range Promises {
		for _, epoch := range slices.Sorted(maps.Keys(r.examples[promise])) {
			e := r.examples[promise][epoch]
			fmt.Fprintf(w, "BROKEN %d times in epoch %d: %s\n", e.count, epoch, promise)
			for _, why := range e.first {
				fmt.Fprintln(w, "   ", why)
			}
		}
	}
}

// PrintTables writes each epoch's measurements, and each promise's tally.
func (r *Report) PrintTables(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPOCH\tCONNECTED\tCOUNTED\tWAIT p50\tp99\tMAX\tFIRST p99\tLAG p99\tSERIES p99\tSIDE p99\tKB MEAN\tBUSIEST\tAT PROXY\tPROXY LATE\tCPU %\tRSS MB\tMAX")
	var marked, plain epochRow
	for _, row := range r.rows {
		row.print(table, fmt.Sprintf("%d\t%d\t%d%s", row.number, row.connected, row.counted, map[bool]string{false: "?"}[row.known]))
		all := map[bool]*epochRow{false: &marked, true: &plain}[row.plain]
		all.waits, all.bytes = append(all.waits, row.waits...), append(all.bytes, row.bytes...)
		all.firsts, all.lags = append(all.firsts, row.firsts...), append(all.lags, row.lags...)
		all.series, all.sides = append(all.series, row.series...), append(all.sides, row.sides...)
		all.proxied, all.cpu = append(all.proxied, row.proxied...), append(all.cpu, row.cpu...)
		all.resident, all.late = append(all.resident, row.resident...), max(all.late, row.late)
	}
	marked.print(table, "marked\t\t")
	plain.print(table, "plain\t\t")
	fmt.Fprintln(table, "\nTESTED\tVIOLATIONS\tPROMISE")
	for _, promise := range Promises {
		fmt.Fprintf(table, "%d\t%d\t%s\n", r.Tested[promise], r.Broken[promise], promise)
	}
	table.Flush()
	fmt.Fprintf(w, "\nOf %d answers, %d had figures that could not be tested, since no roll tells whom they count.\n", r.answers, r.unattributed)
	fmt.Fprintln(w, "A ? after COUNTED marks a final answer among them.")
	fmt.Fprintf(w, "In %d others only the histogram could not, since an export's epoch is in doubt.\n", r.inDoubt)
}

func (row *epochRow) print(w io.Writer, label string) {
	fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.0f\t%.1f\t%.2f\t%.2f\t%.1f\t%.1f\n", label,
		rank(row.waits, 0.5), rank(row.waits, 0.99), rank(row.waits, 1),
		rank(row.firsts, 0.99), rank(row.lags, 0.99), rank(row.series, 0.99), rank(row.sides, 0.99),
		mean(row.bytes), rank(row.bytes, 1), mean(row.proxied), row.late, mean(row.cpu), mean(row.resident), rank(row.resident, 1))
}

func rank(values []float64, q float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return values[int(math.Ceil(q*float64(len(values))))-1]
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}
