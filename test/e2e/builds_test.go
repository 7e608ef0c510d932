package e2e

import "testing"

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
}
