// Package generator draws random scenarios, so that a policy can be tuned on some and judged on others.
//
// A seed draws the topology, ladder, audience, prices, cap and overlapping incidents. Each condition ranges from absent
// to about twice the preset; --ideal leaves them out. A seed of 2 modulo 4 has 6 s segments and 30 s buffers, and one
// of 3 modulo 4 has 1 s segments and 3 s buffers. Multiples of 9 run a full one-hour window.
//
// --whole-event draws matches of two hours for 2,500 viewers, mostly televisions, with hourly windows, a half-time and
// one to three groups of incidents. The kickoff may be announced, sessions last 3 to 90 min, meters are 2 s to 15 min
// late, and the cap is tight or loose. By the seed modulo 3, no provider, one, or all have a gate.
package generator
