package loadtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/sim/remote"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/supervision"
	"kiwara.example/steer/internal/runtime/host"
)

type workerProcess = launcher.Process[remote.Status]

// RunWorker is the body of a plant process. start is scenario time 0.
func RunWorker(ctx context.Context, run *Run, worker Worker, start time.Time, outputDirectory string, supervisor *supervision.Channel) (err error) {
	ctx = supervisor.Follow(ctx, func(supervision.Faults) {})
	// A paused or slow launcher must not delay a step, so statuses are dropped while one is being written.
	statuses := make(chan remote.Status, 1)
	go func() {
		for status := range statuses {
			supervisor.Send(status)
		}
	}()
	options := remote.Options{
		Scenario: run.Scenario, Deployment: run.BuildDeployment(start), Origin: supervisor.Initial.Origin.Time(),
		SecretsDirectory: run.GetSecretsDirectory(), OutputDirectory: outputDirectory,
		Index: worker.Index, PlayerProcessCount: run.Plan.PlayerProcessCount, PopAddresses: run.Plan.PopAddresses,
		Transport: run.Plan.Transport, Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
		OnStatus: func(status remote.Status) {
			select {
			case statuses <- status:
			default:
			}
		},
	}
	if worker.Job == JobPlayers && options.HasConnections() {
		debug.SetGCPercent(200)
		// direct.ViewersPerProcess need a fraction of a core, so a second thread would only add wake-ups.
		runtime.GOMAXPROCS(1)
	}
	if worker.Job == JobPlayers {
		return remote.RunPlayers(ctx, options)
	}
	options.Listener, err = host.Listen(run.Plan.PopAddresses[worker.Index])
	if err == nil && worker.Index == 0 && run.Plan.PackagerAddress != "" {
		options.PackagerListener, err = host.Listen(run.Plan.PackagerAddress)
	}
	if err != nil {
		return err
	}
	return remote.RunPops(ctx, options)
}

func (m *Machine) startWorker(worker Worker) (*workerProcess, error) {
	return launcher.StartProcess[remote.Status](launcher.Command{
		Binary: m.Binary, Instructions: m.Cluster.Instructions, Environment: m.Cluster.Environment,
		LogPath: filepath.Join(m.Cluster.LogDirectory, worker.String()+".log"),
		Arguments: []string{
			"plant", string(worker.Job), strconv.Itoa(worker.Index), "--run", m.Run.Directory,
			"--start-ms", strconv.FormatInt(m.Start.UnixMilli(), 10), "--out", m.OutputDirectory,
		},
	})
}

// checkWorkers fails if a worker has died, because its players or meters cannot be restored.
func (m *Machine) checkWorkers() error {
	for worker, process := range m.workers {
		if process.HasExited() && process.Wait() != nil {
			return fmt.Errorf("%v: %w", worker, process.Wait())
		}
	}
	return nil
}

// stopWorkers waits until the workers have written their results. After an interruption it stops the players first,
// so that none of them loses its PoPs.
func (m *Machine) stopWorkers(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, workerGracePeriod)
	defer cancel()
	for _, job := range []Job{JobPlayers, JobPops} {
		var processes []*workerProcess
		for worker, process := range m.workers {
			if worker.Job == job {
				processes = append(processes, process)
			}
		}
		cancelTermination := context.AfterFunc(ctx, func() {
			for _, process := range processes {
				go process.Terminate() //nolint:errcheck // Wait returns the outcome.
			}
		})
		for _, process := range processes {
			err = errors.Join(err, process.Wait())
		}
		cancelTermination()
	}
	return err
}

// describeStatus covers the processes of this machine only.
func (m *Machine) describeStatus() string {
	var plant remote.Status
	for _, process := range m.workers {
		if report := process.GetReport(); report != nil {
			plant.Add(report.Status)
		}
	}
	leaders := fmt.Sprintf("leaders: %d/%d shards, %s", len(m.Cluster.ListLeaders(config.RoleController)), len(m.topology.Shards),
		cmp.Or(m.Cluster.ListLeaders(config.RoleLedger)[0], "no ledger"))
	if len(m.workers) == 0 {
		return leaders
	}
	if m.GetTime() < time.Second {
		return "starting; " + leaders
	}
	status := fmt.Sprintf("%d viewers  %.2f%% stalled  %.0f kbit/s  $%.2f of $%.2f  %s",
		plant.Playback.ViewerSteps/int64(report.StepsPerSecond), 100*plant.Playback.ComputeStallRatio(), plant.Playback.ComputeMeanKbps(),
		plant.WindowBill.Dollars(), m.Deployment.Budget.CapDollars, leaders)
	if plant.LagMs > MaxPlantLag.Milliseconds() {
		status += fmt.Sprintf("  load generator %d ms behind", plant.LagMs)
	}
	return status
}
