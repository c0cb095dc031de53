package httpapi

import (
	"net/http"
	"testing"
)

func TestCastSessionGetsTheTelevisionsDeviceClass(t *testing.T) {
	for userAgent, expected := range map[string]string{
		"Mozilla/5.0 (X11; Linux armv7l) Chrome/120.0.0.0 Safari/537.36 CrKey/1.56.500000": "north/other/tv",
		"AppleCoreMedia/1.0.0.21K69 (Apple TV; U; CPU OS 17_1 like Mac OS X; en_us)":       "north/other/tv",
		"AppleCoreMedia/1.0.0.21B91 (iPhone; U; CPU OS 17_1 like Mac OS X; en_us)":         "north/other/desktop",
	} {
		v := newFixture(t).startPlaying(popA)
		v.reloadURI = SteerPath + "?token=" + v.token
		v.poll("", "User-Agent", userAgent)
		v.poll("", "User-Agent", userAgent)
		expectEqual(t, "cohort of "+userAgent, loadSettings(t).Topology.FormatCohort(v.getLastReport().Cohort), expected)
	}
}

func TestAudioOnlyListenerHasAMeasurement(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.expectReport(encodeCMCD("bl=6000,br=64,ot=a"), "path:cdn-a")
	if report := v.getLastReport(); report.Flags == 0 || report.MeasuredAt() != *v.now {
		t.Errorf("the report has flags %b and the time %d, expected a measurement at %d", report.Flags, report.MeasuredAt(), *v.now)
	}
	v.poll("")
	expectEqual(t, "flags of the next report", v.getLastReport().Flags, 0)
}

func TestReplyThatReusesTheJoinsTokenHasItsDeadline(t *testing.T) {
	v := newFixture(t).join()
	*v.now += 400
	response := v.send(http.MethodGet, v.reloadURI+"&module=1&"+encodeCMCD(`com.kiwara-rs="1"`), "")
	reply := decodeResponse[map[string]any](t, response, http.StatusOK)
	expectEqual(t, "X-ADMITTED", reply["X-ADMITTED"], true)
	expectEqual(t, "X-DEADLINE-MS", reply["X-DEADLINE-MS"], 600.0)
}
