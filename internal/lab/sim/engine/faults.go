package engine

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// scheduleFault schedules the scenario's fault at index.
func (s *Simulation) scheduleFault(index int) {
	c := s.Cluster
	fault := &s.Scenario.Faults[index]
	at := clock.FromDuration(fault.At)
	oldDisks := map[*cluster.Process]*disk.Disk{}
	if fault.Disk == scenario.DiskOld {
		c.Schedule(at-clock.FromDuration(scenario.OldDiskAge), func() {
			for _, p := range c.ListProcesses() {
				oldDisks[p] = p.GetDisk().Copy()
			}
		})
	}
	inject := func() func() {
		targets := s.Scenario.SelectTargets(index, c.GetTopology(), s.findLeader)
		if fault.Type == scenario.FaultPartition {
			cut := cluster.LinkFault{
				From: s.findProcesses(targets), To: s.findProcesses(fault.ListCutPeers(c.GetTopology(), targets)), IsSymmetric: fault.Direction == "", LossRate: 1,
			}
			if fault.Direction == scenario.DirectionIncoming {
				cut.From, cut.To = cut.To, cut.From
			}
			return c.AddLinkFault(cut)
		}
		return cluster.InjectEach(s.findProcesses(targets), func(p *cluster.Process) func() {
			switch {
			case fault.Type == scenario.FaultPause:
				return p.Pause()
			case fault.Type == scenario.FaultClockSkew:
				return p.StepClock(clock.FromDuration(fault.Offset))
			case fault.Disk == scenario.DiskEmpty:
				return p.KillWithDisk(disk.New())
			case fault.Disk == scenario.DiskOld:
				return p.KillWithDisk(oldDisks[p])
			default:
				return p.Kill()
			}
		})
	}
	for _, startTime := range fault.ListStartTimes() {
		c.ScheduleFault(clock.FromDuration(startTime), clock.FromDuration(fault.For), inject)
	}
}

func (s *Simulation) findLeader(role config.Role) topology.NodeID {
	if leader := s.Cluster.FindLeader(role, 0); leader != nil {
		return leader.ID
	}
	return ""
}

func (s *Simulation) findProcesses(ids []topology.NodeID) []*cluster.Process {
	processes := make([]*cluster.Process, len(ids))
	for index, id := range ids {
		processes[index] = s.Cluster.FindProcess(id)
	}
	return processes
}
