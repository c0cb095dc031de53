# Encrypted streams did not play behind the gate

Independent model-run tests of the connectors and of real players found it. The gate answered 404 for a key with a relative URI.

**Cause.** The stream map had no keys.

**Fix.** It has `keys`, with a wildcard for each number. `steer manifest` refuses to write a map if keys rotate under other names or lose the token,
and refuses `--substitute` across different keys.

**Cost.** An older gate cannot read a map with keys.

**Tests.** `TestStreamMapHasTheKeysOfThePop`.
