package admin

import (
	"net/http"
	"reflect"
	"testing"

	"kiwara.example/steer/internal/runtime/pki"
)

func checkProfileAccess(o *operator) {
	if statusCode, _ := o.send("edge-1", o.readToken(pki.NodeAPI), http.MethodGet, "/debug/pprof/", ""); statusCode != http.StatusOK {
		o.t.Errorf("the profiles of an edge got the status %d without the admin token", statusCode)
	}
}

func TestTokenThatAnEdgeReceivesResumesNoGroup(t *testing.T) {
	t.Parallel()
	paths := describeAPI().Paths
	if security := paths[pathNodeFreeze].Put.Security; reflect.DeepEqual(security, paths[pathNodeResume].Post.Security) {
		t.Errorf("%s and %s both take %v", pathNodeFreeze, pathNodeResume, security)
	}
}
