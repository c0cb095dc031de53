# video.js lost its subtitles after a failover (open)

A model-run test of real players suspected it. These are runs of video.js 8.24.1 in Chromium, 40 s after the event:

| Run | Subtitles | Second audio language |
|---|---|---|
| Steered, and its PoP dies | Off | Back at the default |
| The packager's own playlist, and its PoP fails for 3 s | Off | Back at the default |
| Steered, and its PoP is drained | On, from the new PoP | Not run |
| Steered, its PoP dies, and the page has `restoreSubtitles` | On, from the new PoP, in 3 runs of 3 | Not run |

**Cause.** `onError.SUBTITLES` in its `media-groups.js` disables the track at the first failed playlist or segment, and `onError.AUDIO` selects the default track. No manifest or steering reply can enable a
track, and a dead PoP fails a request before any steering can act.

**Workaround.** The demo's page shows the track again after 1 s, if the handler of a response has disabled it. A viewer's own choice comes from no such handler.

**Rejected.** The same for audio. Each change of that track empties the audio buffer, so a rendition that stays broken would stall the player every second, where it now plays on in the default language.

**Cost.** Subtitles that stay broken cost a request a second.

**Test.** `TestVideoJsKeepsItsSubtitlesAfterAFailedRequest`, whose stock player is the expected failure `videojs-disabled-subtitles`.
