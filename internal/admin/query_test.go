package admin

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/config"
)

func TestDecisionIsAbsentOnlyIfEveryReplicaLacksIt(t *testing.T) {
	for _, c := range []struct {
		replicaStatuses []int
		expectedStatus  int
	}{
		{[]int{http.StatusNotFound, http.StatusInternalServerError, http.StatusOK}, http.StatusOK},
		{[]int{http.StatusNotFound, http.StatusNotFound, http.StatusNotFound}, http.StatusNotFound},
		{[]int{http.StatusNotFound, http.StatusInternalServerError, http.StatusNotFound}, http.StatusBadGateway},
	} {
		var replicas []endpoint
		for _, statusCode := range c.replicaStatuses {
			replica := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(statusCode)
				_, _ = fmt.Fprint(writer, "{}")
			}))
			t.Cleanup(replica.Close)
			replicas = append(replicas, endpoint{config.Node{AdminAddress: replica.Listener.Addr().String()}, replica.Client()})
		}
		explanation, err := fetchDecisions(t.Context(), replicas, 0, &DecisionQuery{Cohort: "north/other/tv", Count: 1})
		actualStatus := http.StatusOK
		if problem, isProblem := errors.AsType[*huma.ErrorModel](err); isProblem {
			actualStatus = problem.Status
		}
		if actualStatus != c.expectedStatus || (explanation == nil) == (err == nil) {
			t.Errorf("replicas that answer %v give the status %d (error: %v), expected %d", c.replicaStatuses, actualStatus, err, c.expectedStatus)
		}
	}
}
