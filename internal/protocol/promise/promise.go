// Package promise has the time limits that the promises of docs/guarantees.md state. It imports nothing, so that the gate's
// WebAssembly build can use it. The checker and the oracles keep their own copies, so that they detect a change here.
package promise

const (
	// BudgetConfirmationMs is how long after the ledger's last answer a budget counts as confirmed.
	BudgetConfirmationMs = 5_000
	// AdmissionWindowMs is the length of the sliding windows that a PoP's headroom limits.
	AdmissionWindowMs = 10_000
	// MaxTelemetryAgeMs is the age of the oldest measurement that a decision may use.
	MaxTelemetryAgeMs = 15_000
	// IdleTimeoutMs is the time without a download after which a session's next request is an arrival at its PoP.
	IdleTimeoutMs = 15_000
	// GateRenewalIntervalMs is the time between a gate's requests for the grant of a player that does not poll.
	GateRenewalIntervalMs = 30_000
)
