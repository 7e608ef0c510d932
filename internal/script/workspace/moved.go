package workspace

import (
	"fmt"
	"path/filepath"
	"slices"
)

// Written is a stretch of a file, by its whole path here, that a step has written.
type Written struct {
	Path, Hash  string
	Start, Size int64
	// Found is the file's hash before the step, if that is known.
	Found string
	// MayBeOthers says that the script did not name the file.
	MayBeOthers bool
}

func holds(path string, start, size int64, hash string) bool {
	found, err := hashOf(path, start, size)
	return err == nil && fmt.Sprintf("%x", found)[:hashLength] == hash
}

// hasWork reports whether a folder that is new to the job has what it wrote elsewhere, as one does that was moved or copied after a crash.
func (w *Workspace) hasWork(r *root, written []Written) bool {
	isAsFound := map[string]bool{}
	for _, it := range written {
		if w.rootOf(it.Path) != r || it.MayBeOthers && len(w.start.First.Prints) > 0 { // The prints hide that anyway.
			continue
		}
		here := r.now[nameIn(r.Root, it.Path)]
		if _, isKnown := isAsFound[it.Path]; !isKnown {
			isAsFound[it.Path] = !here.isFile() || holds(it.Path, 0, here.Size, it.Found)
		}
		if !isAsFound[it.Path] && it.Size > 0 && it.Start+it.Size == here.Size && holds(it.Path, it.Start, it.Size, it.Hash) {
			return true
		}
	}
	return slices.ContainsFunc(w.store.baselines(), func(b *baseline) bool { return w.hasWorkOf(r, b) })
}

// hasWorkOf knows also of code outside steps, from the names that this machine has noted for another folder.
func (w *Workspace) hasWorkOf(r *root, b *baseline) bool {
	for name := range notedNames(w.store.signOf(b.Root), changesMark) {
		here, there, it := filepath.Join(r.Root, name), filepath.Join(b.Root, name), r.now[name]
		if !it.isFile() || it.Size == 0 || it.Look == b.Files[name].Look || it.Size == b.Files[name].Size && holds(here, 0, it.Size, b.Kept[name].Hash) {
			continue
		} else if !exists(b.Root) || it.Size == versionOf(there).Size && begins(there, here) {
			return true
		}
	}
	return false
}
