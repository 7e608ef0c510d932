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

// These are part of the semantics.
const (
	// Kept is how many of a thing's latest changes are known to have taken effect.
	Kept = 64
	// Round is a number of changes. At the end of each round, the things that did not change in it are forgotten.
	// Every thing then gets a new version, or a late attempt could bring back what was removed.
	Round = 8192
)

// Table holds the versions of at most twice Round things.
type Table struct {
	// Base is the first version of every thing.
	Base   uint64
	things btree.Map[string, *journalpb.Versions]
	// turn counts the changes.
	turn uint64
}

// Mark stands for a change to a version. All attempts of one change have the same.
func Mark(replaces string, change proto.Message) uint64 {
	return model.Checksum(append(model.Marshal(change), replaces...))
}

func key(target, name string) string { return strconv.Itoa(len(name)) + " " + name + target }

// Standing returns a thing's version, and the marks of its latest changes.
func (t *Table) Standing(target, name string) *journalpb.Standing {
	provider, _, isDevice := strings.Cut(target, "/")
	standing, sum := new(journalpb.Standing), t.Base+t.turn/Round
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
	t.Load(&journalpb.Versions{Target: target, Name: name, Marks: marks[:min(len(marks), Kept)], Turn: t.turn + 1})
	if t.turn%Round != 0 {
		return
	}
	for _, thing := range t.things.Values() {
		if thing.Turn+Round <= t.turn {
			t.things.Delete(key(thing.Target, thing.Name))
		}
	}
}

// Save returns what Load needs. The messages never change.
func (t *Table) Save() []*journalpb.Versions { return t.things.Values() }

// Load adds what was saved.
func (t *Table) Load(things ...*journalpb.Versions) {
	for _, thing := range things {
		if len(thing.Marks) > 0 {
			t.things.Set(key(thing.Target, thing.Name), thing)
			t.turn = max(t.turn, thing.Turn)
		}
	}
}
