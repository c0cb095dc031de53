package loadtest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/lab/supervision"
)

// stopDelay is the time that a process is given to stop after SIGSTOP.
const stopDelay = 20 * time.Millisecond

// faultInjector applies a scenario's faults to the nodes of one machine. Every machine selects the same targets from
// the seed, and a leader is the target of the machine that runs it.
type faultInjector struct {
	scenario *scenario.Scenario
	topology *topology.Topology
	cluster  *launcher.Cluster
	nodes    []string
	announce func(format string, arguments ...any)
	// states is parallel to scenario.Faults.
	states []faultState
}

type faultState struct {
	hasCopiedDisks, isActive bool
	targets                  []topology.NodeID
}

// update performs the actions that are due at scenario time now.
func (f *faultInjector) update(now time.Duration) (err error) {
	for index := range f.states {
		fault := &f.scenario.Faults[index]
		state := &f.states[index]
		isOver := fault.For > 0 && now >= fault.At+fault.For
		isDue := slices.ContainsFunc(fault.ListStartTimes(), func(at time.Duration) bool { return now >= at && (fault.For == 0 || now < at+fault.For) })
		if fault.Disk == scenario.DiskOld && !state.hasCopiedDisks && now >= fault.At-scenario.OldDiskAge && !isOver {
			state.hasCopiedDisks = true
			err = errors.Join(err, f.copyDisks(index))
		}
		if isDue && !state.isActive {
			state.isActive = true
			state.targets = f.scenario.SelectTargets(index, f.topology, func(role config.Role) topology.NodeID {
				return topology.NodeID(f.cluster.ListLeaders(role)[0])
			})
			f.announce("fault begins: %s %v", fault.Type, state.targets)
			err = errors.Join(err, f.applyChange(index))
		} else if state.isActive && !isDue {
			state.isActive = false
			f.announce("fault ends: %s %v", fault.Type, state.targets)
			err = errors.Join(err, f.applyChange(index))
		}
	}
	return err
}

// isHitBy reports whether an active fault of faultType targets the node named name.
func (f *faultInjector) isHitBy(name string, faultType scenario.FaultType) bool {
	for index, state := range f.states {
		if state.isActive && f.scenario.Faults[index].Type == faultType && slices.Contains(state.targets, topology.NodeID(name)) {
			return true
		}
	}
	return false
}

// applyChange follows the beginning or end of a fault. Faults may overlap.
func (f *faultInjector) applyChange(index int) (err error) {
	fault := &f.scenario.Faults[index]
	state := &f.states[index]
	for _, name := range f.nodes {
		switch {
		case !slices.Contains(state.targets, topology.NodeID(name)):
		case fault.Type == scenario.FaultPause:
			f.updatePause(name)
		case fault.Type != scenario.FaultKill:
			f.cluster.SetFaults(name, f.collectFaults(topology.NodeID(name)))
		case state.isActive:
			f.cluster.GetProcess(name).Kill()
			err = errors.Join(err, f.replaceDisk(name, index))
		case !f.isHitBy(name, scenario.FaultKill):
			err = errors.Join(err, f.startNode(name))
		}
	}
	return err
}

func (f *faultInjector) startNode(name string) error {
	if err := f.cluster.Start(name); err != nil {
		return err
	}
	f.updatePause(name)
	return nil
}

func (f *faultInjector) updatePause(name string) {
	signal := syscall.SIGCONT
	if f.isHitBy(name, scenario.FaultPause) {
		signal = syscall.SIGSTOP
	}
	f.cluster.GetProcess(name).Signal(signal)
}

// collectFaults sums the active partitions and clock steps of id. The target drops the messages of a cut link.
func (f *faultInjector) collectFaults(id topology.NodeID) supervision.Faults {
	faults := supervision.Faults{BlockedPeers: map[topology.NodeID]bool{}}
	for index, state := range f.states {
		switch fault := &f.scenario.Faults[index]; {
		case !state.isActive || !slices.Contains(state.targets, id):
		case fault.Type == scenario.FaultClockSkew:
			faults.ClockOffset += fault.Offset
		case fault.Type == scenario.FaultPartition:
			for _, peer := range fault.ListCutPeers(f.topology, state.targets) {
				switch fault.Direction {
				case "":
					faults.BlockedPeers[peer] = true
				case scenario.DirectionOutgoing:
					faults.BlockedRecipients = append(faults.BlockedRecipients, peer)
				case scenario.DirectionIncoming:
					faults.BlockedSenders = append(faults.BlockedSenders, peer)
				}
			}
		}
	}
	return faults
}

func (f *faultInjector) getCopyDirectory(name string, index int) string {
	return fmt.Sprintf("%s.before-fault-%d", f.cluster.GetDataDirectory(name), index)
}

// copyDisks copies the disk of each node that the fault may hit. The node is stopped meanwhile, so that the copy is
// one that a crash could have left.
func (f *faultInjector) copyDisks(index int) (err error) {
	seeded := f.scenario.SelectTargets(index, f.topology, func(config.Role) topology.NodeID { return "" })
	for _, name := range f.nodes {
		role := f.topology.FindNode(topology.NodeID(name)).Role
		directory := f.cluster.GetDataDirectory(name)
		mayLead := slices.Contains(f.scenario.Faults[index].Targets, scenario.Target{Role: role, Leader: true})
		if !mayLead && !slices.Contains(seeded, topology.NodeID(name)) {
			continue
		}
		f.cluster.GetProcess(name).Signal(syscall.SIGSTOP)
		time.Sleep(stopDelay)
		copyDirectory := f.getCopyDirectory(name, index)
		err = errors.Join(err, os.MkdirAll(directory, 0o755), os.RemoveAll(copyDirectory), os.CopyFS(copyDirectory, os.DirFS(directory)))
		f.updatePause(name)
	}
	return err
}

func (f *faultInjector) replaceDisk(name string, index int) error {
	directory := f.cluster.GetDataDirectory(name)
	switch f.scenario.Faults[index].Disk {
	case scenario.DiskEmpty:
		return os.RemoveAll(directory)
	case scenario.DiskOld:
		return errors.Join(os.RemoveAll(directory), os.Rename(f.getCopyDirectory(name, index), directory))
	default:
		return nil
	}
}
