package workspace

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A script in a private copy cannot reach the user's folder. This file has what it needs of that.

// maxCopiedForProgram bounds the large files that are copied because a program may write them. It more likely only reads them.
const maxCopiedForProgram = 4 << 30

// Use is what a script is about to do with a file.
type Use string

// These are the values of Use, as in names.py.
const (
	Updates  Use = "updates"
	Empties  Use = "empties"
	Mentions Use = "mentions"
)

// Unshare gives the script a file of its own in place of a hard link to a large one of the user's. Whoever has that open would
// miss the script's writes, so then the link stays, and a version is set aside.
func (w *Workspace) Unshare(path string, use Use) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, name := w.locate(path)
	if r == nil || !r.isPrivate {
		return nil
	}
	path = filepath.Join(r.Private, name)
	it, look := versionOf(path), versionOf(path).Look
	if !it.isFile() || r.linked[it.Inode] == nil || use == Mentions && it.Size > min(maxCopiedForProgram, roomIn(r.Private)/4) {
		return nil
	} else if isOpen := mayBeOpen(path); isOpen && use == Mentions {
		return nil
	} else if isOpen {
		users, _ := w.users(r)
		defer w.tellOfSetAside(users)
		delete(r.linked, it.Inode)
		return errNoCopy(name, users.copyAside(name, path))
	} else if use == Empties && unix.Access(path, unix.W_OK) == nil {
		look.Size = 0
	}
	it.Look = look
	err := r.replaceFile(it.Inode, append(r.linked[it.Inode], name), path, it)
	if delete(r.linked, it.Inode); use == Mentions {
		err = nil
	}
	return errNoCopy(name, err)
}

// replaceFile puts one copy of a source under those of some names in a private copy that have an inode.
func (r *root) replaceFile(inode uint64, names []string, source string, it version) error {
	draft := r.Private + ".draft"
	defer os.Remove(draft)
	err := copyFile(source, draft, it.Look)
	_ = os.Lchown(draft, -1, int(it.Group)) // The user may not be in it.
	for _, each := range names {
		if to := filepath.Join(r.Private, each); err == nil && versionOf(to).Inode == inode {
			folder := versionOf(filepath.Dir(to))
			shut := r.copy().open(filepath.Dir(each))
			err = cmp.Or(os.Link(draft, draft+"2"), os.Rename(draft+"2", to))
			shut()
			setTime(filepath.Dir(to), folder.Modified)
			for _, was := range []listing{r.given, r.built} {
				if then := was[each]; then.Inode == inode {
					then.Inode, then.Changed = versionOf(to).Inode, versionOf(to).Changed
					was[each] = then
				}
			}
		}
	}
	return err
}

func errNoCopy(name string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("the script changes %s, of which its folder cannot take a copy: %w; make room, or %s", name, cause, otherWays)
}

// mayBeOpen is false only if the kernel grants a lease, which it does not while any process has the file open or mapped.
func mayBeOpen(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return true
	}
	defer file.Close()
	return takeLease(file) != nil
}

func roomIn(folder string) int64 {
	var room unix.Statfs_t
	if unix.Statfs(folder, &room) != nil {
		return 1 << 62
	}
	return int64(room.Bavail) * int64(room.Bsize) //nolint:unconvert // Its type differs among systems.
}

// Lend reports whether the user's version of one of the script's paths has a stretch that a step wrote. It copies that to a file, if it has one.
func (w *Workspace) Lend(it Written, to *os.File) (bool, error) {
	r, name := w.locate(it.Path)
	if r == nil || !versionOf(filepath.Join(r.Root, name)).isFile() {
		return false, nil
	} else if to == nil {
		return holds(filepath.Join(r.Root, name), it.Start, it.Size, it.Hash), nil
	}
	source, err := os.Open(filepath.Join(r.Root, name))
	if err != nil {
		return false, err
	}
	defer source.Close()
	check := newCheck()
	_, err = io.Copy(io.MultiWriter(to, check), io.NewSectionReader(source, it.Start, it.Size))
	return check.is(it.Hash), err
}

// Blames returns an error if a script in a private copy may have failed only because of that.
func (w *Workspace) Blames(failure string) error {
	const leastRoom = 64 << 10
	if w == nil {
		return nil
	}
	for _, r := range w.roots {
		has := func(err error) bool { return strings.Contains(strings.ToLower(failure), err.Error()) }
		switch {
		case !r.isPrivate || failure == "":
		case has(unix.ENOSPC) || has(unix.EDQUOT) || roomIn(r.Private) < leastRoom:
			return fmt.Errorf("its script may have lacked the room that its copy of %s takes (%s); make room, or %s", r.Root, failure, otherWays)
		case w.isMounted && (has(unix.EBUSY) || has(unix.EXDEV)):
			return fmt.Errorf("its script cannot do in a copy of %s what it could in the folder (%s); %s", r.Root, failure, otherWays)
		}
	}
	return nil
}
