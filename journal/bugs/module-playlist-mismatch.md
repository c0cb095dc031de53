# hls.js with the module stayed a rung low after a move

An independent model-run test of real players found it. After a drain, hls.js reported a media sequence mismatch, and never returned to the top
rendition.

**Cause.** The module sends one rendition's playlist requests to the new PoP. Its gate listed the window from a lower rendition, as for any arrival,
so listed segments changed their URLs.

**Fix.** A grant says that its player enforces the ceiling itself, and the gate then lists no lower rendition. The bucket still limits the bytes.

**Cost.** One more flag in grants.

**Tests.** `TestPlaylistOfAModuleIsNotRewritten`.
