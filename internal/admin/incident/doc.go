// Package incident groups related findings into incidents, and measures what each did to viewers.
//
// Every ledger gets the status of every node, so each tracks incidents by itself, with or without a quorum. Ledgers exchange
// their records. Two records describe one incident if they have the same category and overlap in time and subject, and
// the better observed one stays. A ledger that was down, cut off or replaced thus gets the records of one that was not.
//
// # Grouping
//
// An incident groups the findings about one provider's PoPs, its peering, last miles, telemetry, the budget, or steer's
// nodes or disks that begin within a minute of each other.
//
//   - PoPs of several providers share one if they fail alike within 10 s, as when the origin does. Another kind of
//     fault over 10 s later gets its own.
//   - Stalls and waiting joiners join their region's incident, or form one with no cause.
//   - A node's restart counts at once, and a finding or relapse after 6 s. A relapse within a minute continues the
//     incident, unless the fault is wider.
//   - Measurements raise no finding in an audience's first seconds. After 6 hours without a viewer, no incident is
//     recorded.
//
// # Effects
//
// The affected viewers are those of the failed PoPs, ISPs or regions at the start. The effects cover the incident's
// whole regions for up to 6 hours, so do not add up incidents that overlap. The bitrate's baseline is the 5 minutes
// before, or 2 minutes of a failed ISP's own viewers. With under a minute of either, it is unknown.
//
// A peering incident can end minutes late, since only a retry proves a repair. While large segments congest the whole
// service, that of an ISP or two appears up to 20 s late, with its true start.
package incident
