package workspace

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Only this file changes a folder that may hold a file of the user's, and a test forbids any other. It follows no link below the folder,
// and takes a file's bytes away only once they have another name.

// userFolder is such a folder.
type userFolder struct {
	top string
	// replaced is the folder for the versions that lose their names, and setAside names those.
	replaced string
	setAside []string
}

// path fails if the name lies behind a link.
func (u *userFolder) path(name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("the file %q would lie outside its folder", name)
	}
	for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
		if path := filepath.Join(u.top, folder); versionOf(path).Link != "" {
			return "", fmt.Errorf("%s has become a link", path)
		}
	}
	return filepath.Join(u.top, name), nil
}

// vacancy returns a free name among the replaced versions.
func (u *userFolder) vacancy(name string) (string, error) {
	to := filepath.Join(u.replaced, name)
	for exists(to) {
		to += "~"
	}
	return to, os.MkdirAll(filepath.Dir(to), 0o700) // Its own folder may have hidden it.
}

func (u *userFolder) moveAside(name string) error {
	from, err := u.path(name)
	if err != nil || !exists(from) {
		return err
	}
	to, err := u.vacancy(name)
	if err == nil {
		err = os.Rename(from, to)
	}
	if errors.Is(err, unix.EXDEV) { // It lies on another file system, so only a link to it can go there.
		beside := from + "." + filepath.Base(u.replaced)
		if err = os.Rename(from, beside); err == nil {
			err = os.Symlink(beside, to)
		}
	}
	if err == nil {
		u.setAside = append(u.setAside, name)
	}
	return err
}

// copyAside keeps a version of a file that is about to be written.
func (u *userFolder) copyAside(name, from string) error {
	aside, err := u.vacancy(name)
	if err = cmp.Or(err, copyFile(from, aside, versionOf(from).Look)); err == nil {
		syncPath(aside)
		syncPath(filepath.Dir(aside))
		u.setAside = append(u.setAside, name)
	}
	return err
}

// linkAside keeps a version of a folder whose files are about to be removed.
func (u *userFolder) linkAside(name string) error {
	from, err := u.path(name)
	if err != nil || !versionOf(from).Mode.IsDir() {
		return err
	}
	found, err := walk(from, 0, func(string, version) bool { return false })
	if err != nil || len(found) == 0 {
		return err
	}
	aside, err := u.vacancy(name)
	err = cmp.Or(err, os.Mkdir(aside, 0o700))
	for _, each := range found.names() {
		switch it, to := found[each], filepath.Join(aside, each); {
		case err != nil:
			return err
		case it.Mode.IsDir():
			err = os.Mkdir(to, 0o700)
		case it.Link != "":
			err = os.Symlink(it.Link, to)
		case it.isFile():
			err = linkOrCopy(filepath.Join(from, each), to, it.Look)
		}
	}
	u.setAside = append(u.setAside, name)
	return err
}

// move gives a free name to what has another.
func (u *userFolder) move(name, free string) error {
	from, err := u.path(name)
	to, unfit := u.path(free)
	if err = cmp.Or(err, unfit); err != nil || !exists(from) || exists(to) {
		return err
	}
	return cmp.Or(os.MkdirAll(filepath.Dir(to), 0o777), os.Rename(from, to))
}

// clear frees a name, unless it is a folder that still holds something.
func (u *userFolder) clear(name string) error {
	path, err := u.path(name)
	if err != nil || !versionOf(path).Mode.IsDir() {
		return u.moveAside(name)
	}
	_ = unix.Rmdir(path) // It stays if it holds another's file.
	return nil
}

// place gives a name to a file, link or new folder, once that lies whole and synced beside it, and what had the name is aside.
func (u *userFolder) place(name, from string, it Look) error {
	to, err := u.path(name)
	if err != nil {
		return err
	} else if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(to), "."+filepath.Base(filepath.Dir(u.replaced))+"-0")
	_ = os.Remove(draft) // A start that was killed may have left it.
	defer os.Remove(draft)
	switch {
	case it.Mode.IsDir():
		if err = os.Mkdir(draft, 0o700); err == nil { // A start that is killed now must not leave a mode that passes for the user's.
			_ = os.Chmod(draft, it.Mode|0o700) // Not every file system has modes.
		}
	case it.Link != "":
		err = os.Symlink(it.Link, draft)
	default:
		if err = linkOrCopy(from, draft, it); err == nil && versionOf(draft).Mode != it.Mode {
			err = os.Chmod(draft, it.Mode)
		}
		syncPath(draft)
	}
	if err == nil {
		err = u.moveAside(name)
	}
	if err != nil {
		return err
	} else if it.Mode.IsRegular() { // Unlike a rename, a link never takes the place of a file that another program has just made.
		if err = os.Link(draft, to); err == nil || errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return os.Rename(draft, to)
}

