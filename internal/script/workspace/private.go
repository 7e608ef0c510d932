package workspace

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// setApart makes a private copy of a root's baseline.
func (w *Workspace) setApart(r *root) error {
	if r.Private != "" {
		r.prune() // Its script may have moved a file's only copy there.
		r.Earlier = append(r.Earlier, r.Private)
	}
	w.isMounted = w.canMount()
	// A neighbour has the same "..". The cache is for a folder that the user cannot write.
	suffix := fmt.Sprint("-", rand.Uint32())
	places := []string{filepath.Join(r.Root, ownName(w.store.job), copiesName, "live"), filepath.Join(w.store.ownFolder(), copiesName, "live")}
	if !w.isMounted {
		places = slices.Insert(places, 0, filepath.Join(filepath.Dir(r.Root), "."+filepath.Base(r.Root)+"."+ownName(w.store.job)))
	}
	var err error
	for _, place := range places {
		if err = (&userFolder{top: r.Root}).makeCopy(place + suffix); err == nil {
			r.Private, r.isPrivate, r.restored = resolved(place+suffix), true, map[string]bool{}
			break
		}
	}
	if err = cmp.Or(err, w.CheckTurn()); err != nil {
		return err
	}
	if err = r.save(); err == nil {
		err = w.fill(r)
	}
	if err != nil {
		r.copy().discard(func(string, version) bool { return true }) // No script has run there.
		return err
	}
	w.start.Note("%s has changed since the job began, so the script runs in a copy of how it was: %s. Its files come back when it ends.", r.Root, r.Private)
	r.given, err = r.listAt(r.Private)
	r.built, r.linked = maps.Clone(r.given), map[uint64][]string{}
	for name, it := range r.built {
		if it.isFile() && it.Inode == r.now[name].Inode && it.Look == r.now[name].Look && linksOf(filepath.Join(r.Private, name)) > 1 {
			r.linked[it.Inode] = append(r.linked[it.Inode], name)
		}
	}
	return err
}

func (w *Workspace) fill(r *root) error {
	top := versionOf(r.Root)
	if top.Mode |= 0o700; filepath.Base(filepath.Dir(r.Private)) != copiesName { // Its files lack their access lists.
		top.Mode &^= 0o077
	}
	_ = top.giveTo(r.Private) // Not every file system has modes.
	r.mounts, r.borrowed = listing{}, listing{}
	lost, err := r.build(r.Private, r.now, w.isMounted, func(name string) bool { return w.borrow(r, name) })
	if err != nil {
		return err
	}
	for name := range r.skipped {
		from, to := filepath.Join(r.Root, name), filepath.Join(r.Private, name)
		if w.rootOf(from) != r || from == resolved(w.store.cache) { // Python begins in the cache.
			err = cmp.Or(err, os.MkdirAll(filepath.Dir(to), 0o777))
		}
		switch it := versionOf(from); {
		case !it.exists() || !exists(filepath.Dir(to)):
		case !w.isMounted || it.Link != "":
			err = cmp.Or(err, os.Symlink(cmp.Or(it.Link, from), to))
		case it.Mode.IsDir():
			err = cmp.Or(err, os.Mkdir(to, 0o700))
		default:
			err = cmp.Or(err, os.WriteFile(to, nil, 0o600))
		}
		r.mounts[name] = versionOf(to)
	}
	if folder := resolved(w.start.Folder); err == nil && w.rootOf(folder) == r {
		err = w.start.Complete(r.Private + folder[len(r.Root):])
	}
	if err == nil {
		err = w.standInFor(r, lost)
	}
	setTime(r.Private, top.Modified)
	return cmp.Or(err, r.dressFolders(r.Private))
}

// IsPrivate reports whether the script runs in any copy.
func (w *Workspace) IsPrivate() bool {
	return slices.ContainsFunc(w.roots, func(r *root) bool { return r.isPrivate })
}

// Site returns where this process finds the script's files.
func (w *Workspace) Site() Site {
	return Site{w.copyOf(w.start.Folder), w.copyOf(w.start.Working)}
}

func (w *Workspace) copyOf(path string) string {
	if r := w.rootOf(resolved(path)); r != nil && r.isPrivate {
		return r.Private + resolved(path)[len(r.Root):]
	}
	return path
}

// ScriptsSite returns where the script does.
func (w *Workspace) ScriptsSite() Site {
	if w.isMounted {
		return w.start.Site
	}
	return w.Site()
}

// Outside returns this process's path for one of the script's.
func (w *Workspace) Outside(path string) string {
	r := w.rootOf(path)
	if !w.isMounted || r == nil || !r.isPrivate {
		return path
	}
	for name := filepath.Dir(nameIn(r.Root, path)); name != "."; name = filepath.Dir(name) {
		if r.skipped[name] {
			return path
		}
	}
	return r.Private + path[len(r.Root):]
}

