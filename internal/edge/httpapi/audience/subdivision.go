package audience

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/oschwald/maxminddb-golang/v2"
)

// subdivisionCodePattern matches an ISO 3166-2 code. A code of three characters needs upper case, since a name can be as short.
var subdivisionCodePattern = regexp.MustCompile(`^[[:alpha:]]{2}-([[:alnum:]]{1,2}|[A-Z0-9]{3})$`)

var subdivisionCodePaths = [][]any{{"subdivisions", 1, "iso_code"}, {"subdivisions", 0, "iso_code"}, {"region_code"}}

// lacksSubdivisionCodes reports whether the first layoutSampleCount networks of reader have names of subdivisions, and no code.
func lacksSubdivisionCodes(reader *maxminddb.Reader) (hasOnlyNames bool) {
	sampleCount := 0
	for record := range reader.Networks() {
		if len(listValues(record, subdivisionCodePaths)) > 0 {
			return false
		}
		hasOnlyNames = hasOnlyNames || len(listValues(record, subdivisionPaths)) > 0
		if sampleCount++; sampleCount == layoutSampleCount {
			break
		}
	}
	return hasOnlyNames
}

// CheckLocations returns an error if a key of regionByLocation is a subdivision's code, and a loaded file has only names.
func (d *Databases) CheckLocations(regionByLocation map[string]string) error {
	loaded := d.listLoaded()
	fileIndex := slices.IndexFunc(loaded, func(candidate *database) bool { return candidate.hasOnlyNames })
	if fileIndex < 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(regionByLocation)) {
		if subdivisionCodePattern.MatchString(key) {
			return fmt.Errorf("%s has no subdivision codes, so the key %q of audience.region_by_location cannot match it; use the English name, as in US-Oregon",
				loaded[fileIndex].path, key)
		}
	}
	return nil
}
