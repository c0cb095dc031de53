# Rows whose unnamed columns resemble the named ones are refused

An independent model-run test of the connectors found it. It is open.

**Symptom.** With the columns `ts, agent, authority, uri, code, size`, then a referer and two numbers or three `-`, every tab-separated post gets 400.

**Cause.** The row has a second reading, in which the agent has tabs and `size` is the host.

**Rejected fix.** A numeric host could count as implausible. But a viewer chooses the host too, and a server that escapes no tab then writes this very row. The forged columns would be the only reading.
A format would have to state its number of columns, which naming them all already does.

**Test.** `TestRowIsReadIfItsUnnamedColumnsResembleTheNamedOnes`, the expected failure `ambiguous-unnamed-columns`.
