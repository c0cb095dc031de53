package export

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/runtime/clock"
)

// The values of Row.SpendBasis.
const (
	basisApportioned  = "apportioned"
	basisUnattributed = "unattributed"
)

// Row is one group of viewers in one minute. An unknown value is nil or "". docs/export.md describes the columns.
type Row struct {
	MinuteMs           int64    `parquet:"minute,timestamp(millisecond)"`
	Arm                string   `parquet:"arm,optional,dict"`
	Region             string   `parquet:"region,optional,dict"`
	ISP                string   `parquet:"isp,optional,dict"`
	Device             string   `parquet:"device,optional,dict"`
	Channel            string   `parquet:"channel,optional,dict"`
	Provider           string   `parquet:"provider,optional,dict"`
	ViewerSeconds      *int64   `parquet:"viewer_seconds"`
	StallSampleSeconds *int64   `parquet:"stall_sample_seconds"`
	StalledSeconds     *int64   `parquet:"stalled_seconds"`
	BitrateSeconds     *int64   `parquet:"bitrate_sample_seconds"`
	MeanBitrateKbps    *float64 `parquet:"mean_bitrate_kbps"`
	StartCount         *int64   `parquet:"startup_sample_count"`
	MeanStartupMs      *float64 `parquet:"mean_startup_ms"`
	ByteCount          int64    `parquet:"bytes"`
	Micros             int64    `parquet:"dollars,decimal(6:18)"`
	SpendBasis         string   `parquet:"spend_basis,dict"`
	EdgeCoverage       float64  `parquet:"edge_coverage"`
}

func (r *Row) setAmount(amount Amount) { r.ByteCount, r.Micros = amount.ByteCount, int64(amount.Cost) }

// newCellRow leaves out a name that t lacks, as after a restore with a shorter list.
func newCellRow(t *topology.Topology, start clock.Millis, coverage float64, cell *experience.Cell) Row {
	key, totals := cell.Key, &cell.Totals
	getCount := func(index int) *int64 { return new(int64(totals[index])) }
	getMean := func(sumIndex, countIndex int) *float64 {
		if totals[countIndex] == 0 {
			return nil
		}
		return new(totals[sumIndex] / totals[countIndex])
	}
	row := Row{
		MinuteMs: int64(start), Arm: experience.NameArm(key.IsSteered()), SpendBasis: basisApportioned, EdgeCoverage: coverage,
		ViewerSeconds: getCount(experience.ViewerSeconds), StallSampleSeconds: getCount(experience.StateSeconds),
		BitrateSeconds: getCount(experience.BitrateSeconds), MeanBitrateKbps: getMean(experience.Kilobits, experience.BitrateSeconds),
		StartCount: getCount(experience.StartCount), MeanStartupMs: getMean(experience.StartupMs, experience.StartCount),
	}
	if totals[experience.StateSeconds] > 0 {
		row.StalledSeconds = getCount(experience.StalledSeconds)
	}
	d, cohort := t.Deployment, key.Cohort()
	if int(cohort.Region()) < len(t.Regions) {
		row.Region = t.Regions[cohort.Region()].Name
	}
	if !key.IsCoarse() && t.HasCohort(cohort) {
		row.ISP, row.Device = d.ISPs[cohort.ISP()], d.DeviceClasses[cohort.Device()].Name
	}
	if int(key.Channel()) < len(t.Channels) {
		row.Channel = t.Channels[key.Channel()].Name
	}
	if key.Provider() < len(d.Providers) {
		row.Provider = d.Providers[key.Provider()].Name
	}
	return row
}
