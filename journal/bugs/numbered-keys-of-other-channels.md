# A channel could read another's keys at a gate

Found by reading; the manual listed it as a limit.

**Symptom.** With keys such as `/keys/1-5.key` and `/keys/2-5.key`, a token of either channel got both.

**Cause.** Keys rotate, so every number in a key's pattern is a wildcard, and equal patterns counted as shared files.

**Fix.** A numbered key that the patterns of several channels match is served only to a channel whose playlists list it, like an advertisement.

**Cost.** Each such key starts one scan of its channel's playlists, at each gate, or on the Worker in each session.

**Test.** `TestChannelReadsOnlyTheNumberedKeysThatItsPlaylistsList`.
