// Package spendlimit is the edge's side of the budget promise. Package spending has the cost model, which it shares with
// the ledger.
//
// # Grants and charges
//
// A player.Grant limits a session's token bucket in three steps: its ceiling, one rung lower, and the floor. Each step
// is a spend rate, so a session's bytes cost at most the integral of those rates plus one full bucket. A SessionCharge
// is the highest of the grants that the session may hold. It rises when a grant is issued, and falls only when a report
// echoes a lower one, or as the grant of a session that has stopped reporting runs out.
//
// # Allowances
//
// The ledger gives each edge incarnation an allowance: a spend rate as a function of time. The SpendLimiter issues a
// grant only if the sum of all charges stays within it, which takes constant time and no round trip. Twice a second it
// sends the ledger its demand, and its commitment: the most that it can still spend beyond the allowance that it holds.
//
// # Floor reservations
//
// A floor has no end, because a player that reaches no edge plays on. Its reservation has four states:
//
//	active --no reports--> idle --meters pass IdleUntil--> expired --meters show no such player--> released
//	   ^---------report------'
//
// # Manifests
//
// On a PoP without a gate, only its manifest limits a player without the module. A session is given such a pathway only
// with a grant that covers the manifest, whose floor is the peak of the manifest's top rung. A standard player has all the
// standard PoPs of its region from its start. The tops are chosen at the join, so that the floors of the whole audience
// fit the cap.
//
// # Adoption
//
// An edge that is shown a peer's grant adds the rest of that grant to its own allowance, so it pays only for the
// increase. The peer goes on paying for it: it lowers a charge only on the echo of its own newest grant. If the session
// returns, the peer lets the old charge run out, and adopts the session like any other.
//
// # Transfers
//
// Once the session has echoed the adopter's grant, the adopter reports a transfer. If the issuer is unreachable, the ledger
// subtracts the session's charge from its liability. Three rules make that safe for an issuer that still runs:
//
//   - It keeps the whole charge of an inactive session whose ceiling ends in the allowance's spending.TransferWindow.
//   - It forfeits that charge if the session returns with a peer's grant.
//   - Its floors and later steps together stay within the lasting limit, so no spare floor can use a kept charge's money.
//
// Once the ledger has recorded the adopter's commitment, the adopter also names the session to its issuer, which returns
// the floor to the ledger when the old ceiling has ended. If the issuer had itself adopted the session and seen no echo, it then
// reports that transfer. A process that stops lists such pending transfers in its final request, and the ledger completes them.
package spendlimit
