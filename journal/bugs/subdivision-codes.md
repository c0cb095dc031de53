# A subdivision's code never matched a file that has only names

A model-run test of the connectors mapped `CA-BC` to a region. Its MMDB file had only `British Columbia`, so those viewers got the default region without any message.

**Cause.** The edge compares a key with the codes and English names in the file, and has no table between the two.

**Tried.** The ISO 3166-2 table of Debian's iso-codes 4.15 has 5,127 entries, with local names. Of 11 subdivisions that we looked up, 9 differ from their English names: `Bayern`, `Wien`,
`Lombardia`, `Beijing Shi` and others. That table would make `CA-BC` match, and leave `DE-BY` failing as silently as before.

**Open, but no longer silent.** If a file has names and no codes in its first 10,000 networks, the edge reports the first key that is a code, in `files_not_loaded`. The file stays in use.

**Tests.** `TestSubdivisionCodeMatchesAFileThatHasOnlyNames`.

This is now a limit in [the manual](../../docs/integration.md#cohorts): the file lacks the information, and the status names the key.
