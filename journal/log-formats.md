# The formats of logs

## The problem

A line was split at every blank, and each record of a file was a line. Real writers break both assumptions, and nothing was flagged.

| Writer | What came out |
| --- | --- |
| nginx, with a space in a user's name or a path | 11,000 bytes of 25,157, and a status of `HTTP/1.1` |
| containerd, which cuts a line at 16 KiB | One request counted twice |
| rsyslog's `message repeated 9 times` | 2 lines of 10 |
| HAProxy's -1 in a JSON format | A median of -1 for 50 |

nginx 1.22, HAProxy 2.6 and rsyslog 8.2302 were then run with odd requests, and their lines are the tests' fixtures. They showed three more things.
HAProxy cuts a line at 1,024 bytes, so its request has no closing quote. nginx leaves brackets in a user's name unescaped. rsyslog keeps only 800 bytes of a repeated message, and still closes its bracket, so such a repeat is flagged.
The runtimes' records are written from their formats: no runtime was run.

## Libraries

A whole line took 540 ns before, from text to a request's body.

| Library | For one line | Verdict |
| --- | --- | --- |
| `satyrius/gonx`, for nginx | 2,570 to 2,780 ns | Too slow, and it needs the format stated |
| `leodido/go-syslog` | 990 to 1,070 ns | It also refuses a line with no `<PRI>`, which is how files have them. |
| `jsontext`, for Docker's strings and for JSON | | Used |

## Choices

| Question | Chosen | The other way, not built |
| --- | --- | --- |
| Is the format stated? | No. A date of the form `[10/Jan/2027:` marks both access formats, and a user's name has no colon, so it cannot forge one. | A `--format` flag leaves every existing command wrong, and a container's log mixes formats. |
| Do words keep their numbers? | A date stays two words and a request three, as in awk. So `7` and `9` mean what they did, and no longer move. | One word for each would have moved the manual's own example. |
| Where does a position lie, in a line of parts? | Anywhere. A line counts with its last part, and a restart finds the first ones in the 256 KiB before its position. The position has their length, so a part that has gone is a fault. | A position before the first part must hold back the other stream's lines, for ever if the last part never comes. It also cannot span a rotation. |
| When is -1 no number? | In a field that is a duration by its unit or name, until that shows another negative number. | Always would drop a temperature of -1. Never needs a flag that nobody knows to give. |

One line stays ambiguous: `CLIENT - ann shop [DATE]` has a user with a space, or a further column. It is read as a user. Names are right either way, and a number after it is off by one in such a custom format.

## Speed

`BenchmarkLines`, in ns a line: the least and the median of 25 alternating runs on a busy virtual machine.

| Format | Before | After |
| --- | --- | --- |
| Combined, by number | 541, 944 | 527, 981 |
| Combined, by name | | 581, 962 |
| HAProxy | 578, 1,124 | 596, 998 |
| logfmt | 967, 1,552 | 653, 1,031 |
| JSON | 1,041, 1,992 | 872, 1,454 |
| logfmt in the CRI's format | 1,001, 1,718 | 732, 1,271 |

The first version was a quarter to a half slower. Keys and values of JSON are now parts of the line and not copies, lines share a block of memory, and whole numbers are written without the float's formatter. These were measured only together.
The garbage collector's write barriers are the largest cost left, at 15%.

The whole command, on two million combined lines and five alternating runs, did 701,000 to 887,000 lines a CPU second before, and 716,000 to 940,000 after. That leaves out the agent's share.

## Text that a client chose

nginx and HAProxy were later sent 55 odd requests each, over HTTP/1.1 and HTTP/2. The wrong guess had been that HAProxy encodes all that it captures: a cookie keeps its blanks, quotes and braces.
The true end of the cookies is the last place where the termination state comes just before a brace or a quote, since headers and the request can hold neither.

Two lines cannot be read by themselves. `CLIENT - - x [DATE]` has the user `- x`, or a further column. `[DATE] "a.b" 200` has a bad request, or a host.

| Option | Verdict |
| --- | --- |
| Always a user, and always a request | It moves the numbers of custom formats that work today, some with no flag. |
| Always a further column | Any client moves the numbers of the standard format. |
| Learn it from the log's other lines | Chosen. One line with two dashes shows that there is no further column, and no client can forge that. Requests go by majority, since a client could forge one in a column that it fills. |

A follower learns from the lines before its position. In a new log or a pipe, such a name in the very first line is still misread by number, and the first plain line then flags that. Names are right either way.

That choice was wrong: a log's format can change, and then the numbers moved with no flag. [What replaced it](bugs/custom-formats-whose-words-moved.md) reads such a line as further columns, and uses the other lines only to flag it.

A server's other messages are known by a list of their beginnings. Passing over every line that is no request's was rejected: one request quoted in an application's log would silence the rest.

`BenchmarkLines`, in ns a line, the least and the median of 41 alternating runs on a busy virtual machine:

| Format | Before | After |
| --- | --- | --- |
| Combined, by number | 833, 1,134 | 849, 1,160 |
| Combined, by name | 919, 1,296 | 913, 1,225 |
| HAProxy | 892, 1,204 | 874, 1,183 |
| logfmt | 941, 1,347 | 980, 1,388 |

The first version was 9% slower on nginx's lines and 35% on HAProxy's, by the medians. It looked for the date twice, and kept strings where offsets do.
