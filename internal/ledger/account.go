package ledger

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

var noSpend = spending.NewConstant(0)

// accountKey names an edge incarnation. Incarnation 0 stands for one that the ledger has not learned of yet, and that may
// use the edge's prepaid allowance.
type accountKey struct {
	edge        topology.NodeID
	incarnation uint64
}

// unchargedKey names the account of the spend that only the meters show.
var unchargedKey = accountKey{}

func (k accountKey) compare(other accountKey) int {
	return cmp.Or(cmp.Compare(k.edge, other.edge), cmp.Compare(k.incarnation, other.incarnation))
}

// account is the replicated state of one edge incarnation. Its invariant: the incarnation's sessions never cost more
// than liability, whatever messages are lost.
type account struct {
	accountKey
	// version identifies granted. The edge holds it or acknowledgedVersion, because each grant needs an acknowledgement.
	version, acknowledgedVersion int64
	openedAt, acknowledgedAt     clock.Millis
	// validUntil is the latest end of any allowance.
	validUntil clock.Millis
	granted    spending.Schedule
	// liability covers each allowance that the incarnation may hold, and the grants that it has issued.
	liability spending.Schedule
	// lasting bounds the floors and the later steps of its grants.
	lasting spending.Schedule
	// credited is the part of liability that pays for the grants of sessions that peers have adopted, less what
	// peers pay for the incarnation's own sessions. It may be negative.
	credited spending.Schedule
	// manifestRate bounds the floors that cover a manifest. manifestLimit is the limit of those in granted.
	manifestRate, manifestLimit money.Rate
	// urlsExpireAt is the latest expiry of its media URLs, under the lifetimes that were in force at its grants. 0 is unknown.
	urlsExpireAt clock.Millis
	// riseFactor is how far the settings after unscaledVersion have scaled the account since its last grant. Both are 0 if none has.
	riseFactor      float64
	unscaledVersion uint64
	// finalPops is immutable. It is empty unless a final request has named the PoPs of all its sessions.
	finalPops []uint32
}

// unknownManifestRate is the manifestRate of an account whose floors may all cover a manifest.
const unknownManifestRate money.Rate = math.MaxInt64

func newAccount(key accountKey, now clock.Millis, liability spending.Schedule) *account {
	return &account{accountKey: key, openedAt: now, granted: noSpend, liability: liability, lasting: liability, credited: noSpend, manifestRate: unknownManifestRate}
}

// accounts is in ascending order of key.
type accounts []*account

func (list accounts) search(key accountKey) (index int, found bool) {
	return slices.BinarySearchFunc(list, key, func(a *account, key accountKey) int { return a.compare(key) })
}

// find returns nil if key has no account.
func (list accounts) find(key accountKey) *account {
	if index, found := list.search(key); found {
		return list[index]
	}
	return nil
}

func (list *accounts) open(key accountKey, now clock.Millis) *account {
	index, found := list.search(key)
	if !found {
		*list = slices.Insert(*list, index, newAccount(key, now, noSpend))
	}
	return (*list)[index]
}

func (list accounts) clone() accounts {
	cloned := make(accounts, len(list))
	for index, a := range list {
		copied := *a
		cloned[index] = &copied
	}
	return cloned
}

func (list accounts) listLiabilities() []spending.Schedule {
	liabilities := make([]spending.Schedule, len(list))
	for index, a := range list {
		liabilities[index] = a.liability
	}
	return liabilities
}

