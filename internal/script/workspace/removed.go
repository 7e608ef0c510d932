package workspace

import (
	"path/filepath"
	"slices"
)

// A folder that was moved or copied after a crash lacks the files that the job had removed by then, and nothing in it shows that.

// supplyRemoved gives the baseline of a folder that is new to the job each first file which both that folder and the first one lack,
// if the cache has it. It returns their names.
func (w *Workspace) supplyRemoved(r *root) (names []string, err error) {
	old := w.firstBaselineOf(r)
	if old == nil {
		return nil, nil
	}
	for _, name := range old.Files.names() {
		it, folder := old.Files[name], filepath.Dir(name)
		switch {
		case r.now[name].exists() || r.skipped[name] || exists(filepath.Join(old.Root, name)):
			continue
		case folder != "." && !r.Files[folder].Mode.IsDir() || slices.ContainsFunc(w.namesOf(filepath.Join(r.Root, name)), w.start.IsRecorded):
			continue
		case it.isFile() && old.Kept[name].Hash == "":
			continue
		}
		r.Files[name], names = it, append(names, name)
	}
	return names, r.takeContents(old, names)
}

// firstBaselineOf returns that of the folder whose place a root takes, or nil.
func (w *Workspace) firstBaselineOf(r *root) *baseline {
	first := w.start.First
	for _, b := range w.store.baselines() {
		if first.Folder != "" && b.Root == resolved(first.Folder) && r.Root == resolved(w.start.Folder) ||
			first.Working != "" && b.Root == resolved(first.Working) && r.Root == resolved(w.start.Working) && first.Working != first.Folder {
			return b
		}
	}
	return nil
}
