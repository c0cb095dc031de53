// Package batchapi is the HTTP interface, server and client, through which a trusted relay sends an edge the reports of
// many players in one batch.
//
// # Version 1
//
// POST /v1/reports on an edge takes up to 8,192 report records, with Content-Type: application/vnd.steer.packed.v1, a
// Content-Length and the log-stream token. It answers with one directive record for each, in order. An edge that cannot
// take a batch within 500 ms answers 503. Integers are little-endian.
//
// A time has milliseconds in its low 42 bits, and the identifier of the edge's clock above them. A client echoes all 64
// bits, and subtracts a directive's issue time from its hold time to get the length of the hold, which starts when the
// report was sent.
//
//	Offset  Type  Report field (58 bytes)
//	0       u64   Session
//	8       i64   Issue time of the last directive taken, or 0
//	16      i64   Hold time of the ceiling held
//	24      u32   Ceiling held, kbit/s
//	28      i32   Milliseconds from taking that directive to the measurement
//	32      u32   Cohort: region << 16, ISP << 4, device class; each an index into the deployment's list
//	36      u32   Bitrate, kbit/s
//	40      u32   Throughput, kbit/s
//	44      u32   Buffer, ms
//	48      u32   Bytes received of the request in flight
//	52      u16   Age of that request, ms
//	54      u16   Path: an index into pops, or 65535 for a joiner
//	56      u8    Failed requests since the previous report
//	57      u8    Flags: 1 has bitrate, 2 has buffer, 4 has throughput, 8 has request, 16 stalled, 32 starting, 64 leaving, 128 resuming
//
//	Offset  Type  Directive field (25 bytes)
//	0       i64   Issue time
//	8       i64   Hold time of the ceiling; from then on the client lowers it by one rung a second
//	16      u32   Ceiling, kbit/s, or 0 to keep the one held
//	20      u16   PoP to move to, or 65535 to stay
//	22      u16   Milliseconds until the next report, or 0 for the usual interval
//	24      u8    1 to send the next report to another edge of the region
//
// # Version 2
//
// With Content-Type: application/vnd.steer.packed.v2, a request of up to 4 MiB can also carry joins, polls and log
// lines, and the response has the pushes since the relay's previous request. The simulator uses it for the field world.
// Package relay defines it.
package batchapi
