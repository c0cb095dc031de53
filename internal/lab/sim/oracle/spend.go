package oracle

import (
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/ledger"
)

func (o *Oracle) sumBill(record history.Record) {
	if record.Type == history.TypeBill {
		o.billedMicros += record.Micros
	}
}

// checkRecordedSpend checks that the ledger has recorded no more than the PoPs billed. Any excess is money that the viewers
// cannot use.
func (o *Oracle) checkRecordedSpend() {
	c := o.simulation.Cluster
	leader := c.FindLeader(config.RoleLedger, 0)
	if leader == nil {
		return
	}
	var recordedMicros int64
	for _, period := range leader.GetNode().Core().(*ledger.Ledger).ListSpendPeriods(0, math.MaxInt64) {
		for _, micros := range period.ProviderMicros {
			recordedMicros += micros
		}
	}
	if recordedMicros > o.billedMicros {
		o.result.AddViolation(Liveness, "at %d ms, the ledger has recorded %d micro-dollars, and the PoPs have billed %d", c.Now(), recordedMicros, o.billedMicros)
	}
}
