package audience

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/oschwald/maxminddb-golang/v2"
)

const (
	maxDatabaseBytes = 2 << 30
	// layoutSampleCount is the number of networks among which a database must have a known attribute.
	layoutSampleCount = 10_000
)

// Databases holds copies in memory of an edge's MMDB files, so a file may be overwritten at any time. The zero value
// and nil have no database. Lookups are safe for concurrent use, also with one call of Reload.
type Databases struct {
	loaded atomic.Pointer[[]*database]
}

type database struct {
	path   string
	info   fs.FileInfo
	reader *maxminddb.Reader
	// hasOnlyNames means that the file names subdivisions without their codes.
	hasOnlyNames bool
}

func (d *Databases) listLoaded() []*database {
	if d == nil || d.loaded.Load() == nil {
		return nil
	}
	return *d.loaded.Load()
}

// Reload loads those of paths that are new or have changed. A file that cannot be loaded keeps its previous content,
// if it has any, and does not affect the others.
func (d *Databases) Reload(paths []string) error {
	previous := d.listLoaded()
	var next []*database
	var failures []error
	for _, path := range paths {
		var current *database
		if index := slices.IndexFunc(previous, func(candidate *database) bool { return candidate.path == path }); index >= 0 {
			current = previous[index]
		}
		if updated, err := loadDatabase(path, current); err != nil {
			failures = append(failures, fmt.Errorf("load %s of audience.mmdb_files: %w", path, err))
		} else {
			current = updated
		}
		if current != nil {
			next = append(next, current)
		}
	}
	d.loaded.Store(&next)
	return errors.Join(failures...)
}

func isUnchanged(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) && before.Size() == after.Size() && before.ModTime().Equal(after.ModTime())
}

// loadDatabase returns current, which may be nil, if the file at path has not changed since current was loaded.
func loadDatabase(path string, current *database) (*database, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case current != nil && isUnchanged(current.info, info):
		return current, nil
	case !info.Mode().IsRegular() || info.Size() > maxDatabaseBytes:
		return nil, fmt.Errorf("expected a regular file of at most %d bytes", maxDatabaseBytes)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if after, err := os.Stat(path); err != nil || !isUnchanged(info, after) {
		return nil, errors.New("the file changed while it was read")
	}
	reader, err := maxminddb.OpenBytes(data)
	if err != nil {
		return nil, err
	}
	return &database{path, info, reader, lacksSubdivisionCodes(reader)}, checkLayout(reader)
}

func checkLayout(reader *maxminddb.Reader) error {
	sampleCount := 0
	for record := range reader.Networks() {
		var found location
		found.merge(record)
		if found.asn != 0 || found.country != "" {
			return nil
		}
		sampleCount++
		if sampleCount == layoutSampleCount {
			break
		}
	}
	return fmt.Errorf("none of its first %d networks has a country or AS number in the layout of GeoIP2, DB-IP or IPinfo", sampleCount)
}

func (d *Databases) lookUpLocation(address netip.Addr) (found location) {
	if !address.IsValid() {
		return found
	}
	for _, loaded := range d.listLoaded() {
		// A failed lookup, such as that of an IPv6 address in an IPv4 database, leaves the viewer unknown.
		if record := loaded.reader.Lookup(address); record.Found() {
			found.merge(record)
		}
	}
	return found
}
