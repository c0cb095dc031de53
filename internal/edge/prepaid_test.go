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
	"kiwara.example/steer/internal/runtime/role"
)

// newWitness returns the state of a new process of edge-2.
func newWitness() *peerTracker {
	env, _ := roletest.NewEnvironment("edge-2", 99)
	return newPeerTracker(env)
}

// countPrepaidJoins starts an edge without a ledger on storage. Its peer witness confirms every floor, and no admitted player reports.
func countPrepaidJoins(incarnation uint64, storage *disk.Disk, witness *peerTracker) (count int, lastRequest *message.AllowanceRequest) {
	env, outbox := roletest.NewEnvironment("edge-1", incarnation)
	env.FileSystem = storage
	f := &fixture{now: roletest.Start, edge: New(env, nil), outbox: outbox}
	for second := range uint64(15) {
		f.advance(clock.Second)
		for _, sent := range roletest.Take[*message.AllowanceRequest](outbox) {
			lastRequest = sent.Payload
		}
		for _, sent := range roletest.Take[*message.EdgeHealth](outbox) {
			witness.record(f.now, "edge-1", sent.Payload)
		}
		f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{ReservedAtMs: int64(f.now), PrepaidClaims: witness.prepaidClaims})
		f.grantTokens(roletest.AlphaPop, 1e9)
		for index := range uint64(100) {
			if f.exchange(player.Report{Session: second<<32 | index, Path: topology.NoPop, Kind: player.Passive}).MoveTo != topology.NoPop {
				count++
			}
		}
	}
	return count, lastRequest
}

func newPrepaidDisk() *disk.Disk {
	env, _ := roletest.NewEnvironment("edge-1", 1)
	return env.FileSystem.(*disk.Disk)
}

func TestPrepaidAllowanceAdmitsSilentPlayersOnce(t *testing.T) {
	storage := newPrepaidDisk()
	if count, _ := countPrepaidJoins(1, storage, newWitness()); count == 0 {
		t.Error("the first process admits nobody")
	}
	for name, later := range map[string]*disk.Disk{"after a power loss": storage.CopyAfterPowerLoss(0), "with an empty disk": disk.New()} {
		if count, _ := countPrepaidJoins(2, later, newWitness()); count != 0 {
			t.Errorf("the next process admits %d joiners %s, expected 0", count, name)
		}
	}
}

func TestOldCopyOfADiskDoesNotRepeatThePrepaidAllowance(t *testing.T) {
	storage, witness := newPrepaidDisk(), newWitness()
	old := storage.CopyAfterPowerLoss(0)
	first, firstRequest := countPrepaidJoins(1, storage, witness)
	second, secondRequest := countPrepaidJoins(2, old, witness)
	if first == 0 || second > 0 {
		t.Errorf("two processes admit %d and %d joiners on one prepaid allowance, expected only the first to admit any", first, second)
	}
	if firstRequest.LackedPrepaid || !secondRequest.LackedPrepaid {
		t.Errorf("LackedPrepaid is %t and %t, expected it only of the second process", firstRequest.LackedPrepaid, secondRequest.LackedPrepaid)
	}
}

// countJoinsBesidePeer starts edge-1 and edge-2 on disks without a ledger, and returns the silent joiners that the first admits.
// Both lose power at its first admission, which leaves remaining.
func countJoinsBesidePeer(incarnation uint64, disks [2]*disk.Disk) (count int, remaining [2]*disk.Disk) {
	var edges [2]*fixture
	for index, name := range []topology.NodeID{"edge-1", "edge-2"} {
		env, outbox := roletest.NewEnvironment(name, incarnation+uint64(index))
		env.FileSystem = disks[index]
		edges[index] = &fixture{now: roletest.Start, edge: New(env, nil), outbox: outbox}
	}
	for session := uint64(1); count == 0 && edges[0].now < roletest.Start+30*clock.Second; session++ {
		for index, f := range edges {
			f.advance(role.TickInterval)
			for _, sent := range roletest.Take[*message.EdgeHealth](f.outbox) {
				edges[1-index].edge.Receive(f.now, f.edge.env.Self, sent.Payload)
			}
		}
		edges[0].grantTokens(roletest.AlphaPop, 1e9)
		if edges[0].exchange(player.Report{Session: session, Path: topology.NoPop, Kind: player.Passive}).MoveTo != topology.NoPop {
			count++
		}
	}
	return count, [2]*disk.Disk{disks[0].CopyAfterPowerLoss(0), disks[1].CopyAfterPowerLoss(0)}
}

func TestOldCopyOfADiskDoesNotRepeatThePrepaidAllowanceAfterAllPeersRestarted(t *testing.T) {
	storage := newPrepaidDisk()
	old := storage.CopyAfterPowerLoss(0)
	first, remaining := countJoinsBesidePeer(1, [2]*disk.Disk{storage, disk.New()})
	if second, _ := countJoinsBesidePeer(3, [2]*disk.Disk{old, remaining[1]}); first == 0 || second > 0 {
		t.Errorf("two processes admit %d and %d joiners on one prepaid allowance, expected only the first to admit any", first, second)
	}
}

func TestOldCopiesOfAllDisksDoNotRepeatThePrepaidAllowance(t *testing.T) {
	storage := newPrepaidDisk()
	old := storage.CopyAfterPowerLoss(0)
	first, _ := countPrepaidJoins(1, storage, newWitness())
	var violation error
	if second, _ := countPrepaidJoins(2, old, newWitness()); second > 0 {
		violation = fmt.Errorf("two processes admit %d and %d joiners on one prepaid allowance", first, second)
	}
	require.ExpectedFailure(t, "prepaid_seats_on_old_disk", violation)
}
