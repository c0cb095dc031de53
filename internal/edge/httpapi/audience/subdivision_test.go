package audience

import (
	"strings"
	"testing"

	"github.com/maxmind/mmdbwriter/mmdbtype"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
)

func TestSubdivisionCodeIsReportedForAFileThatHasOnlyNames(t *testing.T) {
	deployment, err := loadDeployment(t, config.Audience{RegionByLocation: map[string]string{"CA-BC": "west"}})
	require.NoError(t, err)
	databases := &Databases{}
	require.NoError(t, databases.Reload([]string{writeDatabase(t, map[string]mmdbtype.Map{"192.0.2.0/24": {
		"country":      mmdbtype.Map{"iso_code": mmdbtype.String("CA")},
		"subdivisions": mmdbtype.Slice{mmdbtype.Map{"names": mmdbtype.Map{"en": mmdbtype.String("British Columbia")}}},
	}})}))
	if err := databases.CheckLocations(deployment.Audience.RegionByLocation); err == nil || !strings.Contains(err.Error(), `"CA-BC"`) {
		t.Errorf("CheckLocations = %v, expected an error that names CA-BC", err)
	}
	require.NoError(t, databases.CheckLocations(map[string]string{"CA": "west", "CA-British Columbia": "west", "IN-Goa": "west"}))
	deployment, err = loadDeployment(t, config.Audience{RegionByLocation: map[string]string{"CA-British Columbia": "west"}})
	require.NoError(t, err)
	indexed := topology.New(deployment)
	if cohort := databases.NewResolver(indexed, []topology.RegionID{0, 1}).ResolveCohort(Viewer{Address: ParseAddress("192.0.2.1")}); cohort.Region() != 1 {
		t.Errorf("the viewer is in %s, expected the region west", indexed.FormatCohort(cohort))
	}
}
