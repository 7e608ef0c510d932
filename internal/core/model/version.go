package model

import "fmt"

// LaterError says that some data is sound, but needs a later release.
type LaterError string

// Error returns the text.
func (e LaterError) Error() string { return string(e) }

// Later returns a LaterError if a number that some release wrote is past the highest that this one knows.
func Later(what string, found, known uint64) error {
	if found <= known {
		return nil
	}
	return LaterError(fmt.Sprintf("%s %d, but this release knows only up to %d; upgrade it", what, found, known))
}
