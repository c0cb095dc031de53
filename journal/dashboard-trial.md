# The status fixes in a browser

A model-run trial played the scenarios of the status bugs with `steer up` at d626feb2, and read the dashboard in Chromium every 10 s. There was one run of each.

| Scenario | Seen |
|---|---|
| A brownout while pop-agents die | Its incident stayed open through three deaths. |
| A lasting loss of capacity | One incident, with the right PoP and start. In the explanation that was read, the ceilings matched the reason. |
| Four faults while every role dies | Each had its own incident, and no healthy PoP had one. The controllers' loss was named as such. |
| A ledger is cut off | It claimed no missing leader, and its charts had no gap afterwards. Unknown loads were dotted, and the forecast was not the spend. |
| A dead provider is drained | The incident stayed open and critical. |
| A peering fault at 10,000 viewers | All 15 links were named. |
| `steer compare` of a short run, and of two files with one name | `mpc` was best, and each file had its own label and cap. |

No sample showed an unknown spend, except on the ledger that was cut off. Samples that far apart would miss a flash of 1 s, which `evidence_test.go` covers.

The provider's and the peering's runs lacked CPU, which showed [a further bug](bugs/brief-relapse-starts-incident.md).

A later run, at 7cfce7c9, killed all ledgers and pop-agents during a loss of capacity. That finding stayed open, with its start. A dead controller showed as down in each sample.
For about 30 s after those restarts, three PoPs of another region had critical findings that no event explains. Their cause was not traced.

Another trial saw stock hls.js stall after its PoP's death. Its network namespace had only a loopback interface, so `navigator.onLine` was false, and hls.js waited to be online again. With that property true, none of 12 players stalled.
