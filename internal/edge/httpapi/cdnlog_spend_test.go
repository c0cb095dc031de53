package httpapi

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog/logtest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/runtime/pki"
)

// editDeployment gives the server of f other settings, in which each pair's first text is replaced by its second.
func (f *fixture) editDeployment(pairs ...string) {
	deployment, err := config.Parse("deployment.yaml", []byte(strings.NewReplacer(pairs...).Replace(testDeployment)))
	require.NoError(f.t, err)
	updated := settings.NewInitial(deployment)
	f.server.options.GetSettings = func() *settings.Settings { return updated }
}

// deliverLog posts with the token of the provider alpha.
func (f *fixture) deliverLog(delivery logtest.Delivery) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, delivery.Target, bytes.NewReader(delivery.Body))
	request.Header = delivery.Header
	response := httptest.NewRecorder()
	acceptDeliveryCredentials(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.server.handleCDNLogs(writer, request, pki.Scope{IsLimited: true, Provider: "alpha"})
	}))(response, request)
	return response
}

func (f *fixture) sumLoggedBytes(pop topology.PopID) int64 {
	return f.edge.logs.SumBytes()[linesample.Key{Pop: pop}]
}

func compressGzip(t *testing.T, content []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

func TestServedBytesCountWhateverTheSessionAndHost(t *testing.T) {
	for name, edit := range map[string]func(*viewer, *logtest.Entry){
		"default port":       func(_ *viewer, e *logtest.Entry) { e.Host = "B.example:443" },
		"final dot":          func(_ *viewer, e *logtest.Entry) { e.Host = "b.example." },
		"unverifiable token": func(_ *viewer, e *logtest.Entry) { e.Token = "retired" },
		"3 GB":               func(_ *viewer, e *logtest.Entry) { e.ByteCount = 3_000_000_000 },
		"long line":          func(_ *viewer, e *logtest.Entry) { e.CMCD = strings.Repeat(`"`, 32<<10) },
		"unknown host":       func(_ *viewer, e *logtest.Entry) { e.Host = "former.example" },
		"other region": func(v *viewer, _ *logtest.Entry) {
			v.editDeployment("{name: north}", "{name: north}, {name: south}", `north, base_url: "https://b`, `south, base_url: "https://b`, "[north]", "[north, south]")
		},
		"newer channel": func(v *viewer, e *logtest.Entry) {
			state, _ := v.server.tokens.Verify([]byte(v.token))
			state.Channel++
			e.Token = string(v.server.tokens.AppendSigned(nil, &state))
		},
	} {
		v := newFixture(t).startPlaying(popA)
		entry := v.buildLogEntry(http.StatusOK, "")
		entry.Host = "b.example"
		edit(v, &entry)
		expectEqual(t, "status with "+name, v.deliverLog(logtest.BuildDelivery("cloudfront-realtime", "", []logtest.Entry{entry})).Code, http.StatusOK)
		expectEqual(t, "bytes with "+name, v.sumLoggedBytes(popB), int64(entry.ByteCount))
	}
}

func TestFormerHostCountsAtAnEdgeThatNeverHadIt(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	current := v.server.options.GetSettings()
	for _, baseURL := range []string{"https://second.example/", "https://third.example/"} {
		draft, err := settings.NewDraft(current, *v.now, "operator", "new host name")
		require.NoError(t, err)
		draft.Deployment.Pops[popPremium].BaseURL = baseURL
		_, current, err = draft.Build()
		require.NoError(t, err)
	}
	v.server.options.GetSettings = func() *settings.Settings { return current }
	for _, host := range []string{"premium.example", "second.example", "third.example"} {
		v.postLog("format=akamai", fmt.Sprintf(`{"reqTimeSec":%d,"reqHost":%q,"reqPath":"s/%s/1.m4s","bytes":7}`, *v.now, host, v.token))
	}
	expectEqual(t, "bytes", v.sumLoggedBytes(popPremium), 21)
}

func TestLineWithoutAnIdentifierIsARepeatOnlyAfterTheSameLines(t *testing.T) {
	// Each letter is a line. A capital one ends with nginx's $request_id.
	for bodies, expectedCount := range map[string]int64{"ax xb": 4, "ax x": 3, "axx axx": 3, "a ax axx": 3, "AX XB B": 3} {
		v := newFixture(t).startPlaying(popA)
		entry := v.buildLogEntry(http.StatusOK, "")
		for letters := range strings.FieldsSeq(bodies) {
			body := ""
			for _, letter := range letters {
				entry.Path = fmt.Sprintf("/%c.m4s", letter)
				body += strings.TrimSpace(string(logtest.BuildDelivery("nginx", "", []logtest.Entry{entry}).Body))
				if unicode.IsUpper(letter) {
					body += fmt.Sprintf(" %032x", letter)
				}
				body += "\n"
			}
			v.postLog("format=nginx&pop=cdn-a", body)
		}
		expectEqual(t, "bytes of "+bodies, v.sumLoggedBytes(popA), expectedCount*int64(entry.ByteCount))
	}
}

func TestRegroupedLinesOfVarnishCountOnce(t *testing.T) {
	template, err := os.ReadFile("../../cdnconfig/templates/varnish.tmpl")
	require.NoError(t, err)
	_, suffix, _ := strings.Cut(regexp.MustCompile(`varnishncsa -F '(.*)'`).FindStringSubmatch(string(template))[1], `"-" "-"`)
	v := newFixture(t).startPlaying(popA)
	entry := v.buildLogEntry(http.StatusOK, "")
	combined := strings.TrimSpace(string(logtest.BuildDelivery("nginx", "", []logtest.Entry{entry}).Body))
	first, second := combined+strings.Replace(suffix, "%{Varnish:vxid}x", "32770\n", 1), combined+strings.Replace(suffix, "%{Varnish:vxid}x", "5\n", 1)
	for _, body := range []string{first, second, first + second} {
		v.postLog("format=nginx&pop=cdn-a", body)
	}
	expectEqual(t, "bytes", v.sumLoggedBytes(popA), 2*int64(entry.ByteCount))
}

func TestLogOfAPopOfNewerSettingsIsDeferred(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	state, _ := v.server.tokens.Verify([]byte(v.token))
	state.Path = popPremium + 1
	entry := v.buildLogEntry(http.StatusOK, "")
	entry.Host, entry.Token = "added.example", string(v.server.tokens.AppendSigned(nil, &state))
	expectEqual(t, "status", v.deliverLog(logtest.BuildDelivery("akamai", "", []logtest.Entry{entry})).Code, http.StatusServiceUnavailable)
}

func TestEqualLinesAreDistinctRequestsOnlyWithoutAnIdentifier(t *testing.T) {
	for _, format := range logtest.Formats {
		v := newFixture(t).startPlaying(popA)
		entry := v.buildLogEntry(http.StatusOK, "")
		for range 2 {
			v.deliverLog(logtest.BuildDelivery(format, "", []logtest.Entry{entry, entry, entry}))
		}
		expected := int64(entry.ByteCount)
		if format == "nginx" {
			expected *= 3
		}
		expectEqual(t, "bytes in format "+format, v.sumLoggedBytes(popA), expected)
	}
}

func TestGzipFilesAndRecordsAreRead(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	entry := v.buildLogEntry(http.StatusOK, "")
	file := logtest.BuildDelivery("cloudfront-standard", "", []logtest.Entry{entry})
	file.Body = compressGzip(t, file.Body)
	v.deliverLog(file)
	records := logtest.BuildDelivery("cloudfront-realtime", "", []logtest.Entry{entry})
	var envelope map[string]any
	require.NoError(t, json.Unmarshal(records.Body, &envelope))
	line := func(id int) map[string][]byte {
		return map[string][]byte{"data": compressGzip(t, fmt.Appendf(nil, "%d\t200\t7\ta.example\t/s/%s/1.m4s\t%d", *v.now, v.token, id))}
	}
	envelope["records"] = []map[string][]byte{line(1), line(2)}
	records.Body, _ = json.Marshal(envelope)
	v.deliverLog(records)
	expectEqual(t, "bytes", v.sumLoggedBytes(popA), int64(entry.ByteCount)+14)
}

func TestUnreadableBodyGetsAnErrorInFirehosesForm(t *testing.T) {
	f := newFixture(t)
	for body, cause := range map[string]string{
		`{"records":[{"data":"KLUv/QRY"}]}`: "no line can be used", "a line without an envelope": `no member "records"`, "\x1f\x8b": "unexpected EOF",
	} {
		response := f.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath, body, firehoseRequestHeader, "7")
		if result := decodeResponse[firehoseError](t, response, http.StatusBadRequest); result.RequestID != "7" || !strings.Contains(result.ErrorMessage, cause) {
			t.Errorf("body %q gives %+v, expected request 7 and the cause %q", body, result, cause)
		}
	}
	response := f.sendAs(pki.Backend, http.MethodPost, CDNLogsPath, "", firehoseRequestHeader, "7")
	expectEqual(t, "requestId", decodeResponse[firehoseError](t, response, http.StatusUnauthorized).RequestID, "7")
}

