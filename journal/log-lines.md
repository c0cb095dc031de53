# Reading and identifying log lines

## The problem

Of six cases from vendors' formats, none counted its spend, and two got status 200. The column parser searched each row for a second reading that a viewer might have forged,
in 366 lines, and still refused some correct rows. Three rules guessed a line's identity or PoP. All six cases now count exactly.

## Columns

| Option | Result |
|---|---|
| Keep the search | It refuses a row by its content, so a viewer can hide its own bytes from a correct CSV log. |
| Require `escapes_quotes` | Sound, but stored settings and every existing format with a comma or a pipe lack it. |
| No quoting unless declared | An ordinary CSV row with a comma in its user agent becomes invalid. |
| Ignore unnamed columns if the separator is a tab | A server that quotes a tab instead of escaping it could be forged, even with every column named. |
| **Quoting by default, and an exact column count wherever unquoted text of a viewer precedes a used column** | Chosen |

The cost: a format with unnamed last columns may have to name them. A server that escapes neither separators nor quotation marks must now declare `escapes_quotes: false`, or a
viewer can forge its row. No parser can read both that server and a correct one, because [they write the same row](bugs/log-literal-quotes.md).

I first dropped the choice between the two escape styles too. The seeded test then found correct CSV rows that had a reading in both. A style under which some quotation mark is outside every quoted
column now loses.

## Lines without an identifier

Two bodies `a x` and `x b` are either four requests or three with a repeat. The edge sees the same bytes, so this is a contract, not a deduction.

| Identity | A second split between bodies | The same body again | A growing file, from its start | Overlapping ranges |
|---|---|---|---|---|
| The text and its count in the body (before) | Loses equal lines | Once | Once | Once |
| The whole body | Right | Once | Many times | Twice |
| **The text and all lines before it** | Right, unless both bodies start alike | Once | Once | Twice |

A vendor splits at any line and repeats whole bodies, and a script that posts ranges can log an identifier. The running hash also replaces a map.

## A host's PoP

The PoP depended on the present settings, so a repeat after a retirement counted for a second one. Refusing a reused host would leave the deployments that have one, and swapped hosts, wrong. The settings
now record the time of each change of a PoP's URLs or of `retired`, and the line's time selects the PoP. Changes before this release have no time, and count as before every line.

## Events of a wrong clock

The smallest delay of a session stood for its clock's offset, with three rules for backlogs and clocks that are set back. Now each event bounds the offset from both sides: it was made after its token, and before it
arrived. A clock that may be right is believed. Any other gives the earliest possible time.

A stream that is 30 s late from the first was fresh with a clock that is an hour behind or ahead, and no longer is. The cost is that a wrong clock's events are unused if the first one at an edge comes over about 7 s after
the token, as after a failover. A clock that is ahead by as much as its events are late still looks right. Believing no clock would end that, and the use of all events after a failover with it.

## Logs that are a day late

Not solved. A window's samples must be kept to recognize a repeat, and [three windows of 140 PoPs take 602 MB](bugs/log-samples-pause-ledger.md), so 26 would take about 5 GB in each ledger. Keeping only the deliveries saves at most
half for a sender that posts every second. Such lines were dropped with status 200. They are now `uncounted`, and a body of nothing else gets 400.

## Sources

Akamai's DataStream reference says that `bytes` includes the overhead on HTTP/2. Fastly's HTTPS logging guide has the challenge, Firehose's endpoint specification has port 443 and the 3 minutes, and CloudFront's guide has the 24 hours.
No vendor's service was run.
