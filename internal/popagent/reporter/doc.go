// Package reporter runs beside a PoP's nginx. From the access log it makes the PoP's adverts and meter readings for the
// pop-agents, and it ships the log's lines to the edges.
//
// The counter survives crashes and rotations by renaming, also while it is down, if the rotated names end in a number
// or a date. Where lines may be lost, as after a power loss, a truncation, or the compression of an unread file, it
// starts a new meter_epoch, and the ledger estimates the gap. It sends no reading while the log's disk is full. No line
// counts twice.
package reporter
