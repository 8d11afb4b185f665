// Package zone has the rules of the world's time zones.
//
// They are built in, and a host's own files are never read: those differ from host to host, and a program
// must mean the same on all. zoneinfo.zip is the IANA database, which is in the public domain.
// release.txt names its release and the day on which scripts/zones last renewed it.
package zone

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

//go:embed zoneinfo.zip
var database string

//go:embed release.txt
var release string

// Release is that of the built-in rules, such as "2026f". A later one sorts after it.
func Release() string { return strings.Fields(release)[0] }

// Rules returns a zone's in the form of a TZif file.
func Rules(name string) ([]byte, error) {
	files, err := archive()
	if err != nil {
		return nil, err
	}
	return fs.ReadFile(files, name)
}

var archive = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(database), int64(len(database)))
})

// loaded lets all programs share one copy of each zone's rules.
var loaded sync.Map

// Load returns the zone with a name such as "Europe/Berlin".
func Load(name string) (*time.Location, error) {
	if name == "UTC" {
		return time.UTC, nil
	}
	if zone, known := loaded.Load(name); known {
		return zone.(*time.Location), nil
	}
	rules, err := Rules(name)
	if err != nil {
		return nil, err
	}
	zone, err := time.LoadLocationFromTZData(name, rules)
	if err == nil {
		loaded.Store(name, zone)
	}
	return zone, err
}