// applyFindings applies the parts of round that record what has happened: acknowledgements, releases and uncharged spend.
func (list *accounts) applyFindings(model *spending.CostModel, round *message.Round) {
	from := clock.Millis(round.AtMs) - spending.Guard
	for _, grant := range round.Grants {
		a := list.open(accountKey{topology.NodeID(grant.Edge), grant.Incarnation}, from)
		a.acknowledgedAt = clock.Millis(grant.AcknowledgedAtMs)
		a.acknowledgedVersion = a.version
		a.finalPops = grant.FinalPops
		a.riseFactor, a.unscaledVersion = 0, 0
		a.credited = a.credited.SwitchAt(from, spending.DecodeSchedule(grant.Credits))
		// The times in a message are on the edge's clock.
		switchAt := max(from, a.acknowledgedAt+spending.Guard)
		if grant.IsFinal || a.acknowledgedAt >= a.validUntil {
			a.granted, a.manifestLimit = noSpend, 0
		}
		a.liability = a.liability.SwitchAt(switchAt, a.granted.Max(spending.DecodeSchedule(grant.Committed)))
		if round.DatesCommitmentsEarly {
			a.liability = a.liability.Max(noSpend.SwitchAt(from, spending.DecodeSchedule(grant.Committed)))
		}
	}
	for _, release := range round.Releases {
		list.open(accountKey{topology.NodeID(release.Edge), release.Incarnation}, from).applyRelease(from, release)
	}
	for _, key := range round.RevertedRises {
		if a := list.find(accountKey{topology.NodeID(key.Edge), key.Incarnation}); a != nil && a.riseFactor != 0 {
			a.revertRise(clock.Millis(round.AtMs) + spending.Guard)
		}
	}
	uncharged := list.open(unchargedKey, 0)
	uncharged.liability = uncharged.liability.SwitchAt(from, spending.NewConstant(money.Rate(round.UnchargedRate)))
	if !round.DefersPrepaid {
		list.reservePrepaid(model, from)
	}
	for _, change := range round.Prepaid {
		list.applyPrepaid(model, clock.Millis(round.AtMs), change)
	}
}

// getOwnLiability returns the most that the sessions which no peer has adopted can spend.
func (a *account) getOwnLiability() spending.Schedule { return a.liability.Subtract(a.credited) }

// applyRelease takes the sessions of release out of the account. The others can cost what is left of the ceilings' money,
// or of the lasting money if that is more.
func (a *account) applyRelease(from clock.Millis, release *message.Release) {
	floor := spending.NewConstant(money.Rate(release.Rate))
	ceiling := floor.Max(spending.NewConstant(money.Rate(release.CeilingRate)))
	a.lasting = a.lasting.Subtract(floor.Max(spending.NewConstant(money.Rate(release.LastingRate))))
	computeRemainder := func(schedule spending.Schedule) spending.Schedule {
		return schedule.Subtract(floor).Min(a.lasting).Max(schedule.Subtract(ceiling))
	}
	remainder := computeRemainder(a.getOwnLiability())
	liability := remainder.Add(a.credited).Add(spending.DecodeSchedule(release.Credit)).Min(a.liability).Max(noSpend)
	a.liability = a.liability.SwitchAt(from, liability)
	a.credited = a.credited.SwitchAt(from, liability.Add(remainder.Scale(-1)))
	// Other edges get the released money, so granted falls too. Otherwise the incarnation could keep it after it reconnects.
	if release.RiseFactor > 1 {
		// An incarnation that misses the rise, and then gets its reversal, has charged these sessions at the earlier costs.
		a.granted = computeRemainder(a.granted.Scale(release.RiseFactor)).Combine(a.granted, func(scaled, granted money.Rate) money.Rate {
			return min(granted, money.Rate(math.Ceil(float64(scaled)/release.RiseFactor)))
		})
	} else {
		a.granted = computeRemainder(a.granted)
	}
	if a.manifestRate != unknownManifestRate {
		a.manifestRate = max(0, a.manifestRate-money.Rate(release.ManifestRate))
	}
}

// findRiseFactor returns the most by which rise raises the cost of a session of a.
func (a *account) findRiseFactor(rise spending.CostRise) float64 {
	if len(a.finalPops) == 0 || int(slices.Max(a.finalPops)) >= len(rise.Pops) {
		return rise.GetFactor()
	}
	factor := 1.0
	for _, pop := range a.finalPops {
		factor = max(factor, rise.GetPopFactor(topology.PopID(pop)))
	}
	return factor
}

// scale multiplies the floors of the liability from from on by floorFactor, and the rest by ceilingFactor, which is at most that.
func (a *account) scale(from clock.Millis, ceilingFactor, floorFactor float64) {
	floorRate := a.liability.FinalRate()
	a.liability = a.liability.SwitchAt(from, a.liability.ScaleWithFloors(ceilingFactor, floorRate, floorFactor))
	a.lasting = a.lasting.ScaleWithFloors(ceilingFactor, floorRate, floorFactor)
	if a.manifestRate != unknownManifestRate {
		a.manifestRate = a.manifestRate.Scale(floorFactor)
	}
}

