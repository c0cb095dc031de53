// Package status turns the nodes' status messages into the view of the cluster that operators see. Its types are
// the JSON of the admin API.
//
// # Causes
//
// A finding names a cause only if the evidence excludes the others. These are the findings by what the viewers measure:
//
//   - A slow or failing PoP: A notice that says "the cause is not known yet". It blames the PoP once its viewers stall
//     or nearly all requests fail, after 6 s on three PoPs of a provider, or after 30 s with at least 30 viewers.
//   - An ISP that is slow on one provider, and fine on another: peering.
//   - An ISP that is slow on several providers for 8 s: last_mile. It ends when the ISP's download rate returns,
//     relative to the region's other ISPs.
//   - A slow ISP with under 5 viewers on other providers: isp_slow, with no cause.
//   - Under 10 slow viewers of an ISP: None, unless the provider's peering has just failed for three other ISPs.
//
// Resolved findings stay for 15 minutes, with their worst figures. Neither silent sources nor a drain end a finding. An
// underdelivering PoP's finding ends with the start of 45 s of use without trouble.
//
// # Late logs
//
// With a prompt log, a passive player counts as a viewer until 34 s after its last line. The players of a log that is
// over 8 s late are listed apart. Nothing else uses these figures. The bitrate is what the CDN sent, with audio. Stalls
// are known only if most players send CMCD. The figures cover the lines that arrived in one minute, so deliver the log
// at least that often, or all of it at once. Above 1,024 sessions they rest on a sample, with a standard deviation of
// 3% in the count.
package status
