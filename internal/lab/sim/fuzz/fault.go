package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/runtime/clock"
)

// Scope says which processes of a role a fault hits.
type Scope string

// The scopes. A triggered fault of ScopeOne or ScopeLeader hits an end of the message that triggered it.
const (
	ScopeOne    Scope = "one"
	ScopeLeader Scope = "leader"
	ScopeSome   Scope = "some"
	ScopeRole   Scope = "all"
	// ScopeCluster is every process of every role.
	ScopeCluster Scope = "cluster"
)

// Fault is one fault of a plan. It has its own seed, so removing another fault does not change its parameters.
type Fault struct {
	Index int
	*faultType
	Role  config.Role
	Scope Scope
	// At is the start of the fault or, if it has a trigger, of the wait for it.
	At, For clock.Millis
	Trigger Trigger
	seed    uint64
}

// faultType is a kind of fault. inject returns a description of its parameters, and the function that heals it.
type faultType struct {
	name   string
	roles  []config.Role
	inject func(r *run, g generator, targets []*cluster.Process) (detail string, undo func())
}

var (
	storageRoles   = []config.Role{config.RoleController, config.RoleLedger}
	controllerRole = []config.Role{config.RoleController}
	edgeRole       = []config.Role{config.RoleEdge}
	agentRole      = []config.Role{config.RolePopAgent}
)

var faultTypes = []faultType{
	{"kill", config.Roles, injectIntoEach((*cluster.Process).Kill)},
	{"pause", config.Roles, injectIntoEach((*cluster.Process).Pause)},
	{"power loss", config.Roles, injectIntoEach((*cluster.Process).CutPower)},
	{"power loss at a sync", storageRoles, injectPowerLossAtSync},
	{"cluster restart", config.Roles, injectClusterRestart},
	{"two-way partition", config.Roles, injectLinkFault(drawTwoWayPartition)},
	{"one-way partition", config.Roles, injectLinkFault(drawOneWayPartition)},
	{"flapping link", config.Roles, injectLinkFault(drawFlapping)},
	{"message delay", config.Roles, injectLinkFault(drawDelay)},
	{"message loss", config.Roles, injectLinkFault(drawLoss)},
	{"message duplication", config.Roles, injectLinkFault(drawDuplication)},
	{"message reordering", config.Roles, injectLinkFault(drawReordering)},
	{"failover behind slow links", storageRoles, injectSlowFailover},
	{"slow disk", storageRoles, injectSlowDisk},
	{"full disk", storageRoles, injectIntoEach((*cluster.Process).FillDisk)},
	{"corrupt block", storageRoles, injectDiskDamage(corruptDisk)},
	{"empty disk", storageRoles, injectDiskDamage(eraseDisk)},
	{"old disk", storageRoles, injectDiskDamage(rollBackDisk)},
	{"disk loss in a bare quorum", storageRoles, injectQuorumLoss},
	{"clock offset", config.Roles, injectClockOffset},
	{"clock drift", config.Roles, injectClockDrift},
	{"clock jump", config.Roles, injectClockJump},
	{"slow player link", edgeRole, injectPlayerDelay},
	{"lost PoP reports", agentRole, injectReportLoss},
	{"late meter", agentRole, injectLateMeter},
	{"meter reset", agentRole, injectMeterReset},
	{"operator override", []config.Role{config.RoleLedger}, injectOverride},
}

// schedule arms fault.
func (r *run) schedule(fault Fault) {
	if fault.Trigger == "" {
		r.cluster.Schedule(fault.At, func() { r.inject(fault, nil) })
	} else {
		r.scheduleTrigger(fault)
	}
}

// inject starts fault now. aimedAt are the ends of the message that triggered it, if any.
func (r *run) inject(fault Fault, aimedAt []*cluster.Process) {
	now := r.cluster.Now()
	if now >= r.plan.HealedAt {
		return
	}
	g := newGenerator(fault.seed, 1)
	end := min(now+fault.For, r.plan.HealedAt)
	targets := r.selectTargets(g, fault, aimedAt)
	detail, undo := fault.inject(r, g, targets)
	r.cluster.Schedule(end, undo)
	r.faultIntervals = append(r.faultIntervals, interval{now, end})
	r.coverage["fault: "+fault.name]++
	if fault.Trigger != "" {
		r.coverage["trigger: "+string(fault.Trigger)]++
		detail += fmt.Sprintf(" (at a %s)", fault.Trigger)
	}
	line := fmt.Sprintf("%8.3f to %6.3f fault %d: %s of %v %s", now.Seconds(), end.Seconds(), fault.Index, fault.name, targets, detail)
	r.timeline = append(r.timeline, line)
	if r.log != nil {
		fmt.Fprintln(r.log, line)
	}
}

func (r *run) selectTargets(g generator, fault Fault, aimedAt []*cluster.Process) []*cluster.Process {
	aimedAt = slices.DeleteFunc(aimedAt, func(p *cluster.Process) bool { return !slices.Contains(fault.roles, p.Role) })
	candidates := r.cluster.ListProcesses(fault.Role)
	g.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	leader := r.cluster.FindLeader(fault.Role, 0)
	switch {
	case fault.Scope == ScopeCluster:
		return r.cluster.ListProcesses()
	case fault.Scope == ScopeRole:
		return candidates
	case fault.Scope == ScopeSome:
		return candidates[:1+g.IntN(len(candidates))]
	case len(aimedAt) > 0:
		return []*cluster.Process{selectOne(g, aimedAt...)}
	case fault.Scope == ScopeLeader && leader != nil:
		return []*cluster.Process{leader}
	default:
		return candidates[:1]
	}
}

type injectFunc = func(r *run, g generator, targets []*cluster.Process) (detail string, undo func())

func injectIntoEach(inject func(*cluster.Process) func()) injectFunc {
	return func(_ *run, _ generator, targets []*cluster.Process) (string, func()) {
		return "", cluster.InjectEach(targets, inject)
	}
}

func injectClusterRestart(r *run, g generator, _ []*cluster.Process) (string, func()) {
	return "and all others", cluster.InjectEach(r.cluster.ListProcesses(), selectOne(g, (*cluster.Process).Kill, (*cluster.Process).CutPower))
}

// stepClocks steps the time of day of targets. A running node ignores a step, so they may also restart with it.
func stepClocks(g generator, targets []*cluster.Process, offset clock.Millis) (string, func()) {
	offset *= selectOne[clock.Millis](g, 1, -1)
	detail := fmt.Sprintf("by %d ms", offset)
	restarts := g.drawChance(0.6)
	if restarts {
		detail += ", and a restart"
		cluster.InjectEach(targets, (*cluster.Process).Kill)()
	}
	return detail, cluster.InjectEach(targets, func(p *cluster.Process) func() { return p.StepClock(offset) })
}

func injectClockOffset(_ *run, g generator, targets []*cluster.Process) (string, func()) {
	return stepClocks(g, targets, g.drawTime(50, 2*clock.MaxSkew))
}

func injectClockJump(_ *run, g generator, targets []*cluster.Process) (string, func()) {
	return stepClocks(g, targets, g.drawLogTime(clock.Second, 2*clock.Hour))
}

func injectClockDrift(_ *run, g generator, targets []*cluster.Process) (string, func()) {
	partsPerMillion := selectOne(g, 1, -1) * selectOne(g, 100, 500, 2000)
	return fmt.Sprintf("by %d ppm", partsPerMillion), cluster.InjectEach(targets, func(p *cluster.Process) func() { return p.DriftClock(partsPerMillion) })
}
