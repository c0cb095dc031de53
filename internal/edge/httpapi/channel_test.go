package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/runtime/pki"
)

const testChannels = `
channels:
  - name: film
    encoding: {audio_kbps: 256}
    renditions: [{kbps: 300, bandwidth_kbps: [364, 556]}, {kbps: 550, bandwidth_kbps: [614, 806]}, {kbps: 900, bandwidth_kbps: [964, 1156]}]
  - name: two-codecs
    ladder_kbps: [300, 310, 520, 550, 830, 900, 1100, 1300, 2000, 2200, 2600, 3200, 3400, 4700, 4800, 6100, 6200, 8000]
`

func (f *fixture) joinWith(body string) (*viewer, SessionResponse) {
	f.t.Helper()
	session := decodeResponse[SessionResponse](f.t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, body), http.StatusCreated)
	return &viewer{fixture: f, token: session.Token, reloadURI: SteerPath + "?token=" + session.Token}, session
}

func TestCeilingsAndReportsUseTheManifestsBitrates(t *testing.T) {
	for nominalKbps, bandwidthKbps := range map[uint32]int{300: 556, 550: 806, 900: 1156} {
		f := startFixture(t, new(startTime), false, testChannels)
		f.edge.ceilingKbps = nominalKbps
		v, _ := f.joinWith(`{"channel": "Film"}`)
		// These are the video alone, with stereo audio and with surround audio.
		for _, reportedKbps := range []int{bandwidthKbps - 256, bandwidthKbps - 192, bandwidthKbps} {
			expectEqual(t, "ceiling", v.poll(encodeCMCD(fmt.Sprint("br=", reportedKbps))).CeilingKbps, bandwidthKbps)
			expectEqual(t, fmt.Sprint("rung of br=", reportedKbps), v.getLastReport().BitrateKbps, nominalKbps)
		}
	}
}

func TestSessionKeepsItsChannelAndSubscription(t *testing.T) {
	f := startFixture(t, new(startTime), false, testChannels)
	v, session := f.joinWith(`{"channel": "two-codecs", "max_kbps": 7000}`)
	expectEqual(t, "manifest_kbps", session.ManifestKbps, 7100)
	v.poll("")
	v.poll(encodeCMCD("br=6200"))
	report := v.getLastReport()
	expectEqual(t, "channel, highest bitrate and bitrate", fmt.Sprint(report.Channel, report.MaxKbps, report.BitrateKbps), "2 6200 6200")

	for body, expected := range map[string]string{
		`{"channel": "radio"}`:                 `channel "radio" is not in the deployment`,
		`{"channel": "film", "max_kbps": 299}`: `max_kbps 299 is below the lowest rung of channel "film", 300`,
	} {
		response := f.sendAs(pki.Backend, http.MethodPost, SessionsPath, body)
		expectEqual(t, "reply", fmt.Sprint(response.Code, " ", strings.TrimSpace(response.Body.String())), "400 "+expected)
	}
}

func TestEdgeWithoutTheLedgerGivesNoFinalRefusalForAChannel(t *testing.T) {
	f := startFixture(t, new(startTime), false, testChannels)
	f.edge.isUnconfirmed = true
	for _, body := range []string{`{"channel": "radio"}`, `{"channel": "film", "max_kbps": 299}`} {
		expectEqual(t, "status for "+body, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, body).Code, http.StatusServiceUnavailable)
	}
	f.joinWith(`{"channel": "film"}`)
}

func TestOneIdentifierOnTwoChannelsIsTwoSessions(t *testing.T) {
	f := startFixture(t, new(startTime), false, testChannels)
	keys := map[uint64]bool{}
	for _, channel := range []string{"default", "film", "film"} {
		f.sendAs(pki.Backend, http.MethodPost, SessionsPath+"?session=00000000000000ab", fmt.Sprintf(`{"channel": %q}`, channel))
		keys[f.getLastReport().Session] = true
	}
	expectEqual(t, "session count", len(keys), 2)
}