func TestLineOfADeclaredPopWithoutBytesSteersAndIsReported(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment("{name: cdn-a,", "{name: cdn-a, capacity_kbps: 1000000, headroom: 100,")
	line := fmt.Sprintf(`{"time":%d,"pop":"cdn-a","token":%q,"cmcd":"br=600"}`, *v.now, v.token)
	expectEqual(t, "reply", v.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath, line).Body.String(),
		"no line can be used; line 1: the line of a declared PoP has no field for its bytes\n")
	v.expectReport("", "path:cdn-a bitrate_kbps:600")
}

func TestValidationRequestOfDataStreamSucceeds(t *testing.T) {
	f := newFixture(t)
	for body, expected := range map[string]int{`{"access_validation":true}`: http.StatusOK, `{"other":true}`: http.StatusBadRequest} {
		expectEqual(t, "status for "+body, f.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath+"?format=akamai", body).Code, expected)
	}
}

func TestValidationRequestOfLogpushSucceeds(t *testing.T) {
	f := newFixture(t)
	for body, expected := range map[string]int{
		`{"content":"tests"}`: http.StatusOK, `{"content":"test","filename":"test.txt"}`: http.StatusOK,
		`{"content":"other"}`: http.StatusBadRequest, `{"content":"tests","bytes":7}`: http.StatusBadRequest,
	} {
		expectEqual(t, "status for "+body, f.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath, body).Code, expected)
	}
}

