package config

import (
	"os"
	"strings"
	"testing"
)

func TestReplicaCountDefaultsToFiveOnlyInANewDeployment(t *testing.T) {
	for _, test := range []struct {
		path, replacement          string
		storedCount, expectedCount int
	}{
		{"../../deploy/example.yaml", "#", 0, 5},
		{"../../deploy/example.yaml", "#", 3, 3},
		{"../../deploy/example.yaml", "replica_count:", 3, 5},
		{"testdata/deployment.yaml", "#", 0, 3},
	} {
		data, err := os.ReadFile(test.path)
		if err != nil {
			t.Fatal(err)
		}
		deployment, err := ParseChange(test.storedCount, test.path, []byte(strings.Replace(string(data), "replica_count:", test.replacement, 1)))
		if err != nil {
			t.Fatal(err)
		}
		if deployment.ReplicaCount != test.expectedCount {
			t.Errorf("%+v: ReplicaCount is %d", test, deployment.ReplicaCount)
		}
	}
}
