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

## Real reporting

The rule above assumed a report each second, on time. On real processes, one report in ten made 0.6 s late stopped admission for good:
each long interval restarted the 15 s block, because a blocked agent ignored `previous_at_ms`. Reports every 2 s did the same.

The cause was that one mechanism, the unbroken run of reports, did two jobs. It told the agent the limit, and it proved that no other
process was granting. The two are now separate.

**The limit.** A periodic advert binds from the moment that it is made, so no design can admit through a loss or a 5 s delay: the missing
report may say 0 for windows that have begun. Only a different contract helps. An offer binds until a later one is acknowledged. A raise
takes effect at once, since no outstanding token can break it.

**The grantor.** A takeover now counts from the first report that was made after the process first heard from the PoP. Only earlier
ones can have gone to another process as well. Pauses after that are harmless.

Share of the time in which an edge gets tokens, over 10 minutes (`TestAdmissionSurvivesRealReporting`). Before, the offers were sent as periodic adverts.

| Reports | Before | Now |
|---|---|---|
| Periodic, one in ten made 0.6 s late | 0 | Over 0.999 |
| Periodic, every 2 s | 0 | Over 0.999 |
| Offers, 10% lost, the rest up to 5 s late | 0.06 | Over 0.999 |
| Offers, always 5 s late; or every 20 s | 0 | Over 0.999 |

With 1,000 simulated viewers, the mean of the first 400 arrivals after a surge or an outage took 1.01 and 1.03 times as long with lost and late offers as with
perfect ones (three seeds each).

Two holes in the old rule turned up on the way. It ignored a `previous_at_ms` that revealed a loss between two reports under 1.5 s apart. And its horizon assumed
half a second between reports, which a late report followed by a timely one breaks. The horizon is now 0.5 s shorter.

The price of a lifetime is a longer takeover: 23 s for 10 s offers, against 15 s. Edges could shorten it by confirming that they have left the old process. That is not built.

## A PoP that never reports

Nobody names the grantor of a declared headroom. These options were compared on paper.

| Lessor | Result |
|---|---|
| None: primary and standby each grant half | Two processes under one name grant twice, and the edges must merge two stocks. |
| The ledger | Admission would stop with the ledger, which it must not. |
| A majority of the PoP's edges | One dead edge of two stops admission. |
| Each edge, for its own share | Safe in any partition of agents, and loses only a dead edge's share. Chosen. |

The lessor is a name, and two processes can have it. In 14 of 100,000 fuzz seeds they leased one share to both agents, with up to 1.5 times the
headroom as a result. The agents now exchange their leases in heartbeats, and the later lease's takeover counts from the earlier one's last renewal.
That failed if the agents were also partitioned: a scripted run had 9 arrivals for a headroom of 6. Each side sees what it would see if the other had
crashed, so at first only a quorum seemed able to choose between them. But nobody has to choose. An agent grants over half of the headroom only while its peer
confirms that it has yielded each share, and has no token of it left. The price is half of a declared headroom while one agent is dead, and for 15 s after
its crash. The ledger as a third voter would keep the whole, but would admit nobody while it and one agent are down.

## Arrivals that land late

One run in ten on real processes had 1.26 times a gated PoP's `headroom_kbps`. The first guess was a ceiling that rose within the first 10 s. The log
refuted it: until the last millisecond before the violation, the window held 294,690 of 300,000 kbit/s, so the weights were right and the times were wrong.
Two requests made 16 ms apart were answered within 1 ms of each other, 0.8 s later, as requests are that share one size request to the origin. The agent counts an
arrival for 1.25 s from its admission, and nothing bounded the time from there to the first segment. With an origin that stalls for 3.5 s at the first joins,
the same workload on real processes had 2.00 times the headroom and 1.85 times its bitrate. After the fix it had 1.00 and 0.71 (one run each).

The same kind had three more members, all found by reading:

| Fault | Fix |
|---|---|
| A player is admitted with its manifest, and requests a segment up to 15 s later. | As for the slow origin: an admission expires after 1 s, and the gate asks again. The agent counts the session in the additional windows only. |
| A check whose answer was lost is repeated, and was free for 10 s, even at a higher ceiling. | The same count. A higher ceiling counts anew. |
| A module with a full buffer takes a move, and requests its next segment up to a segment later. The simulator counts a move at once, and so could not see this. | The module requests one byte at once. A longer landing time would cost every PoP headroom, and a periodic advert is known for only 4 s. Asking again would take two tokens a move. |

Without substitution, the gate also kept only the advised rendition at the counted ceiling, and not the bucket's rate.

## Acknowledgements that are lost

`steer up` on an overloaded machine had 1 or 2 arrivals at each of three PoPs in windows for which they had recorded no offer. The history was not kept.
Reading found two causes. The agent acknowledged only the newest report of a retry, so a PoP whose request had timed out never learned of the others. And
the simulated PoP wrote an offer's expiry after waiting 3 s for the next acknowledgement. The agent now repeats its answers, and the PoP waits for them.

## Agents that are half cut off, or doubled

An agent that no edge reaches answers 503, which existing reporters already treat as a reason to fail over. It does not if its peer reaches no edge
either: when all edges are dead, a failover and its reversal would only add a takeover. It records the reports in either case.

The first fence between two processes of one name went through heartbeats to the peer agent, and failed its test. A link needs a round trip, and the
peer's answers went to the older process, so the newer was never heard. Now edges name the processes that answer them, and the peer relays the newest to the other edges.

## Bitrate limits

Holding an arrival's ceiling at the edge was not enough: `scenarios/field/herd.yaml` with 20,000 viewers exceeded `headroom_kbps` in 46 adverts. A gate admits
a failover or a resumption at a time that no edge knows, and the edge's next directive raised it. So the gate holds the ceiling that it admitted, too. The same run then had no violation.

An edge holds the ceiling of a session that it adopts only where the PoP limits bitrates. A restarted edge, and a restarted agent with no report, took
their ignorance for the absence of a limit: fuzz seed 6464 raised an arrival from 365 to 7,800 kbit/s. Both now assume a limit until they know of none.

## A move that is repeated

For 6 s after a move, a reply named the target again if the poll still named the previous path. A standard player that has banned the target ignores
the first reply, and follows the second if its ban ends in between, 4 s after its token. In `scenarios/field/peering.yaml` with 100,000 viewers and
seed 3, that was 1 of 176,103 directed arrivals. Never repeating a move would send back every player that is slow to name its new path, so a
repetition now takes another token. Without one, the reply names the path in use.
