package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// countPrepaidJoins starts an edge without a ledger on storage. Its peer confirms every floor, and no admitted player reports.
func countPrepaidJoins(incarnation uint64, storage *disk.Disk) (count int) {
	env, outbox := roletest.NewEnvironment("edge-1", incarnation)
	env.FileSystem = storage
	f := &fixture{now: roletest.Start, edge: New(env, nil), outbox: outbox}
	for second := range uint64(15) {
		f.advance(clock.Second)
		f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{ReservedAtMs: int64(f.now)})
		f.grantTokens(roletest.AlphaPop, 1e9)
		for index := range uint64(100) {
			if f.exchange(player.Report{Session: second<<32 | index, Path: topology.NoPop, Kind: player.Passive}).MoveTo != topology.NoPop {
				count++
			}
		}
	}
	return count
}

func newPrepaidDisk() *disk.Disk {
	env, _ := roletest.NewEnvironment("edge-1", 1)
	return env.FileSystem.(*disk.Disk)
}

func TestPrepaidAllowanceAdmitsSilentPlayersOnce(t *testing.T) {
	storage := newPrepaidDisk()
	if count := countPrepaidJoins(1, storage); count == 0 {
		t.Error("the first process admits nobody")
	}
	for name, later := range map[string]*disk.Disk{"after a power loss": storage.CopyAfterPowerLoss(0), "with an empty disk": disk.New()} {
		if count := countPrepaidJoins(2, later); count != 0 {
			t.Errorf("the next process admits %d joiners %s, expected 0", count, name)
		}
	}
}

func TestOldCopyOfADiskDoesNotRepeatThePrepaidAllowance(t *testing.T) {
	storage := newPrepaidDisk()
	old := storage.CopyAfterPowerLoss(0)
	var violation error
	if first, second := countPrepaidJoins(1, storage), countPrepaidJoins(2, old); second > 0 {
		violation = fmt.Errorf("two processes admit %d and %d joiners on one prepaid allowance", first, second)
	}
	require.ExpectedFailure(t, "prepaid_seats_on_old_disk", violation)
}
