// Package rules names everything in which two semantics versions differ. It is pure.
//
// The machines never compare version numbers. They hold the Set that the journal
// chose, and ask it: each difference is one method, in the file of its subject.
// What a released version answers never changes, since its journals must replay.
package rules

import "github.com/reprise-grid/reprise/internal/core/model"

// Set is the rules of one semantics version. The zero value is version 1.
type Set struct{ sinceFirst uint32 }

// For returns the rules of a version, or an error if this release does not know it. Version 0 means 1.
func For(version uint32) (Set, error) {
	if err := model.Later("semantics version", uint64(version), model.Semantics); err != nil {
		return Set{}, err
	}
	return Set{max(version, 1) - 1}, nil
}

// Of returns the rules in force in an epoch. Input.Seal has refused any that are unknown.
func Of(seal model.Seal) Set {
	set, err := For(seal.Semantics)
	if err != nil {
		panic(err)
	}
	return set
}

// Latest returns the rules with which this release founds a cluster.
func Latest() Set { return Set{model.Semantics - 1} }

// All lists the rules that this release knows, oldest first.
func All() []Set {
	sets := make([]Set, model.Semantics)
	for i := range sets {
		sets[i] = Set{uint32(i)}
	}
	return sets
}

// Version returns the number by which the journal names these rules.
func (s Set) Version() uint32 { return s.sinceFirst + 1 }
