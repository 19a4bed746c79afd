# What the code assumed of its formats and sockets

An earlier check of Server-Sent Events and UDP had read the code and found little. This one read the sources and
then tried each assumption: udp(7), ip(7), socket(7), ipv6(7) and Go's `net` documentation; the HTML standard's
sections on parsing and interpreting an event stream; StatsD's `metric_types.md`, Datadog's datagram format and
its agent's parser; Prometheus's exposition formats and OpenMetrics' text format. Each fault that was mended has a test that failed first.

## UDP

| Assumption | Held? |
| --- | --- |
| A send does not wait | No. With the link held still by `tc`, the node's mutex was held until the test gave up after 20 s. |
| What the kernel discards is counted | No. Of 500 datagrams to a paused agent, 19 were accounted for, on either socket. |
| Any interface's address will do to advertise | No. `net.InterfaceAddrs` lists interfaces that are down. |
| An ICMP error does not fail a later call | Yes, although udp(7) says that it may. ip(7) is right: only with `IP_RECVERR` or `connect`. |
| A datagram that is cut to the buffer is refused | Yes. The buffer is one byte longer than the largest. |
| IPv4-mapped addresses are one with their IPv4 form | Yes, in `--bind`, `--advertise`, `--join` and as a source. |
| A reply may leave from another address than was asked | Yes, also between two namespaces with two links each. A welcome names the address that was asked. |
| `0.0.0.0` means IPv4 | No, Go opens both families. Fleets may rely on that, so it is documented and not changed. |

Loopback hid the first fault: it frees the send buffer at once, so no run on one machine had ever filled it.

Three ways to send, with the buffer that a kernel grants by default, in a network namespace. The burst is 1,500 large
datagrams on a link of 100 Mbit/s. The dead peers are ten addresses on the local network that answer no ARP request
and get 40 datagrams each, which stay charged to the socket until the kernel gives up. One run each:

| | Burst: mutex held, and arrived | Dead peers: mutex held |
| --- | --- | --- |
| Wait for room, as before | 134 ms, 1,500 | 6.1 s |
| Drop what does not fit | 7 ms, 279 | 2 ms |
| Send at once, or else queue | 14 ms, 1,500 | 2 ms |

The last is shipped. It starts no goroutine until the buffer is full. The queue first held 2,048 datagrams, which was a
guess. A counter in 1,000 agents with 80 metrics then showed how deep it would get at 100 Mbit/s: past the kernel's buffer
in 165 agents, and past 2,200 in five, up to 7,035. That run's cold start was a storm of retries, and in no later epoch did
an agent send over 3 MB, or 2,400 datagrams. So it holds 4,096, which is 5 MB while it lasts. Dead peers can still
take the whole buffer from live ones for a few seconds; only a larger `wmem_max` helps there.

`SO_RXQ_OVFL` looked like the way to count overflows, since StatsD had it. But the count rides on the next datagram
that finds room, so the losses of a burst that ends in silence never showed. The old test sent a further datagram to
get round that. `SO_MEMINFO` gives the count on demand, and costs gossip nothing for each datagram. StatsD keeps
`SO_RXQ_OVFL` for the one thing that it alone tells: where in the stream the gap is.

A queueing discipline that is full drops without an error unless `IP_RECVERR` is set. That option would also let one
peer's ICMP error fail a send to another, so those drops stay uncounted.

## StatsD

Three inputs gave a wrong figure with no word about it.

- A change to a gauge that came late was refused, but the next change was then added to the old value: 100, a late
  +50 and +1 gave 101 for good. A late line now moves the running value.
- The same after an overflow: 501 changes of +1 gave 19. Every gauge must now be set again after a gap. The price is
  that a sender of nothing but changes is refused until it does, as after a restart.
- `a,peer=db:5432:1|c` added 5,433, because Datadog's packed values met Influx's tags. It is refused. The same timer
  line is still two observations, since the manual had promised both forms for distributions.

Datadog's agent ignores fields that it does not know, and empty values. Here they are refused by name, which stays:
an unknown field may change what a line means, as `T` did.

## Prometheus

The scraper asks for text 0.0.4 and assumed that it got its oldest form.

- `{"n",a="b"} 1` is a series of `n` too. It was passed over, and a sum of 70 came out as 50.
- OpenMetrics failed on a timestamp in seconds, and a page without `# EOF` was taken as whole.
- With no `Accept-Encoding`, a server may compress. The status then blamed the selection.
- A summary's quantiles were taken for a counter.

Left as they were: `_created` is not used to find a reset, several points of one series fail the scrape as a
duplicate, and a histogram's `_count` or an OpenMetrics `_total` may be chosen as a gauge, which gives its true value.

On the way out, `--network` was the one label that nothing checked for UTF-8, and `promtool` refused the whole page for it.

## Server-Sent Events

The agent's stream was right: Chromium's `EventSource` read it, and resumed after a kill. The Go client took each
`data:` line for an event, and failed 10 of 16 forms of stream. The dashboard kept what it held after a reconnection,
although a stream does not replay, so it could show an answer that had been replaced.