// writeInto gives a file another's content, and keeps its owner, access list and other names, and those who have it open.
// Unless the other only adds to its end, a copy goes aside first.
func (u *userFolder) writeInto(name, from string) (err error) {
	path, err := u.path(name)
	if err != nil {
		return err
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, target.Close()) }()
	had := versionOf(path)
	if !begins(from, path) {
		if err := u.copyAside(name, path); err != nil {
			return err
		} else if versionOf(path) != had {
			return fmt.Errorf("another program is writing %s", path)
		} else if err := target.Truncate(0); err != nil {
			return err
		}
		had.Size = 0
	}
	_, err = io.Copy(target, io.NewSectionReader(source, had.Size, max(versionOf(from).Size-had.Size, 0)))
	return cmp.Or(err, target.Sync())
}

// dress gives what has a name a group, a mode and, unless that is 0, a time.
func (u *userFolder) dress(name string, it version) error {
	path, err := u.path(name)
	if err != nil || versionOf(path).Mode.Type() != it.Mode.Type() || !exists(path) {
		return err
	}
	return it.giveTo(path)
}

// open lets this process change a read-only folder, as the script must have. The result closes it again.
func (u *userFolder) open(name string) (shut func()) {
	path, err := u.path(name)
	if it := versionOf(path); err == nil && it.Mode.IsDir() && it.Mode&0o700 != 0o700 && os.Chmod(path, it.Mode|0o700) == nil {
		return func() { _ = os.Chmod(path, it.Mode) } // It may be gone.
	}
	return func() {}
}

// listWhole lists a private copy, whatever modes its script has given to its folders. Those stay open.
func (u *userFolder) listWhole(skip func(name string) bool) (listing, error) {
	u.open(".")
	return walk(u.top, 0, func(name string, it version) bool {
		if skip(name) {
			return true
		} else if it.Mode.IsDir() && it.Mode&0o700 != 0o700 {
			u.open(name)
		}
		return false
	})
}

// discard removes from a private copy each file that is spare, and then what holds no bytes. It reports whether the copy is gone.
func (u *userFolder) discard(isSpare func(name string, it version) bool) bool {
	found, _ := u.listWhole(func(string) bool { return false }) // It may be gone.
	for _, name := range slices.Backward(found.names()) {
		if it := found[name]; !it.isFile() || isBytecode(name) || isSpare(name, it) {
			_ = os.Remove(filepath.Join(u.top, name)) // A folder stays if it holds something.
		}
	}
	_ = unix.Rmdir(u.top) // Likewise.
	return !exists(u.top)
}

func isBytecode(name string) bool {
	return filepath.Base(filepath.Dir(name)) == BytecodeFolder && strings.Contains(filepath.Base(name), ".pyc")
}

// copiesName names the folder of a job's private copies. Only the user can enter it, and wildcards pass over it.
const copiesName = ".reprise-copies"

// makeCopy makes the empty folder of a private copy. The user's folder keeps its time, which tells whether she has moved a file there.
func (u *userFolder) makeCopy(path string) error {
	defer u.keepTime()()
	if copies := filepath.Dir(path); filepath.Base(copies) == copiesName {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(copies), 0o777), os.MkdirAll(copies, 0o700)); err != nil {
			return err
		}
	}
	return os.Mkdir(path, 0o700)
}

// tidy removes the folders that makeCopy has made around a copy, if they are empty.
func (u *userFolder) tidy(path string) {
	defer u.keepTime()()
	for path = filepath.Dir(path); filepath.Base(path) == copiesName || path != u.top && strings.HasPrefix(filepath.Base(path), OwnPrefix); path = filepath.Dir(path) {
		_ = unix.Rmdir(path) // It stays if it holds something.
	}
}

// leaveKnock makes a link that only holds a text, and reports whether it could.
func (u *userFolder) leaveKnock(name, text string) bool {
	defer u.keepTime()()
	return os.Symlink(text, filepath.Join(u.top, name)) == nil
}

func (u *userFolder) removeKnock(name string) {
	if path := filepath.Join(u.top, name); versionOf(path).Link != "" {
		defer u.keepTime()()
		_ = os.Remove(path) // The next start tries again.
	}
}

func (u *userFolder) keepTime() (restore func()) {
	was := versionOf(u.top)
	return func() {
		if versionOf(u.top).Modified != was.Modified {
			setTime(u.top, was.Modified)
		}
	}
}

// SetAside frees a name in the folder of a job's recorded files, and returns where its file now lies.
func SetAside(folder, name string, job uint64) (string, error) {
	u := &userFolder{top: folder, replaced: filepath.Join(folder, ownName(job), fmt.Sprint("replaced-", rand.Uint32()))}
	return filepath.Join(u.replaced, name), u.moveAside(name)
}

// RemoveRecorded removes a file whose bytes the job's record has, and the folders that this leaves empty.
func RemoveRecorded(folder, name string, isRecorded func(path string) bool) {
	path, err := (&userFolder{top: folder}).path(name)
	if err != nil || !versionOf(path).isFile() || !isRecorded(path) {
		return
	}
	// Each removal fails if the folder still holds something.
	for os.Remove(filepath.Join(folder, name)) == nil && name != "." {
		name = filepath.Dir(name)
		if compiled := filepath.Join(folder, name, BytecodeFolder); versionOf(compiled).Mode.IsDir() {
			(&userFolder{top: compiled}).discard(func(name string, _ version) bool { return isBytecode(filepath.Join(BytecodeFolder, name)) })
		}
	}
}
