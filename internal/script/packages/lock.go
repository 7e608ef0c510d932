package packages

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Lock has a line such as "numpy==2.3.1" for each package that requirements came to need. One that was installed has the hashes
// of its wheels too, and any other was the interpreter's own.
type Lock []string

var exactBound = regexp.MustCompile(`^==` + versionPattern + `$`)

func (r requirement) version() string { return strings.TrimPrefix(r.bounds, "==") }

func pinOf(name, version string) requirement {
	return requirement{name: normal(name), bounds: "==" + version}
}

func (l Lock) pins() ([]requirement, error) {
	pins, err := parseAll(l)
	for _, pin := range pins {
		if !exactBound.MatchString(pin.bounds) || pin.extras+pin.marker != "" {
			err = fmt.Errorf("%.100s is no exact version", pin.bare())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the job's recorded packages cannot be read: %w", err)
	}
	return pins, nil
}

func lockOf(pins []requirement) Lock {
	lock := Lock{}
	for _, pin := range pins {
		lock = append(lock, pin.String())
	}
	slices.Sort(lock)
	return lock
}

// Versions returns its lines without their hashes. A record's may be anybody's text, of which it leaves out all but versions.
func (l Lock) Versions() (lines []string) {
	for _, line := range l {
		if pins, err := (Lock{line}).pins(); err == nil {
			lines = append(lines, pins[0].bare())
		}
	}
	return lines
}

// LockOf returns one with the versions of an interpreter's packages.
func LockOf(versions map[string]string) Lock {
	var pins []requirement
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		pins = append(pins, pinOf(name, versions[name]))
	}
	return lockOf(pins)
}
