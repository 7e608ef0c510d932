package workspace

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Misses notes that the script has failed for want of a file. The next start gets those that the error names, and those that the
// user adds until then. It returns one that the user's folder has already, if the script could not see it.
func (w *Workspace) Misses(failure string) (hidden string, err error) {
	for _, r := range w.roots {
		now, unlisted := r.listAt(r.Root)
		if !r.isKept || w.start.InPlace || unlisted != nil {
			continue
		}
		r.Missed, r.Then = failure, map[string]bool{}
		for name := range now {
			r.Then[name] = true
		}
		for name, it := range w.supplied(r, now) {
			if r.isPrivate && !it.Mode.IsDir() {
				hidden = filepath.Join(r.Root, name)
			}
		}
		err = cmp.Or(err, r.save())
	}
	return hidden, err
}

// supplied returns the files that a script which has missed one may have, with their folders. The job's own are never among them.
func (w *Workspace) supplied(r *root, now listing) listing {
	added, ours := listing{}, notedNames(w.store.signOf(r.Root), changesMark)
	paths, tails := w.pathsIn(r)
	for name, it := range now {
		path := filepath.Join(r.Root, name)
		isNamed := paths[path] || slices.ContainsFunc(tails, func(tail string) bool { return !ours[name] && strings.HasSuffix(path, tail) })
		if !r.Then[name] && !r.Publishing[name] || !it.Mode.IsDir() && isNamed {
			for ; name != "." && !r.Files[name].exists(); name = filepath.Dir(name) {
				added[name] = now[name]
			}
		}
	}
	return added
}

var pathInFailure = regexp.MustCompile(`'([^']+)'|"([^"]+)"|: ([^'":]+) not found|([^\s'"]+)`)

// pathsIn returns the user's paths that a failure names. If she has none, the script may have changed its working folder, so it returns their ends.
func (w *Workspace) pathsIn(r *root) (paths map[string]bool, tails []string) {
	paths = map[string]bool{}
	for _, match := range pathInFailure.FindAllStringSubmatch(r.Missed, -1) {
		text := filepath.Clean(strings.Join(match[1:], ""))
		if r.Private != "" && isWithin(text, r.Private) {
			text = r.Root + text[len(r.Private):]
		}
		if filepath.IsAbs(text) {
			paths[text], paths[resolved(text)] = true, true
		} else if path := filepath.Join(resolved(w.start.Working), text); exists(path) && !notedNames(w.store.signOf(r.Root), changesMark)[text] {
			paths[path], paths[resolved(path)] = true, true
		} else {
			tails = append(tails, filepath.Join("/", text))
		}
	}
	return paths, tails
}

// admit adds to the baseline what the user has supplied.
func (w *Workspace) admit(r *root) error {
	if r.Missed == "" {
		return nil
	}
	if err := r.add(w.supplied(r, r.now)); err != nil {
		return err
	}
	r.Missed, r.Then = "", nil
	return r.save()
}
