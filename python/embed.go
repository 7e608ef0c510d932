// Package python holds the source of the Python client, so that the reprise command can run scripts where it is not installed.
package python

import "embed"

// Source has the package under src/reprise.
//
//go:embed src/reprise/*.py src/reprise/*.star src/reprise/*/*.py src/reprise/qiskit/*/*.py
var Source embed.FS

// Project is its pyproject.toml.
//
//go:embed pyproject.toml
var Project []byte
