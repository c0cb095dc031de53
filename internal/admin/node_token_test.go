package admin

import (
	"fmt"
	"net/http"
	"reflect"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

func checkProfileAccess(o *operator) {
	if statusCode, _ := o.send("edge-1", o.readToken(pki.NodeAPI), http.MethodGet, "/debug/pprof/", ""); statusCode != http.StatusOK {
		o.t.Errorf("the profiles of an edge got the status %d without the admin token", statusCode)
	}
}

func TestTokenThatAnEdgeReceivesResumesNoGroup(t *testing.T) {
	paths := describeAPI().Paths
	var violation error
	if security := paths[pathNodeFreeze].Put.Security; reflect.DeepEqual(security, paths[pathNodeResume].Post.Security) {
		violation = fmt.Errorf("%s and %s both take %v", pathNodeFreeze, pathNodeResume, security)
	}
	require.ExpectedFailure(t, "node-api-token-at-edges", violation)
}
