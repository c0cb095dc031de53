// Package httpapi is an edge's HTTP interface for players, the service's backend and CDNs: content steering, CMCD,
// the session API, CDN logs and the grants of gates. It turns their requests into the reports of the edge's core.
//
// # How reports are read
//
//   - A malformed or out-of-range key: Dropped and counted in steer_cmcd_bad_keys_total; the record is kept.
//   - br, mtp or a lone bl of 0; an audio request's values: Absent.
//   - sta=r or bs, without nr: Stalled, unless the session is under 4 s old and has not played.
//   - No response, 404, 429 or 5xx: An error of the path, unless the request was for captions, a key or ot=o, such as a
//     thumbnail, or to a host that is no PoP's.
//   - ec: An error of the path, unless the record has another response code.
//   - CMCD in both the headers and the query; a version above 2: Only the headers count; nothing counts.
//   - Values on a steering request: Dated by the TTL that its signed state carries; dropped if the edge does not know
//     the clock of that state.
//   - A throughput estimate that a player repeats: Dated by the first poll that had it.
//   - sta=a: Paused: the record does not make its cohort fresh.
//   - An event with an expired token, at an edge that the player does not poll: Dropped, with status 204.
//   - A session of a channel, cohort or PoP that the edge's settings lack: A stock player gets its own pathway back,
//     and a module 503.
//   - An event with ts: Dated by the player's clock, unless an event is dated before its token or over 8 s ahead. Then
//     the session's first event at the edge counts as made when the token was issued, so the events are used only if it
//     came within a few seconds. After a step of the clock, the event before it takes the token's part. A step back by
//     over 8 s, but by less than the token's age, gives the bytes of a late stream, so those events do not count.
//   - A log line: Dated by the CDN's clock.
//   - A state older than one that the session has sent, or a repeated first request: Holds at most the ceiling that the
//     edge issued last.
//   - Anything over 8 s old: Not used for steering.
//   - A pathway other than the directed one: Believed, except for the previous one during 6 s after a move.
//
// All of a session's values between two steering requests merge into one report.
//
// # The spend of log lines
//
// A line counts once, however often and at whichever edges it arrives. One without request_id whose time is in whole
// seconds is a repeat only if the same lines precede it in its body, so repeat such a body only from its start. The sum
// is exact for up to 8,192 requests per PoP and window, if the sender repeats only whole ones, and for up to 8,192
// lines in any case. Otherwise its standard deviation is at most 1.1%. Without a log_delay, logs only raise the spend.
//
// A line counts if its URL has a token, even one that is invalid or of another region. It counts for the PoP that had
// its host at its time, or else at another. Any other host counts for a PoP of the sender's provider if the token is
// valid.
package httpapi
