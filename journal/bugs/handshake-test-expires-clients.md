# The test of handshakes on one processor lost clients on a busy machine

**Found by** 40 runs of `internal/runtime/connection` on overloaded cores. `TestOneProcessorFinishesHandshakesBeforeItStartsAll` failed once, with 162 of 200 handshakes.

**Cause.** The test takes 0.8 s on a free core, and took up to 4.8 s in the passing runs. The server drops a client that has waited for 5 s, as it should.

**Fix.** The tests' servers keep waiting clients for an hour. `TestClientsThatGaveUpCostNoSignature` can therefore no longer pass by their expiry.
