// Package versions lets a change name what it replaces, so that a late attempt cannot undo a later change. It is pure.
//
// A thing has a name at a target, which is a device, a provider or nothing. A provider's thing overlaps those of its
// devices with the same name, and a change to one gives a new version to all that overlap it. No version ever returns.
package versions

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Kept is how many of a thing's latest changes are known to have taken effect. It is part of the semantics.
const Kept = 64

// Table holds the versions of things. It forgets none, or a late attempt could bring back what was removed.
type Table struct {
	// Base is the version of what has never changed.
	Base   uint64
	things btree.Map[string, *journalpb.Versions]
}

// Mark stands for a change to a version. All attempts of one change have the same.
func Mark(replaces string, change proto.Message) uint64 {
	return model.Checksum(append(model.Marshal(change), replaces...))
}

func key(target, name string) string { return strconv.Itoa(len(name)) + " " + name + target }

// Standing returns a thing's version, and the marks of its latest changes.
func (t *Table) Standing(target, name string) *journalpb.Standing {
	provider, _, isDevice := strings.Cut(target, "/")
	standing, sum := new(journalpb.Standing), t.Base
	t.things.Ascend(key(provider, name), func(at string, thing *journalpb.Versions) bool {
		if !strings.HasPrefix(at, key(provider, name)) {
			return false
		}
		if thing.Target == target {
			standing.Marks = thing.Marks
		}
		if thing.Target == target || thing.Target == provider || !isDevice && strings.HasPrefix(thing.Target, provider+"/") {
			sum += thing.Marks[0]
		}
		return true
	})
	standing.Version = fmt.Sprintf("%016x", sum)
	return standing
}

// Note records that a change has taken effect.
func (t *Table) Note(target, name string, mark uint64) {
	before, _ := t.things.Get(key(target, name))
	marks := slices.Concat([]uint64{mark}, before.GetMarks())
	t.Load(&journalpb.Versions{Target: target, Name: name, Marks: marks[:min(len(marks), Kept)]})
}

// Save returns what Load needs. The messages never change.
func (t *Table) Save() []*journalpb.Versions { return t.things.Values() }

// Load adds what was saved.
func (t *Table) Load(things ...*journalpb.Versions) {
	for _, thing := range things {
		if len(thing.Marks) > 0 {
			t.things.Set(key(thing.Target, thing.Name), thing)
		}
	}
}
