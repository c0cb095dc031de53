# An outdated file reverted a change

Found by an independent model-run test of the operator's tools, and by a reading of the check.

**Symptom.** A copy of the settings from before a colleague's scheduled cap reverted that cap once it was in force. So did a copy from before a change that had left the history. Of two new values
for one field, the later won silently.

**Cause.** The check compared the file with the text of the retained changes. A schedule entry that takes effect is no change.

**Fix.** A file that names its version is compared with that version, as of the current window, and may not touch a field that has changed since. For other files, each version carries hashes of
the values that were replaced, and the earlier files' caps count as replaced. In such a file a second new value cannot be told from a deliberate edit, so it still applies.

**Failed attempt.** The first fix compared only the named version with the newest. An independent model-run test of that fix applied a file again after a rollback, which repeated
the mistake, and applied the file of a version that a restore had skipped. The changes in between now count too, and a skipped version is unknown.

**Cost.** Up to 64 KiB more in a version. A second edit of one field in one saved output of `steer settings show` needs `--if-version`, or a new output.

**Tests.** `TestOutdatedFile…` and `TestSecondEditOfOneFieldOfAVersionIsRefused`.
