package workspace

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// A record without prints cannot tell the files that its job found from those that it wrote. So a resume may read such a file, and
// stops if it changes one, which may be the second time. journal/limits.md has what remains.

// distrust marks the files below some folders that the record lacks.
func (w *Workspace) distrust(r *root, homes []string) {
	for name, it := range r.Files {
		path := filepath.Join(r.Root, name)
		if slices.ContainsFunc(homes, func(home string) bool { return isWithin(path, home) }) &&
			!it.Mode.IsDir() && !slices.ContainsFunc(w.namesOf(path), w.start.IsRecorded) {
			r.Unvouched[name] = it
		}
	}
}

// takeWord believes a user who has put an unvouched file back since, or removed it. After a start in place, that may be the script's doing.
func (w *Workspace) takeWord(r *root) error {
	if w.start.InPlace && len(r.Unvouched) > 0 {
		r.isKept = false
		return os.Remove(filepath.Join(r.store, "listing"))
	}
	before := len(r.Unvouched)
	putBack := listing{}
	for name, then := range r.Unvouched {
		if it := r.now[name]; it != then {
			delete(r.Unvouched, name)
			delete(r.Files, name)
			if delete(r.Kept, name); it.exists() {
				putBack[name] = it
			}
		}
	}
	if len(r.Unvouched) == before {
		return nil
	} else if err := r.add(putBack); err != nil {
		return err
	}
	return r.save()
}

// checkUnvouched fails once the script has changed, moved or removed such a file.
func (w *Workspace) checkUnvouched(r *root) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var changed []string
	for name := range r.Unvouched {
		if r.isPrivate && versionOf(filepath.Join(r.Private, name)).Look != r.given[name].Look {
			changed = append(changed, name)
		}
	}
	if r.IsOnlyOverwritten && changed != nil {
		byPython := notedNames(w.store.signOf(r.Root), changesMark)
		changed = slices.DeleteFunc(changed, func(name string) bool { return byPython[name] })
	}
	if len(changed) == 0 {
		return nil
	}
	slices.Sort(changed)
	return fmt.Errorf("the script changes %s in %s, and the job's record cannot tell whether it has done so already; remove each that the job made, "+
		"and copy the first version of any other there again, or %s", someOf(changed), r.Root, otherWays)
}

func (w *Workspace) tellOfUnvouched(r *root) {
	if len(r.Unvouched) > 0 {
		w.start.Note("The job's record cannot tell whether it found or wrote %s. The script may read those, and stops if it builds on one. "+
			"If it counts or reads files that it wrote itself, remove them and resume again.", someOf(slices.Sorted(maps.Keys(r.Unvouched))))
	}
}

// isVouchedFor reports whether a root's baseline is known to be what the job first found.
func (r *root) isVouchedFor() bool { return r.isKept && len(r.Unvouched) == 0 }
