# Incidents blamed healthy PoPs and slow disks

**Found by** a model-run trial of the dashboard. In virtual time, a healthy PoP got its own incident from a finding of 8 s.

**Cause.** A relapse reopened its entry with the first start, so a few brief findings looked like one long fault. Three PoPs of a provider confirmed any later finding of that provider,
even minutes into their own incident. The summary could be the text of another PoP's finding. Slow disks shared the category of silent nodes, and outweighed them by their number.

**Fix.** A relapse is a new entry with its own start. A brief estimate beside a longer fault names nobody. Only findings without an incident confirm each other. Disks have their own category.
Seeds 3 and 4 of the new test dated a brownout 20 s late, because it showed as `pop_failing` in between. Both kinds now count toward the same 30 s.
A first version also hid the true brownouts of `frozen-reports`, whose estimates stay low for only 10 to 27 s at a time. So three findings that begin together are always named.

**Cost.** A second PoP of a running incident is named up to 30 s late. Slow disks and the elections that they cause are two incidents.

**Tests.** `internal/admin/incident/tracker_test.go` and `node_faults_test.go`.
