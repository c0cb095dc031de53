package httpapi

import "testing"

func TestLinesOfProbesAreIgnored(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment("{name: cdn-a,", `{name: cdn-a, probe_url: "https://a.example/probe.txt?signature=1",`, "replica_count: 1", "replica_count: 1"+vendorFormats)
	result := v.postLog("format=flat", v.expandBody(`{"ts":NOW,"uri":"/probe.txt?signature=1","size":7}
{"ts":NOW,"uri":"https://a.example/probe.txt","size":7}
{"ts":NOW,"uri":"/other.txt","size":7}
{"ts":NOW,"size":7}`))
	expectEqual(t, "ignored lines", result.Ignored, 2)
	expectEqual(t, "invalid lines", result.Invalid, 2)
	result = v.postLog("format=steer", v.expandBody(`{"time":NOW,"pop":"cdn-a","token":"","path":"/probe.txt","status":200,"bytes":7}`))
	expectEqual(t, "ignored lines of the format steer", result.Ignored, 1)
}
