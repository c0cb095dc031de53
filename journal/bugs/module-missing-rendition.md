# A rendition without segments made modules change their PoP every few seconds

An independent model-run test of real players found it: about 10 moves a minute, where a stock hls.js had one error and no move.

**Cause.** Each 404 was reported as an error of the PoP. The edge moved the session and cut its ceiling, so the module abandoned the request, and the player never got the error.

**Fix.** If a rendition is missing again after another has been served, that is in no report. The player then gets the error, and avoids the rendition. A first version covered only media segments, and Shaka Player went on
moving, because it requests the initialization segment at each switch.

**Cost.** A session moves only once to find a PoP that has the rendition.

**Test.** `web/test/outages.test.js`.
