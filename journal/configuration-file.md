# The configuration file

Flags and variables cannot describe a log with several metrics, and variables hold lists badly.

## The flags read the values

| Option | Why, or why not |
| --- | --- |
| A struct with YAML tags | Each setting would have a second name, default and parser, and a new flag could miss the file. |
| A library that binds files to flags | It is one more library in every agent. Values that pass through YAML's types also change: `1.10` becomes `1.1`. |
| Give each scalar's text to its flag (chosen) | One parser for each setting, and the YAML library was linked in already. |

Only the last was built. The build that has it and the Unix socket is 0.11 MB larger, with no change in idle memory that three runs could show.

Many values are checked only as the agent starts. Those errors name their flag, so the file adds the line of the first flag that an error names.
The guess that all of them did was wrong: of 19 trial files, the errors for the name, the region and the expected count named none, and nor did the epoch's. They do now.
The YAML library gives no line for a syntax error in the first one, or for an unknown anchor.

## What a reload takes

It reads the file into a fresh set of flags, so a bad file changes nothing. It compares the rest with what the agent started with, so the notice of a needed restart ends when a change is undone.

The logs, the token files and the log level can change. `label`, `drop-label` and the rules for names look as harmless, but a gauge that is set before and after such a change would be two series in that epoch, and count twice.
The seeds take part in deciding whether a fleet is whole. A restart already handles both, so they wait for one. Scraped targets have `--scrape-file`.
