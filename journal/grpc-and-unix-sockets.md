# gRPC and Unix sockets

Containers reach an agent in two ways that it lacked. An OpenTelemetry SDK that was left at gRPC got no HTTP/2 from it, and nothing showed in the status. DogStatsD's clients expect a mounted socket.

## gRPC without its library

OTLP's metrics are one unary method: five bytes before the message, and a status in the trailers. net/http's HTTP/2 was linked in already.

| Build | Stripped binary | Resident | Private |
| --- | --- | --- | --- |
| Before | 21.21 MB | 19,268 to 19,664 KiB | 2,816 to 3,024 KiB |
| The method over net/http (chosen) | 21.24 MB | 18,952 to 19,204 KiB | 2,728 to 3,044 KiB |
| An empty grpc-go 1.85 server | 26.12 MB | 22,940 to 23,304 KiB | 3,152 to 3,408 KiB |

These are `VmRSS` and `RssAnon` of three lone agents of each build, without cgo, after 35 idle seconds. The last build only called `grpc.NewServer().Serve`, so there is no design to keep.
The library costs 3.6 MiB on every machine before it serves anything, and its own server would need the tokens, the certificate and the ceilings a second time.
With net/http only the framing differs, behind `otlp.transport`, and every port takes both kinds.

- **HTTP/2 serves only OTLP.** Readers are charged and revoked by the connection, which assumes one request at a time. TLS prefers HTTP/1.1, so browsers and Prometheus stay on it, and a client that offers only `h2` gets that.
- **The wait before a retry is sent twice.** OTLP puts `RetryInfo` in the status's details. Python's exporter, by its source, reads the trailer `google.rpc.retryinfo-bin`.
- **A wrong guess:** that a connection buffers at most one window for each running handler. Bodies can arrive before their handlers start, so the charge now allows for all 16 streams.

6,400 calls that each stated 8 MiB and stalled after 100 KB took the agent to a peak of 254 MB before that change and 242 MB after, one run each, which shows no clear gain. A small write got through meanwhile. The same calls over HTTP/1.1 took it to 436 MB.

Go's SDK and the Collector are in the tests. Node's SDK, with no endpoint set, had 4,479 of 4,479 counted. Python's and .NET's have not been run.

## The standard ports are a flag

Opening 4317 and 4318 by default, and going on if they are taken, would need no setting. But a Collector on the same machine then fails whenever the agent starts first, and the docs describe just such a Collector.
So it takes `--otlp localhost`. The DaemonSet has a network of its own, and opens them.

## A Unix socket counts no loss

The kernel counts what a full UDP socket discards. A full Unix socket returns `EAGAIN` to the sender instead, and a sender that never waits drops the datagram. The figure would be short and pass for whole.

Each datagram has its time of arrival, so the reader can tell what the socket held then: all that it read later. If that reaches the queue's length, or a sender's usual buffer, the epoch is flagged.
A sender that never waits wrote 200 bursts of 50 one-line datagrams, over 11 epochs:

| `net.unix.max_dgram_qlen` | Accepted | Counted | Epochs with loss | Epochs flagged |
| --- | --- | --- | --- | --- |
| 10, Linux's default | 7,584 | 7,584 | 11 | 11 |
| 512 | 10,000 | 10,000 | 0 | 0 |

The price is a false flag when the sender waited and lost nothing. A sender that shrinks its own buffer can still lose datagrams unseen.

Senders have no address either, and two that set one gauge must be noticed. The socket gives the process id, but as zero across PID namespaces. Such a gauge is refused unless it names its container.

A stream socket has no such queue and tells senders apart by itself. It was not built: it gives no time of arrival, so an agent that had been paused would put old lines in a new epoch.

The DaemonSet's socket is a component that one adds. It needs a folder of the host's, which would take every installation out of the `restricted` standard.
