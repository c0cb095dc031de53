# A progress timeout for players without the module

**Problem.** Most stalled time belongs to players without the module, and much of it is the wait for a hung request. The manual gave each player a total timeout of 4 s.
That fails a slow link that still delivers, takes 8 s with hls.js's retry, and never moved video.js off a hung PoP.

**Options.** These are from the players' sources, and from `TestStockPlayersLeaveAHungOriginAfterTheProgressTimeout`.

| Player | Its own settings | What `web/failover.js` adds |
|---|---|---|
| hls.js | A timeout to the first byte, and a total one. It retries, then tries each rendition, and fails for good once every pathway has failed within 5 minutes. | A progress timeout, an immediate change of pathway, and an end of the bans when all have one |
| dash.js | `fragmentRequestProgressTimeout` starts only at the first byte. It never bans an MPD's pathway, and requests no MPD after a failed one. | The same, and a new request for the MPD |
| Shaka Player | `connectionTimeout` and `stallTimeout` suffice, but are fixed. | Their adaptation, and ten attempts for a gate that holds an arrival |
| video.js | A total timeout, after which it only lowers its rendition | A progress timeout, and an immediate change of pathway |

So settings alone serve only Shaka Player, and the file is code. [The manual](../docs/players.md#failover-times) has the times: 2.0 to 2.6 s.

**Why 2 s, and why it adapts.** A new TLS connection takes three round trips, which is 1.8 s over a satellite. 1.5 s was not run. A fixed timeout would leave a viewer beyond it with no playback at all, so it is
twice the last time to a first byte, and doubles after a timeout.

**Cost.** A player no longer leaves a PoP that is slow but delivers, which the total timeout of 4 s did. Only steering moves it then. The file uses internal interfaces of three players.

**What failed.**

- `refreshManifest` of dash.js does nothing after a failed MPD. The player stalled for the remaining 88 s of the test. The file calls the updater itself.
- After 14 s in which every pathway hung, video.js played on without reloading its audio playlist, and then stalled for good. It had returned to its first pathway before the second answered.
- Shaka Player took 48 to 51 s to leave a PoP that hung in a body. The guess was that it knows one URL for each segment, and 20 lines that added the others changed nothing. The cause was the test: its only other PoP was
  still under Shaka Player's ban of 60 s from the phase before. With three PoPs it takes 2.1 s, and the lines are deleted.

## Shaka Player's late raise in the browser tests

On a busy machine it took a raise up to 22 s late. It bans its variant for 30 s if 15% of the frames of 2 s are dropped, which is three frames of the test's stream. A log of its bans showed one at the start of two players in four,
and two at once under load. With dropped frames injected for 10 s, two players with the default took the raise 12.2 and 13.4 s late, when their bans ended. Two with `abr.droppedFrames: false` took 3.7 and 6.5 s, on a single core.
The test page now sets that. `failover.js` does not, because the ban protects a weak decoder.

## The testbed's provider outage

With steer, 45 stock players stalled for 0 ppm in three runs, at 2,040 to 2,200 kbit/s. Without it they stalled for 32,300; 20,300; 21,700 ppm, at 2,650; 2,660; 2,630 kbit/s.
The first unsteered run gave 45,600 ppm: all viewers of the dead PoP had the same first fallback. That flattered steering, so the lists now spread them.

The default scenario was not run again. With total timeouts of 4 s, and the module in both arms, it gave 11,300 to 14,000 ppm without steer and 460 to 1,520 with it, at 2,510 to 2,540 and 2,400 to 2,520 kbit/s.

## A progressive hls.js stalled for good after an abandonment

One of five runs of `TestModuleFollowsTheCeilingOnVariedPages` on two cores showed it. The module had abandoned a segment whose initialization segment was still loading. When that arrived, hls.js aborted
the next fragment, and then waited forever for the rest of a chunk that its worker was parsing. The module now aborts the initialization segment too. Three attempts to reproduce it failed: the abort must fall within the parsing.
With that order forced, three players of three stalled without the fix, and none with it. The single wait of 414 ms of dash.js in that test did not recur in six runs.

## One failed start of Shaka Player

`TestStockPlayersLeaveAHungOriginAfterTheProgressTimeout` failed once in ten runs. Its logs show a 404 for `shaka-player.compiled.js` in both Shaka pages, so no failover was tried.
That checkout's `web/node_modules` was a link to another checkout's, where `npm ci` probably replaced the files at that moment. Ten runs with a directory of its own passed.