func TestHostCountsForTheReplacementOfARetiredPop(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment(`base_url: "https://premium.example`, `retired: true, base_url: "https://b.example`)
	v.postLog("format=akamai", fmt.Sprintf(`{"reqTimeSec":%d,"reqHost":"b.example","reqPath":"s/%s/1.m4s","bytes":7}`, *v.now, v.token))
	expectEqual(t, "bytes", v.sumLoggedBytes(popB), 7)
}

func TestLineCountsOnceForThePopThatHadItsHostAtItsTime(t *testing.T) {
	const replacement = popPremium + 1
	retire := func(d *config.Deployment) { d.Pops[popB].Retired = true }
	add := func(d *config.Deployment) {
		added := d.Pops[popB]
		added.Name, added.Retired = "replacement", false
		d.Pops = append(d.Pops, added)
		for index := range d.Nodes {
			if node := &d.Nodes[index]; slices.Contains(node.Pops, "cdn-b") {
				node.Pops = append(node.Pops, added.Name)
			}
		}
	}
	swapHosts := func(d *config.Deployment) {
		d.Pops[popA].BaseURL, d.Pops[popB].BaseURL = d.Pops[popB].BaseURL, d.Pops[popA].BaseURL
	}
	for name, test := range map[string]struct {
		edits []func(*config.Deployment)
		// expectedPops has the PoP of a line before each edit, and after the last.
		expectedPops []topology.PopID
	}{
		"add, retire": {[]func(*config.Deployment){add, retire}, []topology.PopID{popB, replacement, replacement}},
		"retire, add": {[]func(*config.Deployment){retire, add}, []topology.PopID{popB, popB, replacement}},
		"swap twice":  {[]func(*config.Deployment){swapHosts, swapHosts}, []topology.PopID{popB, popA, popB}},
	} {
		v := newFixture(t).startPlaying(popA)
		current := v.server.options.GetSettings()
		v.server.options.GetSettings = func() *settings.Settings { return current }
		body := ""
		expectedBytes := map[linesample.Key]int64{}
		for index, pop := range test.expectedPops {
			if index > 0 {
				*v.now += interval
				draft, err := settings.NewDraft(current, *v.now, "operator", name)
				require.NoError(t, err)
				test.edits[index-1](draft.Deployment)
				_, current, err = draft.Build()
				require.NoError(t, err)
				v.edge.topology = current.Topology
			}
			body += fmt.Sprintf(`{"reqTimeSec":%d,"reqId":"a","reqHost":"b.example","reqPath":"s/%s/1.m4s","bytes":%d}`+"\n", *v.now, v.token, 1<<index)
			v.postLog("format=akamai", body)
			expectedBytes[linesample.Key{Pop: pop}] += 1 << index
		}
		expectEqual(t, "bytes after "+name, fmt.Sprint(v.edge.logs.SumBytes()), fmt.Sprint(expectedBytes))
	}
}
