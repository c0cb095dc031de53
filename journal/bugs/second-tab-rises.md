# A second tab rose to the top rung in a freeze

An independent model-run test of the edges opened a second tab at 730 kbit/s. Modules that reconnected three times were also taken for tabs.

**Cause.** A new tab lost its grant, and an unknown grant counted as the top rung. Any new socket counted as evidence of a tab.

**Fix.** A new tab keeps its rung as a limit, without the money, and a playback token starts from the session's last ceiling. A socket counts as evidence only
after its first directive.

**Cost.** None.

**Tests.** `TestSecondTabKeepsTheHeldCeilingOfTheFirst`, `TestModuleThatConnectsAgainIsNoSecondTab`.
