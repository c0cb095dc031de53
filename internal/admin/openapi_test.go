package admin

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

const openAPIPath = "../../api/admin.openapi.yaml"

var update = flag.Bool("update", false, "rewrite "+openAPIPath)

// describeAPI returns the description of the operations of all roles, from the code that serves them.
func describeAPI() *huma.OpenAPI {
	merged := newAPIConfig().OpenAPI
	rolesByID := map[string][]config.Role{}
	operationByID := map[string]*huma.Operation{}
	for _, nodeRole := range config.Roles {
		configuration := newAPIConfig()
		configuration.Components = merged.Components
		configuration.OnAddOperation = append(configuration.OnAddOperation, func(_ *huma.OpenAPI, operation *huma.Operation) {
			operationByID[operation.OperationID] = operation
			rolesByID[operation.OperationID] = append(rolesByID[operation.OperationID], nodeRole)
		})
		(&server{}).registerOperations(humago.New(http.NewServeMux(), configuration), nodeRole)
	}
	for id, operation := range operationByID {
		operation.Description = fmt.Sprintf("Served by the roles %v.", rolesByID[id])
		merged.AddOperation(operation)
	}
	return merged
}

func TestOpenAPIFileDescribesTheServer(t *testing.T) {
	expected, err := describeAPI().YAML()
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(openAPIPath, expected, 0o644))
	}
	actual, err := os.ReadFile(openAPIPath)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Errorf("%s is out of date; run go test ./internal/admin -run OpenAPI -update", openAPIPath)
	}
}
