package settings

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
)

func formatAmounts(capDollars, targetDollars float64) string {
	if targetDollars == 0 {
		return fmt.Sprintf("$%v", capDollars)
	}
	return fmt.Sprintf("$%v with a target of $%v", capDollars, targetDollars)
}

func formatCap(deployment *config.Deployment) string {
	budget := deployment.Budget
	text := formatAmounts(budget.CapDollars, budget.TargetDollars)
	if next := budget.Next; next != nil {
		text += fmt.Sprintf(", then %s from %s", formatAmounts(next.CapDollars, next.TargetDollars), next.From.UTC().Format(time.RFC3339))
	}
	return text
}

func formatSteering(deployment *config.Deployment) string {
	if steering := deployment.Steering; steering.Mode == config.ModeCanary {
		return fmt.Sprintf("canary %v", steering.CanaryShare)
	}
	return string(deployment.Steering.Mode)
}

// ApplyFile replaces the deployment by file. The cap and the steering mode keep their running values unless file
// differs in them from the previous file, so that replacing a node never undoes a change made by command.
func (d *Draft) ApplyFile(file *config.Deployment) {
	running, fileCap, fileSteering := d.Deployment, formatCap(file), formatSteering(file)
	const note = "the %s stays %s: it was changed by command, and the file's value is the same as in the last file applied"
	if fileCap == d.next.FileCap && fileCap != formatCap(running) {
		file.Budget.CapDollars, file.Budget.TargetDollars = running.Budget.CapDollars, running.Budget.TargetDollars
		file.Budget.Next = running.Budget.Next
		d.Notes = append(d.Notes, fmt.Sprintf(note, "cap", formatCap(running)))
	}
	if fileSteering == d.next.FileSteering && file.Steering != running.Steering {
		file.Steering = running.Steering
		d.Notes = append(d.Notes, fmt.Sprintf(note, "mode", formatSteering(running)))
	}
	d.Deployment, d.next.FileCap, d.next.FileSteering = file, fileCap, fileSteering
}

// SetCap sets the cap from the current or the next window on. A nil targetDollars keeps the target's share of the cap.
func (d *Draft) SetCap(capDollars float64, targetDollars *float64, fromNextWindow bool) {
	budget, windows := &d.Deployment.Budget, d.base.Topology.Windows
	window := windows.WindowAt(clock.Millis(d.next.ChangedAtMs))
	if next := budget.Next; next != nil && clock.FromTime(next.From) <= windows.StartOf(window) {
		budget.CapDollars, budget.TargetDollars, budget.Next = next.CapDollars, next.TargetDollars, nil
	}
	target := min(capDollars, money.FromDollars(budget.TargetDollars*capDollars/budget.CapDollars).Dollars())
	if targetDollars != nil {
		target = *targetDollars
	}
	if fromNextWindow {
		budget.Next = &config.ScheduledCap{From: windows.StartOf(window + 1).Time(), CapDollars: capDollars, TargetDollars: target}
		return
	}
	budget.CapDollars, budget.TargetDollars = capDollars, target
	if next := budget.Next; next != nil {
		d.Notes = append(d.Notes, fmt.Sprintf("the cap of $%v from %s stays scheduled", next.CapDollars, next.From.Format(time.RFC3339)))
	}
}

// RollBack restores the deployment of an earlier version. The nodes stay as they are, and so do the entries that
// were appended since, because their identifiers are in use; a PoP added to an existing region is retired.
func (d *Draft) RollBack(earlier *message.Settings) error {
	restored, err := config.Parse(fmt.Sprintf("settings version %d", earlier.Version), earlier.DeploymentYaml)
	if err != nil {
		return err
	}
	current := d.Deployment
	for _, pop := range current.Pops[len(restored.Pops):] {
		pop.Retired = pop.Retired || slices.ContainsFunc(restored.Regions, func(r config.Region) bool { return r.Name == pop.Region })
		restored.Pops = append(restored.Pops, pop)
	}
	restored.Providers = append(restored.Providers, current.Providers[len(restored.Providers):]...)
	restored.Regions = append(restored.Regions, current.Regions[len(restored.Regions):]...)
	restored.ISPs, restored.Nodes, restored.ReplicaCount = current.ISPs, current.Nodes, current.ReplicaCount
	d.Deployment = restored
	return nil
}
