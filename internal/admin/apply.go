package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/controller/planner"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/ledger"
)

// versionCommentPattern matches the first line that PrintSettings writes.
var versionCommentPattern = regexp.MustCompile(`^\x{feff}?# settings version (\d{1,18})\s`)

// PrintSettings prints version as a deployment file that names the version on which it is based.
func PrintSettings(output io.Writer, version Version) {
	fmt.Fprintf(output, "# settings version %d\n%s", version.Version, version.YAML)
}

// findFileOrigin returns the version that the first line of a file names, or 0.
func findFileOrigin(yaml string) (version uint64) {
	if match := versionCommentPattern.FindStringSubmatch(yaml); match != nil {
		version, _ = strconv.ParseUint(match[1], 10, 64) // The pattern admits only valid numbers.
	}
	return version
}

func (s *server) applySettings(ctx context.Context, request *struct{ Body SettingsRequest }) (*ChangeResult, error) {
	return s.makeChange(ctx, request.Body.Change, func(draft *settings.Draft) error {
		file, err := config.ParseChange(draft.Deployment.ReplicaCount, cmp.Or(request.Body.FileName, "yaml"), []byte(request.Body.YAML),
			(*config.Deployment).RequireAddresses, CheckPolicy, ledger.CheckPrepaidSeats, settings.CheckStoredSize,
			func(d *config.Deployment) error { return d.ValidateChange(draft.Deployment) })
		if err != nil {
			return err
		}
		versions := s.listVersions()
		origin := findFileOrigin(request.Body.YAML)
		if err := draft.SetFileOrigin(versions, origin); err != nil {
			return err
		}
		draft.ApplyFile(file)
		if err := fitPrepaidSeats(draft); err != nil {
			return err
		}
		return draft.RequireNoRevert(versions, cmp.Or(request.Body.IfVersion, origin))
	})
}

func (s *server) rollBackSettings(ctx context.Context, request *struct{ Body RollbackRequest }) (*ChangeResult, error) {
	return s.makeChange(ctx, request.Body.Change, func(draft *settings.Draft) error {
		earlier, err := findVersion(s.listVersions(), request.Body.Version)
		if err != nil {
			return err
		}
		if err := draft.RollBack(earlier); err != nil {
			return err
		}
		return cmp.Or(CheckPolicy(draft.Deployment), fitPrepaidSeats(draft))
	})
}

// CheckPolicy is the config.Check of a deployment's policy.
func CheckPolicy(deployment *config.Deployment) error {
	if err := planner.ValidatePolicy(deployment.Policy); err != nil {
		return yamlfile.FieldErrors{{Path: "policy", Message: err.Error()}}
	}
	return nil
}

// FilesRequest asks an edge whether it can load the local files that new settings name.
type FilesRequest struct {
	MMDBFiles []string `json:"mmdb_files"`
}

func (s *server) checkNodeFiles(_ context.Context, request *struct{ Body FilesRequest }) (Health, error) {
	for _, path := range request.Body.MMDBFiles {
		if err := (&audience.Databases{}).Reload([]string{path}); err != nil {
			return Health{}, huma.Error422UnprocessableEntity(fmt.Sprintf("%s cannot %v", s.host.Self.Name, err))
		}
	}
	return Health{topology.NodeID(s.host.Self.Name)}, nil
}

// checkEdgeFiles returns an error if a running edge cannot load a file that next adds to base.
func (s *server) checkEdgeFiles(ctx context.Context, base, next *topology.Topology) (notes []string, err error) {
	added := slices.DeleteFunc(slices.Clone(next.Deployment.Audience.MMDBFiles), func(path string) bool {
		return slices.Contains(base.Deployment.Audience.MMDBFiles, path)
	})
	if len(added) == 0 {
		return nil, nil
	}
	next = s.expandPools(next)
	edges := s.listEndpoints(next, next.ListNodes(config.RoleEdge)...)
	_, errs := callAll[Health](ctx, edges, http.MethodPost, pathNodeFiles, FilesRequest{added})
	for _, err := range errs {
		if problem, isProblem := errors.AsType[*huma.ErrorModel](err); isProblem && problem.Status == http.StatusUnprocessableEntity {
			return nil, problem
		}
	}
	if unchecked := listFailed(edges, errs); len(unchecked) > 0 {
		notes = append(notes, "audience.mmdb_files was not checked on the edges that did not answer: "+config.FormatNames(unchecked))
	}
	return notes, nil
}
