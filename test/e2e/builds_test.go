package e2e

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// scripts/test runs this beforehand, so that no test on a real clock shares the cores with the compiler.
func TestEachReleaseBuilds(t *testing.T) {
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			old := newUser(t)
			old.binary = r.binary(t)
			old.json("version").is("semantics", r.semantics)
		})
	}
	for _, version := range []int{2, model.Semantics + 1} {
		t.Run(fmt.Sprint("this source under semantics ", version), func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.binary = u.underSemantics(version)
			u.json("version").is("semantics", version)
		})
	}
}