// revertRise undoes riseFactor from from on. The credits of releases were never scaled.
func (a *account) revertRise(from clock.Millis) {
	unscale := func(rate, credit money.Rate) money.Rate {
		credit = min(max(0, credit), rate)
		return credit + money.Rate(math.Ceil(float64(rate-credit)/a.riseFactor))
	}
	a.liability = a.liability.SwitchAt(from, a.liability.Combine(a.credited, unscale))
	a.lasting = a.lasting.Combine(noSpend, unscale)
	if a.manifestRate != unknownManifestRate {
		a.manifestRate = unscale(a.manifestRate, 0)
	}
	a.riseFactor, a.unscaledVersion = 0, 0
}

// setManifestRates takes a nil rate from the records and snapshots of earlier releases, which have no such bound.
func (a *account) setManifestRates(rate *int64, limit int64) {
	a.manifestRate = unknownManifestRate
	a.manifestLimit = money.Rate(limit)
	if rate != nil {
		a.manifestRate = money.Rate(*rate)
	}
}

// setLasting takes nil from format version 1, which has no such bound.
func (a *account) setLasting(encoded *message.Schedule) {
	a.lasting = a.liability
	if encoded != nil {
		a.lasting = spending.DecodeSchedule(encoded)
	}
}

// applyGrants follows applyFindings.
func (list accounts) applyGrants(round *message.Round) {
	from := clock.Millis(round.AtMs) - spending.Guard
	for _, grant := range round.Grants {
		a := list.find(accountKey{topology.NodeID(grant.Edge), grant.Incarnation})
		a.version = round.AtMs
		a.validUntil = max(a.validUntil, clock.Millis(grant.ValidUntilMs))
		a.urlsExpireAt = max(a.urlsExpireAt, clock.Millis(grant.UrlsExpireAtMs))
		a.granted = spending.DecodeSchedule(grant.Schedule)
		a.liability = a.liability.Max(noSpend.SwitchAt(from, a.granted))
		a.setLasting(grant.Lasting)
		a.setManifestRates(grant.ManifestRate, grant.ManifestLimit)
	}
}

// reservePrepaid reserves each edge's prepaid seats from from on, as the records without DefersPrepaid do.
func (list accounts) reservePrepaid(model *spending.CostModel, from clock.Millis) {
	for _, a := range list {
		if a.incarnation == 0 && a.accountKey != unchargedKey {
			a.liability = a.liability.SwitchAt(from, spending.NewConstant(model.ComputePrepaidRate(a.edge)))
		}
	}
}

func (a *account) encode() *message.Account {
	encoded := &message.Account{
		Edge: string(a.edge), Incarnation: a.incarnation, Version: a.version, OpenedAtMs: int64(a.openedAt),
		AcknowledgedAtMs: int64(a.acknowledgedAt), ValidUntilMs: int64(a.validUntil),
		Granted: a.granted.Encode(), Liability: a.liability.Encode(),
		AcknowledgedVersion: a.acknowledgedVersion, Lasting: a.lasting.Encode(), Credited: a.credited.Encode(), FinalPops: a.finalPops,
		ManifestLimit: int64(a.manifestLimit), UrlsExpireAtMs: int64(a.urlsExpireAt), RiseFactor: a.riseFactor, UnscaledVersion: a.unscaledVersion,
	}
	if a.manifestRate != unknownManifestRate {
		encoded.ManifestRate = new(int64(a.manifestRate))
	}
	return encoded
}

func decodeAccount(encoded *message.Account) *account {
	a := &account{
		accountKey: accountKey{topology.NodeID(encoded.Edge), encoded.Incarnation}, version: encoded.Version,
		openedAt: clock.Millis(encoded.OpenedAtMs), acknowledgedAt: clock.Millis(encoded.AcknowledgedAtMs),
		validUntil: clock.Millis(encoded.ValidUntilMs), granted: spending.DecodeSchedule(encoded.Granted),
		liability:           spending.DecodeSchedule(encoded.Liability).Add(spending.DecodeSchedule(encoded.Inherited)),
		acknowledgedVersion: encoded.AcknowledgedVersion, credited: spending.DecodeSchedule(encoded.Credited),
		riseFactor: encoded.RiseFactor, unscaledVersion: encoded.UnscaledVersion, finalPops: encoded.FinalPops,
	}
	a.urlsExpireAt = clock.Millis(encoded.UrlsExpireAtMs)
	a.setLasting(encoded.Lasting)
	a.setManifestRates(encoded.ManifestRate, encoded.ManifestLimit)
	return a
}
