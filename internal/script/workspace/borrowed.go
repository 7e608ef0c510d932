package workspace

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Linux lets nobody link a file that she cannot write, such as a colleague's. A copy borrows such a large file by a mount.
// A mount can be neither moved nor removed, so the file is copied after all before the script does that, or starts a program that might.

const (
	// A file of so many bytes is worth a mount.
	leastBorrowedBytes = 16 << 20
	// maxBorrowed for each root keeps within the room that maxMounts leaves.
	maxBorrowed = 400
	// placeholderTime tells a placeholder that a crash has left from a file that the script has emptied.
	placeholderTime = 2_000_000_000
)

// borrow gives a copy an empty placeholder for a file that is as the job found it, and reports whether it has.
func (w *Workspace) borrow(r *root, name string) bool {
	path, to := filepath.Join(r.Root, name), filepath.Join(r.Private, name)
	var it unix.Stat_t
	switch {
	case !w.isMounted || r.Files[name].Size < leastBorrowedBytes || len(r.borrowed) == maxBorrowed:
		return false
	case slices.ContainsFunc(w.namesOf(path), w.start.IsRecorded): // The host reads those.
		return false
	case unix.Lstat(path, &it) != nil || int(it.Uid) == os.Getuid() || unix.Faccessat(unix.AT_FDCWD, path, unix.W_OK, unix.AT_EACCESS) == nil:
		return false
	case writeCopy(to, strings.NewReader(""), Look{Mode: 0o600, Modified: placeholderTime}) != nil:
		return false
	}
	r.borrowed[name] = versionOf(to)
	return true
}

// Own gives the script its own copies of the borrowed files at or below one of its paths, or with "", of all.
func (w *Workspace) Own(path string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.roots {
		for _, name := range r.borrowed.names() {
			if path != "" && !isWithin(filepath.Join(r.Root, name), path) {
				continue
			} else if err := r.checkBorrowed(name); err != nil {
				return err
			}
			it := r.Files[name]
			if !versionOf(filepath.Join(r.Root, name)).hasSameData(it.Look) {
				return fmt.Errorf("%w; %s", r.errLost(name), otherWays)
			}
			w.start.Note("%s is another user's, and the script or a program may move it, so the resume copies its %d MiB.", name, it.Size>>20)
			if err := r.replaceFile(r.borrowed[name].Inode, []string{name}, filepath.Join(r.Root, name), it); err != nil {
				return errNoCopy(name, err)
			}
			delete(r.borrowed, name)
			r.given[name], r.built[name] = versionOf(filepath.Join(r.Private, name)), versionOf(filepath.Join(r.Private, name))
		}
	}
	return nil
}

// checkBorrowed fails if compiled code has moved a placeholder with its folder. It must never pass for the file.
func (r *root) checkBorrowed(names ...string) error {
	for _, name := range names {
		if !isStill(filepath.Join(r.Private, name), r.borrowed[name]) {
			return fmt.Errorf("the script has moved the folder of %s, which is another user's file; %s", name, otherWays)
		}
	}
	return nil
}
