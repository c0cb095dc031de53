# A repeated rotation step retired the new secret

**Found by** a model's reading of the code, and then shown by the tests below.

**Symptom.** `steer rotate` was interrupted during `activate`, and run again. `retire` then kept the old secret and dropped the new one. For a token, no client was
accepted any more. For a key, the one to be replaced stayed in force. After an interrupted `add`, the command asked for `retire`.

**Cause.** `activate` reversed the list of accepted values, and then removed the `.next` file, so a second run reversed it back. `add` extended the list before it wrote
that file, and the state between the two looked like a finished activation.

**Fix.** The `.next` file identifies the added value, and `activate` reorders only if that is not yet first. `add` writes the file first. Each secret is synced before
it replaces its predecessor.

**Cost.** One sync for each file. A key that an earlier release added has an empty `.next` file, so its activation is not repeatable.

**Tests.** `TestRepeatedActivationOfATokenKeepsTheNewOneAccepted`, `TestRepeatedActivationOfAKeyRetiresTheOldOne`, `TestEachFailedWriteOfARotationStepCanBeRepeated`.
