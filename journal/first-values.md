# When a first value is growth

[The earlier rule](running-totals.md) counted a series from zero if its process was young, or if the last page lacked it. Used as the docs showed, node_exporter
then gave 53,316,321 for an epoch's 1.3 million at full coverage, since it starts long after the kernel's counters do. An exporter whose backend came up late gave
9,000,000,000 for 100, and so did an OpenTelemetry instrument that observes a total. The opposite mistake had been mended a release before: an outage's first 5,000
errors are a new series, and had read 0.

These options were worked by hand against the cases. Only the last was built.

| rule | node_exporter | late backend | first 5,000 errors | a job that reports once |
| --- | --- | --- | --- | --- |
| Young process, or absent last time | 53 million | 9e9 | right | right |
| Always a base | right | right | lost, flagged | never counted |
| Only with the series' own start time | right | right if scraped; OTLP's observers have one too | lost without `_created` | right |
| Hold the value until a second point shows a like rate | right | right | lost if the burst has ended | never counted |
| **Evidence, and a believable size** | right | right | right | right |

No field of either format says whether a counter counts or observes, so some limit on size cannot be avoided. The limits follow the evidence: 1,000 a second for an OTLP
sum's start time, at least 10,000 for a series that appears in a process that was being read, and 100,000 a second for one that dates itself. They are chosen, not measured.
A value that is wrongly refused costs one flagged interval, and one that is wrongly believed is a wrong figure, so they are low. The price is that a new OTLP process with
a series above 1,000 a second has its first interval left out and flagged.

Go's client library gives each counter's creation time only in protobuf, which is why the scraper now asks for that whenever a counter is selected.

## The same total under another name

Size alone lets a small total count twice when it moves. Each way of moving leaves a trace:

- **Other labels.** A series of the metric that stood no higher vanished in the same report.
- **Another resource.** The metric's start time, to the nanosecond, is known from another sender.
- **Another start time.** A second process's first report covers one interval, and a moved start covers more. Keeping both starts as series of their own, which is right for workers
  that share a resource, would count a start that wobbles between two values twice for ever.
- **A start at each last point.** 10, 20, 30 is by the specification three resets, and in practice may be one total. The rise is growth on both readings, so that is added, and flagged.

A first guess was that the check for other labels could apply to every new series. With two workers on one resource, the first worker's series then looked vanished whenever the second
reported, and 4 of 120 seeded runs lost a first report. It now applies only if no series has the same attributes.

An exporter may also show 0 until its backend is up, so a series that has never left zero is held to the same limits.

## Fractions

Fractional growth used to be refused, because carrying it made 0.4 an epoch read 0, 0, 1. That left `node_cpu_seconds_total` at 0, which is worse. Counters with fractions would change
the wire format and the API's exact sums. One carry for each metric keeps the total right but moves units between labels, and one for each series lets a node's total be off by the number
of series. So the fractions of one write are added up, and the whole units go to the series that are owed most. Over 500 seeded epochs of 32 series, the total is never ahead and less than 1 behind, and no series is off by more than 1.

## Prometheus's own parsers

The text format already goes through `expfmt`. `model/textparse` from Prometheus 3.16 would replace about 290 lines for OpenMetrics and protobuf. Linked in and never called, it took the
program from 24.3 to 26.7 MB, and a lone idle agent from 16.4 to 17.2 MB resident to 17.6 to 18.1 MB (three agents each, after 30 s). The target is 16 MB. It also takes a whole
page as one slice, where the scraper streams up to 64 MiB in 16 KiB. It was not taken.
