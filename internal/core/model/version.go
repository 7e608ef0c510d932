package model

import "fmt"

// Later returns an error if a number that some release wrote is past the highest that this one knows.
func Later(what string, found, known uint64) error {
	if found <= known {
		return nil
	}
	return fmt.Errorf("%s %d, but this release knows only up to %d; upgrade it", what, found, known)
}
