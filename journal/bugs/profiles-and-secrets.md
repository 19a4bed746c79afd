# A revoked token's trace went on, and the profiles showed passwords

**Found by** the review of 78fb152.

**How it showed.** After a reload that removed an operator's token, its `/debug/pprof/trace` kept streaming, and kept the new token from taking one.
`/debug/pprof/cmdline` showed the passwords in `--scrape` URLs.

**Causes.** A reload ended only the requests that needed the right to read, and a profile needs the operator's. The command line was served as it stood.

**Fix.** Every GET but a probe is held with the right that it needs, and a reload ends those whose token has lost that right. `cmdline` gives only the program's path:
hiding just the passwords would have missed secrets in a URL's path or query.

**Tests.** `TestARevokedOperatorsTraceEnds` and `TestProfilesShowNoFlags`.

**Cost.** A profile counts as a reader, so it gets 429 while readers fill their memory.
