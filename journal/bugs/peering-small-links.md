# A peering fault was named on 10 of its 15 links

**Found by** a model-run trial of the dashboard, with `field/peering.yaml` at 10,000 viewers.

**Cause.** A link needed 10 troubled viewers more than its region explains. The small ISPs never had as many before their viewers had left.

**Fix.** Within a minute of three other links of the provider, 3 viewers suffice. A link with under 5 viewers can now also show its repair, in proportionally more time.

| Viewers needed | 10 | 7 | 5 | 3 |
|---|---|---|---|---|
| Links named after a minute, seeds 1 and 2 | 10, 10 | 11, 11 | 12, 12 | 15, 13 |

No setting named an intact link in that minute. A link whose few viewers show no trouble gives no evidence. A small ISP's last mile can still pass for peering, which
the README lists.

**Cost.** Not measured.

**Tests.** `internal/admin/status/small_links_test.go`.
