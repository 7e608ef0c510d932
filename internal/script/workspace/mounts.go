package workspace

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// A path that all starts share is mounted on a placeholder in the copy, or linked from there. The script may move or remove that.

// maxMounts keeps below the number of arguments that bubblewrap takes.
const maxMounts = 2000

// canMount reports whether the copies can have the paths of the user's folders.
func (w *Workspace) canMount() bool {
	if w.IsPrivate() {
		return w.isMounted
	}
	mounts := 0
	for _, r := range w.roots {
		mounts += len(r.skipped)
	}
	return mounts <= maxMounts && w.start.CanMount()
}

// followMounts does to each shared path what the script has done to its placeholder.
func (w *Workspace) followMounts(r *root, users *userFolder) (err error) {
	lost := map[uint64]string{}
	for name, it := range r.mounts {
		if it.exists() && (r.Shared[name] || r.Files[name].exists()) && w.rootOf(filepath.Join(r.Root, name)) == r && !r.isMount(name) {
			lost[it.Inode] = name
		}
	}
	if len(lost) == 0 {
		return nil
	}
	found, err := list(r.Private, 0, func(string, version) bool { return false })
	now := map[string]string{}
	for name, it := range found {
		if was, isLost := lost[it.Inode]; isLost && isStill(filepath.Join(r.Private, name), r.mounts[was]) {
			now[was] = name
		}
	}
	if err != nil {
		return err
	}
	placeholders := maps.Clone(r.mounts)
	for _, was := range slices.Sorted(maps.Values(lost)) {
		if delete(r.mounts, was); now[was] == "" {
			err = cmp.Or(err, users.clear(was), users.moveAside(was))
		}
	}
	for was, name := range now {
		r.mounts[name], r.skipped[name] = placeholders[was], true
	}
	for len(now) > 0 && err == nil {
		pending := slices.Sorted(maps.Keys(now))
		at := slices.IndexFunc(pending, func(was string) bool { return now[now[was]] == "" })
		was := pending[max(at, 0)]
		name := now[was]
		if delete(now, was); at < 0 { // Each waits for another's name, so one steps aside.
			aside := was + "." + ownName(w.store.job)
			now[aside], name = name, aside
		}
		err = users.move(was, name) // If that is taken, an earlier start has moved it.
	}
	return err
}

// KeepShared comes before a script in a copy removes a folder. A repository or an environment in that is the user's own, and may
// by now be another than the one that the first start removed, so its files get second names among the replaced versions.
func (w *Workspace) KeepShared(path string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, name := w.locate(path)
	if r == nil || !r.isPrivate {
		return nil
	}
	users, _ := w.users(r)
	defer w.tellOfSetAside(users)
	for _, each := range slices.Sorted(maps.Keys(r.Shared)) {
		shared := filepath.Join(r.Root, each)
		if name != "" && !isWithin(each, name) || !r.isMount(each) || w.rootOf(shared) != r || shared == resolved(w.store.cache) {
			continue
		} else if err := users.linkAside(each); err != nil {
			return fmt.Errorf("the script removes %s, of which no version can be kept: %w; %s", shared, err, otherWays)
		}
	}
	return nil
}

func (r *root) isMount(name string) bool {
	return r.mounts[name].exists() && isStill(filepath.Join(r.Private, name), r.mounts[name])
}

// isStill reports whether a path has the very file, folder or link that had a version.
func isStill(path string, was version) bool {
	it := versionOf(path)
	return it.Inode == was.Inode && it.Mode.Type() == was.Mode.Type() && bornAt(path) <= was.Changed
}
