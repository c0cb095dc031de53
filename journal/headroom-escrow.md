# Headroom escrow

## Problem

No PoP may receive more viewers in any sliding 10 s window than it advertised, while several edges admit viewers with no
round trip, over links that lose, duplicate and reorder. The first three seconds of an incident decide most stalls, so
tokens must already be at the edges.

## Options

| Option | Result |
|---|---|
| Ask the agent per move | Adds a round trip to a reply that has to be immediate. Rejected on paper. |
| Separate grants, each with an interval, returned when unused | An edge has to hold the next grant before it returns the last, so idle edges tie up twice their standing tokens, and returns need identifiers. Rejected on paper. |
| One cumulative limit per edge and PoP, replaced by each reply | Duplicates are harmless by construction, and standing tokens are counted once. Chosen. |

A granted token counts in *all* windows until the edge accounts for it; only used tokens are placed in time. That is
slightly conservative, and makes the check one subtraction.

## Numbers

Three edges with skews of -250, 0 and 250 ms spend all that they hold at random moments, with 20% loss, 20% duplication
and up to 600 ms of delay, while the advert changes at random every 15 s on average. Over 100 seeds of 2 minutes no window
is exceeded, and 66% of the advertised headroom is used. The rest goes to the 15 s start-up, to the 14 s for which a low
advert binds, and to the landing interval, which stretches a window from 10 s to about 12 s.

## A missed report

A PoP is judged by what it advertised, not by what its agent received. So a gap in the reports cannot be bridged with the
last value: the lost report may have said 0. A gap is also what an agent sees when it wakes beside its replacement. Both
cases share one rule, that everything up to the next report's windows counts as granted, and clients retry reports in
order so that a short outage leaves no gap.

A PoP that was down made no reports, and its last one stood. Only the PoP knows that, so a report may name its predecessor. The agent then bridges
the pause, unless it was itself blocked just before: a replacement that got a copy of the last report would otherwise grant beside it.
[guard-costs.md](guard-costs.md) has the gain.
