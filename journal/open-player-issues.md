# What was tried for the open issues of players and gates

A model-run audit found these known issues with neither an attempt nor a proof in the journal. The others have theirs in their own files.

## shaka-single-pathway

Shaka Player 5.3.8 keeps the MPD locations of its last steering reply, and consults steering for the next MPD only if it has more than one. This is the player's own fault: the test's player has no module.

| Attempt, by editing the reply in a real player | MPDs in 15 s after its PoP had died |
|---|---|
| None | 0 |
| A clone of the only pathway, in `PATHWAY-CLONES` | 0 |
| The only pathway listed twice | 7 |

The last works, but a list with repeats is invalid for other players, and all get the same reply. Listing a forbidden or unpaid PoP would break the override or the cap. An MPD with `$Number$` templates and no timeline plays on without reloads.

## videojs-expired-exclusion

`excludeThenChangePathway_` of video.js 8.24.1 excludes a variant of the previous pathway only if it has no `excludeUntil`. An error sets that member, and nothing in a steering reply clears a finite one.
So only the page can. [The module's record](player-module.md) has the measured workaround.

## module-without-edge

A token says when a session was admitted, but a page can start it much later, and a browser has no trusted clock. Without a gate, only an edge can count that arrival, and only its reply states the bucket.
A module that started unasked would therefore exceed the headroom whenever many pages start late during an outage. The same holds for a failover or a resumption.
Behind a self-run gate a start is safe, and [the module now makes it](bugs/module-start-without-edge.md).

## ungated-failover

A stock player and a CDN without a gate exchange these requests with no node between them. steer can only omit a fallback from its lists. Listing one for only as many players as the headroom permits
would leave the rest on a dead PoP, and [two of the players take unlisted pathways](bugs/unlisted-pathway.md) anyway. A resumption needs no list at all.

## videojs-disabled-subtitles

It is [the player's own](bugs/videojs-disabled-subtitles.md).

## starved-network-process

A page sees the same from a starved network process and from a collapse of its own link: no byte from the PoP, and no reply from the edge. The second needs the abandonment.

An attempt kept a download without bytes until an edge had answered. The expected failure then passed. It was not kept: a viewer whose link has collapsed would wait for its top rendition, and the
late reports, which cause the moves, would remain.

## undeclared-module-reloads and floor-overhead-without-edge

Take a cap that pays exactly the admitted floors, and a lowest rendition at its declared peak. Any byte of a manifest beyond that exceeds the cap, so it must delay a segment. a8c4d8d played on because it exceeded the cap.
A larger reservation must be made at the join, before any node has seen that session's manifests. `encoding.reload_kbps` and `peak_ratio` are that reservation.
[Two fixed ones were tried](bugs/floor-overhead-without-edge.md).

## overhead-without-ledger

Refusing a first overhead would stall each joiner of a DVR stream for the whole outage of the ledger, as [it does without an edge](bugs/module-dvr-stalls.md), although the allowance has the money. [Raises at a gate](bugs/overhead-without-ledger.md) are now refused.

## retired-pop-host

While DNS moves a host, both PoPs serve it, and their lines can be equal in every field. No rule on a line, not even with the time of the retirement, gives both the right PoP.

# Rules that a review called special cases

| Rule | Outcome |
|---|---|
| `Chrome/` in [a cut behind the live edge](bugs/dvr-ceiling.md) | Kept. The cause is a decoder's capability, and a request shows only its user agent. Without the check, either untested decoders get a change of parameters, or Chromium gets its cut late again. |
| [Logpush's message](bugs/logpush-validation-request.md) | Replaced by a list of whole messages. |
| `mayBeRefusal`, for a manifest's 404 | Kept. A segment can expire, and a manifest cannot. One rule for both failed three tests of the module, among them the recovery from an expired segment. |
| `hasUnescapedReading` | Kept. [Two servers write the same row for different bytes](bugs/log-literal-quotes.md), and this finds exactly such rows. |
