package status

// BitrateChange compares the mean bitrate of some viewers during a fault with that before it.
type BitrateChange struct {
	BeforeKbps      float64 `json:"before_kbps"`
	DuringKbps      float64 `json:"during_kbps"`
	VariationKbps   float64 `json:"variation_kbps" doc:"The standard deviation of the mean before the fault. A smaller change shows no effect."`
	ViewerCount     int64   `json:"viewer_count" doc:"The sample size."`
	BaselineSeconds int64   `json:"baseline_seconds" doc:"The time that before_kbps covers."`
}
