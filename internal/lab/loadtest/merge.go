package loadtest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/cdncache"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/direct"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/recorder"
	"kiwara.example/steer/internal/lab/sim/remote"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/storage/vfs"
)

// MaxPlantLag is the longest delay of a plant process that still counts as real time. It is a player's reply timeout.
const MaxPlantLag = time.Second

// Result is the outcome of a run.
type Result struct {
	Report      *report.Report      `json:"-"`
	Usage       Usage               `json:"usage"`
	Connections direct.Statistics   `json:"connections,omitzero"`
	Playlists   cdncache.Statistics `json:"playlists,omitzero"`
	// RecordCounts is the number of history records of each type that the checker judged.
	RecordCounts map[string]int `json:"record_counts"`
	// Crashes describes the nodes that exited with an error.
	Crashes []string `json:"crashes,omitempty"`
	// MissingHosts are the machines without results, whose edges' records the checker has not seen.
	MissingHosts []string `json:"missing_hosts,omitempty"`
}

// Err returns an error if a promise was broken, a reply was invalid, a node crashed, or the record is too incomplete to tell.
func (r *Result) Err() error {
	err := errors.Join(r.Report.Violations.Err(), r.Connections.Err(), r.Playlists.Err(), checker.RequireRecords(r.RecordCounts))
	for _, crash := range r.Crashes {
		err = errors.Join(err, fmt.Errorf("a node crashed: %s", crash))
	}
	if r.Report.PlantMissingProcesses > 0 {
		err = errors.Join(err, fmt.Errorf("the results of %d plant processes are missing", r.Report.PlantMissingProcesses))
	}
	return err
}

// CheckPace returns an error if the load generator fell behind real time, which makes the figures optimistic.
func (r *Result) CheckPace() error {
	if lagMs := r.Report.PlantMaxLagMs; lagMs > MaxPlantLag.Milliseconds() {
		return fmt.Errorf("the load generator fell %d ms behind real time; the limit is %d ms", lagMs, MaxPlantLag.Milliseconds())
	}
	return nil
}

// PrintSummary writes the main figures for a terminal.
func (r *Result) PrintSummary(output io.Writer) {
	fmt.Fprint(output, r.Report.FormatSummary())
	fmt.Fprintf(output, "%-18s%.0f events/s on %.2f cores and %d MiB\n", "control plane",
		r.Report.EventsPerSecond, r.Report.ControlPlaneCores, r.Report.ControlPlaneRSSBytes>>20)
	fmt.Fprintf(output, "%-18s%.0f reports/s answered\n", "edges", r.Usage[Job(config.RoleEdge)].ReportsPerSecond)
	r.Connections.Print(output)
	r.Playlists.Print(output)
	fmt.Fprintf(output, "%-18sat most %d ms behind real time\n", "load generator", r.Report.PlantMaxLagMs)
	if len(r.MissingHosts) > 0 {
		fmt.Fprintf(output, "%-18s%s\n", "no results from", strings.Join(r.MissingHosts, " "))
	}
}

// merger collects the output directories of a run's machines.
type merger struct {
	run             *Run
	outputDirectory string
	result          Result
	start           time.Time
	mergedHosts     map[string]bool
	samples         []usageSample
	// replicaDirectories are named after their nodes.
	replicaDirectories []string
}

// Merge checks the promises on the machines' output directories, from which it moves the logs and histories. It
// writes report.json, series.csv, usage.json, logs/ and, if keepHistory is set, history/ to outputDirectory.
func Merge(run *Run, machineDirectories []string, outputDirectory string, keepHistory bool) (_ *Result, err error) {
	m := &merger{run: run, outputDirectory: outputDirectory, mergedHosts: map[string]bool{}}
	if err := clearOutput(outputDirectory); err != nil {
		return nil, err
	}
	for _, directory := range machineDirectories {
		if err := m.addMachine(directory); err != nil {
			return nil, err
		}
	}
	for _, machine := range run.Plan.Machines {
		if !m.mergedHosts[machine.Host] {
			m.result.MissingHosts = append(m.result.MissingHosts, machine.Host)
		}
	}
	result := &m.result
	merged, err := remote.MergeResults(run.Scenario, machineDirectories)
	if err != nil {
		return nil, err
	}
	result.Report = merged.Report
	result.Connections = merged.Connections
	result.Playlists = merged.Playlists
	verdict, err := m.checkHistory(keepHistory)
	if err != nil {
		return nil, err
	}
	result.Usage = summarizeUsage(m.samples, run.Scenario.Warmup)
	result.RecordCounts = verdict.RecordCounts
	total := result.Usage.sumControlPlane()
	result.Report.SetVerdict(verdict)
	result.Report.ControlPlaneCores = total.Cores
	result.Report.ControlPlaneRSSBytes = total.PeakBytes
	result.Report.EventsPerSecond = result.Usage[Job(config.RoleAggregator)].EventsPerSecond
	return result, errors.Join(result.Report.Write(outputDirectory), writeJSON(filepath.Join(outputDirectory, "usage.json"), result))
}

