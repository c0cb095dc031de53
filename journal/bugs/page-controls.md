# Controls of the dashboard and the demo misled

**Found by** model-run trials of both pages in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Signing in did nothing while the ledger was down | The form showed only a refused token. | It shows any failure. |
| The link of an ISP in one region opened all regions | It dropped the region. | It lists that region's cohorts. The history has no charts for such a pair. |
| An expanded row jumped to another incident | Rows were updated by position. | They have keys. |
| After Back, the demo's menu named another player | The browser restored the menu after the script had read it. | `autocomplete="off"`. |
| Pause was ignored during the wait for admission | The new player started the video by itself. | The page pauses it again. |

**Cost.** None known.

**Tests.** `TestDashboardEvidence`, `TestDemoPage`.
