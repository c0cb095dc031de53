package remote

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"kiwara.example/steer/internal/lab/cdncache"
	"kiwara.example/steer/internal/lab/direct"
	"kiwara.example/steer/internal/lab/sim/reference"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const resultDirectory = "plant"

// result is what one process contributes to the report.
type result struct {
	// ProcessCount is the number of player and PoP processes of the run.
	ProcessCount int                 `json:"process_count"`
	MaxLagMs     int64               `json:"max_lag_ms"`
	Tally        report.Tally        `json:"tally"`
	Connections  direct.Statistics   `json:"connections"`
	Playlists    cdncache.Statistics `json:"playlists,omitzero"`
}

func (o *Options) writeResult(kind string, r *result) error {
	r.ProcessCount = o.PlayerProcessCount + len(o.PopAddresses)
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	directory := filepath.Join(o.OutputDirectory, resultDirectory)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.json", kind, o.Index)), data, 0o644)
}

// MergedResult is the plant's part of a run's outcome.
type MergedResult struct {
	*report.Report
	Connections direct.Statistics
	Playlists   cdncache.Statistics
}

// MergeResults builds the plant's part of the report from the output directories of a run's processes. A process
// without a result, such as one on a machine that was lost, is counted in Report.PlantMissingProcesses.
func MergeResults(s *scenario.Scenario, directories []string) (*MergedResult, error) {
	var merged result
	pathByName := map[string]string{}
	for _, directory := range directories {
		entries, err := os.ReadDir(filepath.Join(directory, resultDirectory))
		if err != nil && !os.IsNotExist(err) {
			return nil, err
		}
		for _, entry := range entries {
			path := filepath.Join(directory, resultDirectory, entry.Name())
			if earlier, isDuplicate := pathByName[entry.Name()]; isDuplicate {
				return nil, fmt.Errorf("%s and %s are results of the same process", earlier, path)
			}
			pathByName[entry.Name()] = path
			if err := merged.mergeFile(path); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	if len(pathByName) == 0 || len(pathByName) > merged.ProcessCount {
		return nil, fmt.Errorf("found %d results of plant processes in %v; the run had %d", len(pathByName), directories, merged.ProcessCount)
	}
	r := report.Build(s, &merged.Tally)
	r.PlantMaxLagMs = merged.MaxLagMs
	r.PlantMissingProcesses = merged.ProcessCount - len(pathByName)
	// An interrupted run is compared with as much of the reference run.
	played := *s
	played.Duration = time.Duration(len(r.Series)) * time.Second
	referenceStallRatio, err := reference.MeasureStallRatio(context.Background(), &played, runtime.GOMAXPROCS(0))
	r.ExcessStallRatio = r.StallRatio - referenceStallRatio
	return &MergedResult{r, merged.Connections, merged.Playlists}, err
}

func (r *result) mergeFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var other result
	if err := json.Unmarshal(data, &other); err != nil {
		return err
	}
	if r.ProcessCount != 0 && r.ProcessCount != other.ProcessCount {
		return fmt.Errorf("process_count is %d, but %d in an earlier result: the results are of different runs", other.ProcessCount, r.ProcessCount)
	}
	r.ProcessCount = other.ProcessCount
	r.MaxLagMs = max(r.MaxLagMs, other.MaxLagMs)
	r.Tally.Merge(&other.Tally)
	r.Connections.Merge(other.Connections)
	r.Playlists.Merge(other.Playlists)
	return nil
}
