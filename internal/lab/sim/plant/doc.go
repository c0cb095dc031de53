// Package plant simulates the controlled system: individual players, and PoPs with capacity, latency and price.
// It reaches the control plane only through player reports, directives and PoP reports.
//
// # The ideal world
//
// Time advances in steps of 100 ms. Every viewer is simulated individually. The field world builds on this one.
//
//   - Start: The audience is already playing on its region's standard PoPs, in proportion to capacity, with buffers
//     within one segment of full. Its ceiling is the highest rung at which the peak audience fits the cap at the lowest
//     price.
//   - Access speed: The class median is scaled by log-normal factors of the ISP (sigma 0.3) and of the viewer (sigma
//     0.6), with a floor of 1,200 kbit/s. Each request scales that by log-normal noise (sigma 0.3), an AR(1) process
//     with correlation 0.75.
//   - Download: The rate is the lower of the PoP's fair share and access x peering x remote factor x event factors.
//     Peering is exp(-|N(0, peering_sigma)|) per region, ISP and provider. Bytes start after one RTT, or four on a new
//     path.
//   - PoP: Downloads share capacity max-min fairly. With demand D above capacity C, only C x (0.7 + 0.3 C/D) is usable.
//     Every byte is billed.
//   - PoP report: Once a second: capacity, load, cumulative bytes, and headroom = min(ramp_limit x capacity, 0.95 x
//     capacity - load) / the mean bitrate of its viewers. A PoP counts every join and move, and refuses none.
//   - Bitrate: A player requests a segment when one fits its buffer, at the highest rung within its ceiling, its device
//     and 0.8 x its estimate. The estimate is an exponential average, with weight 0.4, of segment throughputs timed to
//     the last byte. A joiner's starts at 1,500 kbit/s.
//   - Errors: A request that fails or times out loses its bytes, halves the estimate, and is repeated after 500 ms.
//     Playback starts or resumes with one segment. Nobody quits over a stall.
//   - Directives: A player reports at its own phase, and a joiner at once. It echoes its last directive, steps an
//     expired ceiling down, and waits at most 1 s for a reply. A move abandons the request in flight.
//   - Edges: A player keeps one edge of its region. Where that has over eight, the players of one process start on
//     about eight, as behind a relay. It picks a random peer when that edge fails, is late or says so. A leaver says
//     nothing.
//
// # The field world
//
//   - Segments: A segment's size is its nominal size times a log-normal factor of mean 1, within 0.5 to 1.6.
//     Consecutive factors have correlation 0.8, and all viewers fetch the same segments.
//   - Live edge: A synchronized player never requests a segment before its publication. A player with a full buffer
//     skips to the live edge at no cost.
//   - Messages: Each message between player and edge takes half of a log-normal draw (sigma 0.6) of control_rtt, and
//     none overtakes another.
//   - Pauses: A paused player keeps its buffer, and neither downloads nor reports, for a median of 30 s (sigma 1). That
//     time is not scored. After 15 s without a download, it is an arrival again.
//   - Outages: The last mile carries no bytes and no messages for a median of 3 s (sigma 0.5).
//   - Other tenants: Their load is log-normal (sigma 0.25, correlation time 20 s). A PoP is larger by its mean, and
//     reports what is left.
//   - Start: Each player of time 0 is adopted at its first message, and gets its manifest then.
//
// Any policy may end a session's manifest below the top rung. Simulated players call the same methods of the edge as
// real requests do.
//
//   - Module. Tells the edge: Buffer, throughput and the request in flight, at each report interval and at once in
//     trouble. Limited by: Its grant and token bucket. When directed: It restarts the request on the new path. After an
//     error: It retries on the same path.
//   - Standard. Tells the edge: Its pathway and throughput estimate, at each TTL. Limited by: A gate, or else its
//     manifest. When directed: It finishes the request first. After an error: It takes the next listed pathway, and
//     bans the failed one for 5 minutes.
//   - Passive. Tells the edge: Nothing after the session API. Limited by: A gate, or else its manifest. When directed:
//     It cannot be directed. After an error: It takes the next path of its manifest.
//
// The simulated module follows the real one's rules.
//
//   - managed. Adverts: Offers that last 10 s, from the load of 4 s. headroom_kbps is the spare bitrate, and headroom
//     is that at the lowest rung. Meter: Current. Logs: 2 s late. Gate: Self-run.
//   - commercial. Adverts: None. The deployment declares the nominal capacity, ramp_limit of it as headroom_kbps, and
//     that at the lowest rung as headroom. Meter: meter_delay (60 s) late, with its true time. Logs: 30 s late. Gate:
//     Edge-compute.
//   - basic. Adverts: One a second, with headroom at reference_kbps. A lost one is sent again 1 s later. Meter:
//     Current. Logs: None. Gate: None.
//
// Logs cover standard and passive players. A gate serves the highest rendition that the session's grant and token
// bucket allow, and the lowest for a first segment or without a grant. It gets a new grant with a player's next poll,
// or else asks every 30 s. It always substitutes renditions, which the real gate does only on request. Gates and shared
// playlists replace an oversized segment by the product's rule, which shared playlists have only for HLS. A self-run
// gate also gets the edge's pushes within 100 ms. It delays each arrival until a pop-agent admits it, and keeps it at
// the admitted ceiling for 10 s.
//
// # The static policy
//
// static is a service with no control plane. No guard or gate runs, so it may break promises, and steer sim then exits
// with status 1. Joiners draw a standard PoP of their region by capacity, and a failover draws again among the other
// standard providers.
//
//   - Ceiling. Ideal world: The starting ceiling. Field world: Every manifest ends at the rung with the highest qoe
//     within the cap, or within its rate in a run shorter than the window. Finding it takes about four runs;
//     --parameter top_kbps=N fixes it.
//   - Failover. Ideal world: At a report after two errors in a row. Field world: At each error. Modules still restart
//     slow requests and play slower.
//
// # Virtual and real time
//
// The result of steer sim depends on the seed and not on the number of cores, unless the scenario has cpu_time_factors.
// Under steer up, the same code runs as player processes and PoP processes, which exchange a demand histogram for the
// fair share in each step, over unauthenticated TCP. No peer can delay a step: a directive that misses 40 ms is taken
// in a later step, and a share that misses 70 ms is replaced by the previous one. A run fails if it loses a PoP
// process, because its bill would be incomplete. Arrivals are recorded at their real time, also by a process that lags.
// Such a process downloads faster than real players while it catches up, which the budget promise does not cover; see
// plant_max_lag_ms.
package plant