// clearOutput removes the history of an earlier run, which would be mistaken for this run's.
func clearOutput(outputDirectory string) error {
	histories := filepath.Join(outputDirectory, historyDirectory)
	logs := filepath.Join(outputDirectory, logsDirectory)
	return errors.Join(os.MkdirAll(histories, 0o755), os.MkdirAll(logs, 0o755), history.Clear(histories))
}

// addMachine accepts several directories of one host, which a replaced machine leaves.
func (m *merger) addMachine(directory string) error {
	var record machineRecord
	if err := readJSON(filepath.Join(directory, recordFile), &record); err != nil {
		return err
	}
	if len(m.mergedHosts) > 0 && !record.Start.Equal(m.start) {
		return fmt.Errorf("the results of %s are of a run that began at %v, not at %v", record.Host, record.Start, m.start)
	}
	m.start = record.Start
	m.mergedHosts[record.Host] = true
	m.result.Crashes = append(m.result.Crashes, record.Crashes...)
	samples, err := readUsage(filepath.Join(directory, usageFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	replicaDirectories, err := listEntries(filepath.Join(directory, replicasDirectory))
	m.samples = append(m.samples, samples...)
	m.replicaDirectories = append(m.replicaDirectories, replicaDirectories...)
	return errors.Join(err, m.moveEntries(directory, logsDirectory), m.moveEntries(directory, historyDirectory))
}

// moveEntries moves the files of directory/subdirectory to the output directory's subdirectory.
func (m *merger) moveEntries(directory, subdirectory string) error {
	paths, err := listEntries(filepath.Join(directory, subdirectory))
	for _, path := range paths {
		err = errors.Join(err, os.Rename(path, filepath.Join(m.outputDirectory, subdirectory, filepath.Base(path))))
	}
	return err
}

// checkHistory passes the audit records straight to the checker, and writes them only if the history is kept.
func (m *merger) checkHistory(keepHistory bool) (*checker.Result, error) {
	run := recorder.Run{
		Topology: topology.New(m.run.BuildDeployment(m.start)),
		Warmup:   m.run.Scenario.Warmup, End: time.Duration(len(m.result.Report.Series)) * time.Second,
	}
	for _, directory := range m.replicaDirectories {
		node := run.Topology.FindNode(topology.NodeID(filepath.Base(directory)))
		if node == nil {
			return nil, fmt.Errorf("%s belongs to no node of the run in %s", directory, m.run.Directory)
		}
		run.Replicas = append(run.Replicas, recorder.Replica{
			Name: topology.NodeID(node.Name), Role: node.Role, FileSystem: vfs.Default, DataDirectory: directory,
		})
	}
	judge := checker.New()
	directory := filepath.Join(m.outputDirectory, historyDirectory)
	if err := history.ReadDirectory(directory, judge); err != nil {
		return nil, err
	}
	if keepHistory {
		writer, err := history.Create(directory, "audit")
		if err != nil {
			return nil, err
		}
		recorder.ExportRun(history.Tee{judge, writer}, run)
		if err := writer.Close(); err != nil {
			return nil, err
		}
		return judge.Check()
	}
	recorder.ExportRun(judge, run)
	if err := history.Clear(directory); err != nil {
		return nil, err
	}
	_ = os.Remove(directory) // It stays if it holds someone else's files.
	return judge.Check()
}
