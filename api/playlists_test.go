package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing/fstest"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// checkSharedPlaylists turns them on in the running cluster.
func (c *contract) checkSharedPlaylists() {
	const streamMap = `{"version": 1, "streams": [{"manifest": "/stream.m3u8", "ladders": [[{"kbps": 1, "bandwidth_kbps": 1}]]}]}`
	origin := httptest.NewServer(http.FileServerFS(fstest.MapFS{"streams.json": {Data: []byte(streamMap)}, "stream.m3u8": {Data: []byte("#EXTM3U\n")}}))
	defer origin.Close()
	request := call{method: http.MethodGet, target: fmt.Sprintf("/v1/playlists/%s/g0-0-0-0/stream.m3u8", popName), credential: pki.Pop}
	request.pathValues = map[string]string{"pop": popName, "group": "g0-0-0-0", "path": "stream.m3u8"}
	c.expectStatus(http.StatusNotFound, request)

	c.cluster.deployment.Providers[0].SharedPlaylists = true
	c.cluster.deployment.SharedPlaylists = config.SharedPlaylists{Origin: origin.URL, StreamMaps: []string{"streams.json"}}
	require.NoError(c.t, c.cluster.SetDeployment(c.cluster.deployment))
	_, err := launchertest.RunCommand(c.cluster.Cluster, "settings apply --reason test")
	require.NoError(c.t, err)
	launchertest.WaitUntil(c.t, "the edge has the groups' decisions", func() bool {
		status, _ := c.send(request)
		return status == http.StatusOK
	})
	c.checkProviderScope(request, http.StatusOK, http.StatusForbidden)
	request.credential = ""
	c.expectStatus(http.StatusUnauthorized, request)
	c.expectStatus(http.StatusOK, call{method: http.MethodGet, target: "/v1/group-decisions?after=0", credential: pki.ReadOnly})
}