// IsScriptsAlone reports whether one of this process's paths is a file that only the script can change.
func (w *Workspace) IsScriptsAlone(path string) bool {
	var it unix.Stat_t
	return unix.Lstat(path, &it) == nil && it.Nlink == 1 && slices.ContainsFunc(w.roots, func(r *root) bool { return r.isPrivate && isWithin(path, r.Private) })
}

// Binds returns each path to mount for the script, and where.
func (w *Workspace) Binds() (binds [][2]string) {
	for _, r := range w.roots {
		if !r.isPrivate || !w.isMounted {
			continue
		}
		binds = append(binds, [2]string{r.Private, r.Root})
		for _, name := range slices.Sorted(maps.Keys(r.skipped)) {
			if path := filepath.Join(r.Root, name); exists(filepath.Join(r.Private, name)) && versionOf(path).Link == "" {
				binds = append(binds, [2]string{path, path})
			}
		}
		for _, name := range r.borrowed.names() {
			binds = append(binds, [2]string{filepath.Join(r.Root, name), filepath.Join(r.Root, name)})
		}
	}
	return binds
}

// Setting is what names.py and effects.py know of the workspace.
func (w *Workspace) Setting() any {
	var roots []any
	for _, r := range w.roots {
		path, original := r.Root, ""
		if r.isPrivate {
			if original = r.Root; !w.isMounted {
				path = r.Private
			}
		}
		lost := [][]byte{}
		for _, it := range r.standIns {
			lost = append(lost, []byte(filepath.Join(path, it.name)))
		}
		borrowed := [][]byte{}
		for name := range r.borrowed {
			borrowed = append(borrowed, []byte(filepath.Join(path, name)))
		}
		roots = append(roots, map[string]any{
			"path": []byte(path), "original": []byte(original), "names": []byte(w.store.signOf(r.Root) + namesSuffix),
			"id": shortHash(r.Root), "blind": r.isBlind, "lost": lost, "linked": len(r.linked) > 0, "borrowed": borrowed,
		})
	}
	return map[string]any{"roots": roots, "contents": []byte(w.store.path("contents")), "in_place": w.start.InPlace, "mounted": w.isMounted}
}

// Skipped returns the script's paths that are no step's effects.
func (w *Workspace) Skipped() (paths [][]byte) {
	for _, r := range w.roots {
		for name := range r.skipped {
			if path := filepath.Join(r.Root, name); w.rootOf(path) != r {
				continue
			} else if r.isPrivate && !w.isMounted {
				paths = append(paths, []byte(filepath.Join(r.Private, name)))
			} else {
				paths = append(paths, []byte(path))
			}
		}
	}
	return paths
}

// WithUnrecorded returns the script's paths of the folders that began with a file that the record lacks, the nearest first.
func (w *Workspace) WithUnrecorded() (folders []string) {
	found := map[string]bool{}
	for _, r := range w.roots {
		for name, it := range r.now {
			if path := filepath.Join(r.Root, name); it.isFile() && !found[filepath.Dir(path)] && !slices.ContainsFunc(w.namesOf(path), w.start.IsRecorded) {
				found[filepath.Dir(path)] = true
			}
		}
	}
	for folder := range found {
		if !w.isMounted {
			folder = w.copyOf(folder)
		}
		folders = append(folders, folder)
	}
	slices.SortFunc(folders, func(a, b string) int { return cmp.Or(strings.Count(a, "/")-strings.Count(b, "/"), cmp.Compare(a, b)) })
	return folders
}

// locate returns the root and the name of one of the script's paths.
func (w *Workspace) locate(path string) (*root, string) {
	for _, r := range w.roots {
		if r.isPrivate && !w.isMounted && isWithin(path, r.Private) {
			return r, nameIn(r.Private, path)
		}
	}
	if r := w.rootOf(path); r != nil {
		return r, nameIn(r.Root, path)
	}
	return nil, ""
}

// FirstHash returns that of one of the script's files, if the baseline has it with that size and time.
func (w *Workspace) FirstHash(path string, size, modified int64) string {
	if r, name := w.locate(path); r != nil && r.Files[name].Size == size && r.Files[name].Modified == modified {
		return r.Kept[name].Hash
	}
	return ""
}

// Restored notes that a skipped step has made one of the script's paths as it once saw it become in the user's folder.
// That may have been another's doing, so it is published only where nothing is, and only if the step ran a program.
// A database's sidecar never is, as it would be played into a later version.
func (w *Workspace) Restored(path string, ranProgram bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r, name := w.locate(path); r != nil && r.isPrivate {
		r.given[name], r.restored[name] = versionOf(filepath.Join(r.Private, name)), ranProgram && name == mainOf(name)
	}
}

// IsAsIs reports whether a folder had to be taken as an earlier start may have left it.
func (w *Workspace) IsAsIs() bool {
	return slices.ContainsFunc(w.roots, func(r *root) bool { return r.isAsIs || len(r.Unvouched) > 0 })
}
