package workspace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Unpublished is the error of a script that has ended, but some of whose files could not take their names.
type Unpublished struct {
	Names  []string
	Folder string
}

func (e *Unpublished) Error() string {
	return fmt.Sprintf("somebody else may have changed %s, so the job's own version is in %s; merge the two", someOf(e.Names), e.Folder)
}

func someOf(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// Publish gives the user's folders what the script has changed. After an *Unpublished, it has done all that it can.
func (w *Workspace) Publish(ctx context.Context) error {
	w.leave()
	release, err := w.lockPublishing()
	defer release()
	if err = cmp.Or(err, w.CheckTurn(), w.Check()); err != nil {
		return err
	}
	for _, r := range w.roots {
		if !r.isPrivate {
			continue
		} else if failure := w.publish(ctx, r); errors.As(failure, new(*Unpublished)) {
			err = errors.Join(err, failure)
		} else if failure != nil {
			return fmt.Errorf("its files cannot be brought back to %s: %w", r.Root, failure)
		}
	}
	return err
}

// users returns the user's own folder of a root that has a copy, and the one for the script's versions that cannot take their names.
func (w *Workspace) users(r *root) (users, unpublished *userFolder) {
	own, suffix := filepath.Join(r.Root, ownName(w.store.job)), r.Private[strings.LastIndexByte(r.Private, '-'):]
	if !exists(own) && unix.Access(r.Root, unix.W_OK) != nil {
		own = w.store.ownFolder()
	}
	replaced := own + "/replaced" + suffix
	return &userFolder{top: r.Root, replaced: replaced}, &userFolder{top: own + "/unpublished" + suffix, replaced: replaced}
}

func (w *Workspace) tellOfSetAside(users *userFolder) {
	if len(users.setAside) > 0 {
		w.start.Note("What the folder had as %s is now in %s.", someOf(users.setAside), users.replaced)
	}
}

func (w *Workspace) publish(ctx context.Context, r *root) error {
	users, unpublished := w.users(r)
	defer w.tellOfSetAside(users)
	if err := r.checkBorrowed(r.borrowed.names()...); err != nil {
		return err
	} else if err := w.followMounts(r, users); err != nil {
		return err
	}
	m, err := w.compareAll(r)
	if err != nil {
		return err
	}
	p := &publishing{merge: m, users: users, unpublished: unpublished}
	steps := p.steps()
	if err = r.save(); err == nil {
		err = p.carryOut(steps, func() error { return cmp.Or(context.Cause(ctx), w.CheckTurn()) })
	}
	if err != nil {
		return err
	}
	if len(m.strays) > 0 {
		w.start.Note("What had come during a step as %s, and is gone or different now, is in %s.", someOf(m.strays), p.unpublished.top)
	}
	if len(m.spared) > 0 {
		w.start.Note("The script removed %s, but somebody else may have changed that, so it stays.", someOf(m.spared))
	}
	for _, earlier := range r.Earlier {
		if !(&userFolder{top: earlier}).discard(func(name string, _ version) bool { return begins(m.inTheirs(name), filepath.Join(earlier, name)) }) {
			w.start.Note("What an interrupted resume wrote, and the folder lacks, stays in %s.", earlier)
		}
		p.users.tidy(earlier)
	}
	if !r.copy().discard(p.isSpare) {
		w.start.Note("What the script wrote, and the folder could not take, stays in %s.", r.Private)
	}
	if p.users.tidy(r.Private); len(m.withheld) > 0 {
		return &Unpublished{slices.Sorted(slices.Values(m.withheld)), p.unpublished.top}
	}
	return nil
}

// publishing carries out a merge.
type publishing struct {
	*merge
	// unpublished gets the script's versions that cannot take their names.
	users, unpublished *userFolder
	// folders has the user's whose entries change, and saved the names whose script's version has been given another.
	folders, saved map[string]bool
	// last has the steps that follow once read-only folders are closed again.
	last []func() error
}

// isSpare reports whether a file of the copy has nothing that would be lost with it.
func (p *publishing) isSpare(name string, it version) bool {
	ours := p.final[name]
	isAsListed := it.Inode == ours.Inode && it.hasSameData(ours.Look)
	return isAsListed && (p.saved[name] || !p.changed[name]) || (p.mounts[name].exists() || p.borrowed[name].exists()) && it.Size == 0 ||
		p.hasFirstBytes(p.Private, name, it) || begins(p.inTheirs(name), p.inCopy(name))
}

// steps clear names before they give any, so that no database meets another's sidecar. It notes in the baseline what they will do.
func (p *publishing) steps() (steps []func() error) {
	p.folders, p.saved = map[string]bool{}, map[string]bool{}
	for _, name := range slices.Concat(p.withheld, p.strays) {
		p.saved[name] = true
		steps = append(steps, func() error {
			defer syncPath(filepath.Dir(filepath.Join(p.unpublished.top, name)))
			it := p.final[name].Look
			it.Link = p.linkOf(name)
			return p.unpublished.place(name, p.inCopy(name), it)
		})
	}
	for _, name := range slices.Backward(p.due) {
		if p.Publishing[name], p.folders[filepath.Dir(name)] = true, true; !p.final[name].exists() {
			steps = append(steps, func() error { return p.users.clear(name) })
		}
	}
	for _, name := range p.names {
		ours, theirs, it := p.final[name], p.theirs[name], p.outfit(name)
		_, isDue := slices.BinarySearch(p.due, name)
		switch {
		case !ours.exists() || p.saved[name] || !isDue && (!theirs.exists() || theirs.Mode.Type() != ours.Mode.Type()):
			continue
		case isDue:
			p.saved[name], p.Published[name] = true, append(p.Published[name], it.Look)
			steps = append(steps, func() error { return p.give(name, it) })
		case ours.Mode.IsDir() && ours.Modified != p.given[name].Modified && theirs.Modified <= p.until:
		case ours.isFile() && p.changed[name] && !p.mayBeOthers(name) && p.isSame(name): // The order of the times is then the script's.
			p.saved[name], p.Published[name] = true, append(p.Published[name], it.Look)
		case it.Mode == theirs.Mode && it.Group == theirs.Group:
			continue
		default:
			it.Modified = 0
		}
		if dress := func() error { return p.users.dress(name, it) }; it.Mode.IsDir() {
			p.last = append(p.last, dress)
		} else {
			steps = append(steps, dress)
		}
	}
	slices.Reverse(p.last)
	return steps
}

func (p *publishing) carryOut(steps []func() error, mayGoOn func() error) error {
	take := func(steps []func() error) (err error) {
		for i := 0; i < len(steps) && err == nil; i++ {
			if err = mayGoOn(); err == nil {
				err = steps[i]()
			}
		}
		return err
	}
	var shuts []func()
	for folder := range p.folders {
		shuts = append(shuts, p.users.open(folder))
	}
	err := take(steps)
	for folder := range p.folders {
		syncPath(p.inTheirs(folder))
	}
	for _, shut := range shuts {
		shut()
	}
	if err != nil {
		return err
	}
	return take(p.last)
}

// give writes into the user's file where the script would have, if that makes a difference. Otherwise the script's takes its name.
func (p *publishing) give(name string, it version) error {
	if to := p.inTheirs(name); it.isFile() && p.theirs[name].isFile() && exists(to) {
		isSameFile := isStill(p.inCopy(name), p.built[name])
		if isSameFile && hasMoreThanBytes(to) || (isSameFile || linksOf(to) == 1 || linksOf(p.inCopy(name)) > 1) && p.begins(name) {
			if err := p.users.writeInto(name, p.inCopy(name)); !errors.Is(err, os.ErrPermission) && !errors.Is(err, unix.ETXTBSY) {
				return err
			}
		}
	}
	return p.users.place(name, p.inCopy(name), it.Look)
}

// hasMoreThanBytes reports whether a file has other names, another owner, or attributes such as an access list.
func hasMoreThanBytes(path string) bool {
	var it unix.Stat_t
	attributes, _ := unix.Llistxattr(path, nil) // Not every file system has any.
	return unix.Lstat(path, &it) == nil && (it.Nlink > 1 || int(it.Uid) != os.Getuid() || attributes > 0)
}

func linksOf(path string) uint64 {
	var it unix.Stat_t
	_ = unix.Lstat(path, &it) // A missing one has none.
	return uint64(it.Nlink)   //nolint:unconvert // Its type differs among systems.
}

func begins(whole, part string) bool {
	long, short := versionOf(whole), versionOf(part)
	if !long.isFile() || !short.isFile() || short.Size > long.Size {
		return false
	} else if long.Inode == short.Inode && long.Look == short.Look {
		return true
	}
	a, err := hashOf(whole, 0, short.Size)
	b, unread := hashOf(part, 0, short.Size)
	return cmp.Or(err, unread) == nil && bytes.Equal(a, b)
}

func hashOf(path string, start, size int64) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.CopyN(hash, io.NewSectionReader(file, start, size), size)
	return hash.Sum(nil), err
}
