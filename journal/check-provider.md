# Checking a provider's set-up

## Problem

A CDN without the gate needs five things: the rewrite of `/s/TOKEN/`, the signature, the rules for shared playlists, a log and a meter. Most mistakes in them show no error. A CDN that verifies no signature, or takes
playlists from the packager, plays as well as a correct one. A model that set up nginx and Varnish from the manual had no command to check either.

## Choices

`steer check-provider` (aae3ae5a) plays one passive session through each PoP. No other design was built, and nothing was timed.

| Part | Evidence | Why that |
|---|---|---|
| Rewrite | The manifest has no placeholder left. | A player with `@TOKEN@` in its steering URL plays, but is never steered. |
| Signature | A URL whose expiry is a second later is refused. | Every scheme signs the expiry, so one test covers all four. |
| Playlists | The header `Steer-Playlist-Source` of each variant names an edge. | The standby and the packager serve valid playlists too. |
| Log | The PoP's newest line reaches the time of the check's requests. | The status needed only one time per PoP, and no search for a line. |
| Meter | The counter rises by at least the bodies, which are requested uncompressed. | A counter that is recent but counts too little lets the bill pass the cap. |

Other viewers' lines and bytes can satisfy the last two, so the check proves most on an idle PoP. Of DASH it requests only the MPD.

`TestProviderIsSetUpAndCheckedByCommands` breaks the printed nginx configuration in five ways, and requires the right part to be named each time.

## What failed

- The printed configurations answered a `probe_url` with 404, because they served nothing outside `/s/TOKEN/`. The same commit fixed that.
- `log_delay` made a log the meter, but the check still waited for a reading. It failed a correct provider whose log came after 68 s. The log now passes as the meter if it arrives within `log_delay`, and the default timeout includes that.
