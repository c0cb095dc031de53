package plant

// The rules by which web/player watches a request, in steps.
const (
	// firstCheckSteps is the age from which the module judges a request.
	firstCheckSteps = 5
	// lateSteps is the age from which a request that is slower than real time is reported.
	lateSteps = 10
	// noProgressSteps is the time without a byte after which the module requests the lowest rung.
	noProgressSteps = 12
	// minRateSampleMs is the time from the first byte that the module needs to measure a request's rate.
	minRateSampleMs = 350
	// A segment must arrive bufferMarginSteps before the buffer runs out, and within maxDurationCount segment durations.
	bufferMarginSteps = 10
	maxDurationCount  = 1.9
	// refetchRTTCount is the number of round trips for the playlist and the initialization segment of a replacement.
	refetchRTTCount = 2
	// maxReplacementShare is the largest size of a replacement, relative to the bytes that remain.
	maxReplacementShare = 0.8
)

// requestWatch is what a module knows of its request in flight. It repeats enough of the viewer that a healthy request
// is checked without loading that. The zero value stands for a download that no module watches.
type requestWatch struct {
	sizeBytes int32
	// receivedBytes last rose at progressStep.
	receivedBytes, progressStep int32
	requestStep, deadlineStep   int32
	isLate                      bool
	// isAboveCeiling means that a directive has lowered the ceiling below the request's rung.
	isAboveCeiling bool
}

// watchRequest starts to watch the request that v has just made.
func (p *partition) watchRequest(v *viewer) {
	p.watches[v.download] = requestWatch{
		sizeBytes: p.downloads[v.download].remainingBytes, progressStep: p.step, requestStep: p.step, deadlineStep: p.computeDeadlineStep(v),
	}
}

func (p *partition) computeDeadlineStep(v *viewer) int32 {
	return min(p.step+p.getBufferSteps(v)-bufferMarginSteps, v.requestStep+int32(maxDurationCount*float64(p.segmentSteps)))
}

// superviseRequests reports each late request, and restarts at a lower rung each that cannot end in time.
func (p *partition) superviseRequests() {
	for index := range p.watches {
		w := &p.watches[index]
		if w.sizeBytes == 0 {
			continue
		}
		d := &p.downloads[index]
		if receivedBytes := w.sizeBytes - d.remainingBytes; receivedBytes > w.receivedBytes {
			w.receivedBytes = receivedBytes
			w.progressStep = p.step
		}
		ageSteps := p.step - w.requestStep
		if ageSteps < firstCheckSteps && !w.isAboveCeiling {
			continue
		}
		viewerIndex := d.viewer
		if !w.isLate && ageSteps >= lateSteps && int64(w.receivedBytes)*int64(p.segmentSteps) < int64(w.sizeBytes)*int64(ageSteps) {
			w.isLate = true
			p.reportTrouble(viewerIndex)
		}
		if p.step-w.progressStep >= unaskedFailoverSteps && p.failOverWithoutEdge(viewerIndex) {
			continue
		}
		if rung, shouldRestart := p.selectRefetchRung(d, w); shouldRestart {
			p.clients[viewerIndex].refetchRung = uint8(rung)
			p.releaseDownload(&p.viewers[viewerIndex])
			p.scheduleRequest(viewerIndex, p.step)
			p.reportTrouble(viewerIndex)
		}
	}
}

// selectRefetchRung returns the lower rung at which to restart d, or false to keep it.
func (p *partition) selectRefetchRung(d *download, w *requestWatch) (int, bool) {
	v := &p.viewers[d.viewer]
	if p.step-w.progressStep >= noProgressSteps {
		return 0, v.rung > 0
	}
	receivingMs := float64(p.step*int32(StepMs) - d.firstByteMs)
	remainingMs := float64((w.deadlineStep - p.step) * int32(StepMs))
	if receivingMs >= minRateSampleMs && w.receivedBytes > 0 && float64(d.remainingBytes)*receivingMs >= float64(w.receivedBytes)*remainingMs {
		bytesPerMs := float64(w.receivedBytes) / receivingMs
		// The replacement may use a tenth of the rate for each second of buffer.
		limitKbps := 8 * bytesPerMs * float64(min(p.getBufferSteps(v), lowBufferSteps)) / 100
		rung := int(v.rung)
		for rung > 0 && float64(p.channel.Renditions[rung].BandwidthKbps) > limitKbps {
			rung--
		}
		if p.isWorthRestarting(d, w, rung, bytesPerMs*float64(StepMs)) {
			return rung, true
		}
	}
	if !w.isAboveCeiling {
		return 0, false
	}
	rung := p.findPlayerLimit(d.viewer)
	return rung, p.isWorthRestarting(d, w, rung, 0)
}

// isWorthRestarting compares the rest of d with its segment at rung. setupBytes stands for the time to the first byte.
func (p *partition) isWorthRestarting(d *download, w *requestWatch, rung int, setupBytes float64) bool {
	videoBytes := float64(w.sizeBytes-p.audioBytes) * float64(p.ladder[rung]) / float64(p.viewers[d.viewer].bitrateKbps)
	return videoBytes+float64(p.audioBytes)+setupBytes < maxReplacementShare*float64(d.remainingBytes)
}
