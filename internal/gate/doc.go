// Package gate decides, at a PoP, what each request of a player gets. It is the logic that the nginx sidecar and the
// Cloudflare Worker share, so it does all input and output through a Platform and imports no other part of steer.
//
// # A request
//
// Media URLs have the form /s/TOKEN/PATH. Gate.Serve takes each one through four steps:
//
//  1. The stream map says what PATH is, or else an HLS playlist of the channel does. Any other path is refused.
//  2. A session's first request, and its first after IdleTimeout, is an arrival. The gate gets the session's grant from
//     an edge unless it has one, and a self-run gate takes an admission token from the PoP's pop-agent. This is the only
//     step that waits for the control plane, so a player that plays on outlives it.
//  3. A request above the grant's ceiling gets the ceiling's rendition: under the requested URL if the stream permits
//     substitution, or else through a rewritten HLS playlist or a CMSD header.
//  4. The response waits until the session's token bucket has paid for it. The bucket is the hard bound; step 3 only
//     keeps an honest player from reaching it.
//
// # Grants
//
// A Grant is signed for one PoP, with the key of that PoP's provider. It reaches the gate in three ways:
//
//	edge --push stream--> gate      self-run gates; every cut, raise and renewal
//	gate --request------> edge      once per RenewalInterval, unless renewals arrive another way
//	edge --cookie--> player --> gate    edge-compute gates
//
// Its steps are durations from the time of signing. The gate anchors that time on its own monotonic clock, no later
// than the send time of a request that the edge answered, so no wall clock can extend a grant.
package gate
