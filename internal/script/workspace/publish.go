package workspace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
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

// sidecar matches what SQLite keeps beside a database. A stale one would be played into the database that replaces its own.
var sidecar = regexp.MustCompile(`-(journal|wal|shm)$`)

func mainOf(name string) string { return sidecar.ReplaceAllString(name, "") }

// Publish gives the user's folders what the script has changed. After an *Unpublished, it has done all that it can.
func (w *Workspace) Publish(ctx context.Context) (err error) {
	w.leave()
	if err := w.Check(); err != nil {
		return err
	}
	for _, r := range w.roots {
		if !r.isPrivate {
			continue
		}
		own := filepath.Join(r.Root, ownName(w.store.job))
		suffix := r.Private[strings.LastIndexByte(r.Private, '-'):]
		p := &publishing{root: r, claims: w.store.claimsIn(r.Root), replaced: own + "/replaced" + suffix, unpublished: own + "/unpublished" + suffix}
		failure := p.plan(w.isMounted)
		if failure == nil {
			failure = p.carryOut(ctx)
		}
		if len(p.setAside) > 0 {
			w.start.Note("What the folder had as %s is now in %s.", someOf(p.setAside), p.replaced)
		}
		if failure != nil {
			return fmt.Errorf("its files cannot be brought back to %s: %w", r.Root, failure)
		} else if len(p.withheld) > 0 {
			err = errors.Join(err, &Unpublished{p.withheld, p.unpublished})
		}
		if len(p.strays) > 0 {
			w.start.Note("What had come during a step as %s, and is gone or shorter now, is in %s.", someOf(p.strays), p.unpublished)
		}
		for _, earlier := range r.Earlier {
			if r.dropPublished(earlier); exists(earlier) {
				w.start.Note("What an interrupted resume wrote, and the folder lacks, stays in %s.", earlier)
			}
		}
		_ = RemoveAll(r.Private) // All that counts has another name.
		r.removeEmpty()
		_ = os.Remove(own) // It stays if anything was set aside.
	}
	return err
}

// dropPublished removes from an earlier copy each file with which the user's now begins.
func (r *root) dropPublished(earlier string) {
	found, _ := r.listAt(earlier) // It may be gone.
	for name, it := range found {
		if it.Mode.IsDir() {
			_ = os.Chmod(filepath.Join(earlier, name), it.Mode|0o200) // Otherwise its files stay.
		}
	}
	for _, name := range slices.Backward(found.names()) {
		if path := filepath.Join(earlier, name); !found[name].isFile() || begins(filepath.Join(r.Root, name), path) {
			_ = os.Remove(path) // A folder stays if it holds something.
		}
	}
	_ = os.Remove(earlier) // Likewise.
}

// publishing compares a private copy, which is ours, with the user's folder.
type publishing struct {
	*root
	claims
	final, theirs listing
	// due has the names to give the script's version, or to clear. withheld has those whose user's version stays.
	due, withheld []string
	// strays were restored, but are more likely another's files that have gone since.
	strays []string
	// replaced and unpublished are the folders for the versions that lose their names. setAside names what is in the first.
	replaced, unpublished string
	setAside              []string
}

func (p *publishing) plan(isMounted bool) (err error) {
	var unlisted error
	p.final, err = p.listAt(p.Private)
	if p.theirs, unlisted = p.listAt(p.Root); cmp.Or(err, unlisted) != nil {
		return cmp.Or(err, unlisted)
	}
	for name, then := range p.now {
		if !isMounted && then.isFile() && !p.others[name] && then.Look != p.Files[name].Look && then.Look != p.theirs[name].Look {
			return fmt.Errorf("%s has changed there both before and during this resume, so a program of the job's may have changed it twice", name)
		}
	}
	for _, name := range p.final.names() {
		_, isRestored := p.restored[name]
		if isRestored && p.final[name].isFile() && !p.isTouched(name) && (!p.theirs[name].exists() || p.isCutShort(name)) && !p.differs(name) {
			p.strays = append(p.strays, name)
		}
	}
	names := slices.Concat(p.final.names(), p.theirs.names())
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !p.differs(name) })
	contested := map[string]bool{}
	for _, name := range names {
		if p.isContested(name) && !p.begins(name) {
			contested[mainOf(name)] = true
		}
	}
	for _, name := range names {
		isContested := contested[mainOf(name)]
		for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
			isContested = isContested || contested[folder] && !p.theirs[folder].Mode.IsDir()
		}
		if !isContested {
			p.due, p.Publishing[name] = append(p.due, name), true
		} else if p.final[name].exists() && p.final[name].Look != p.Files[name].Look && !p.final[name].Mode.IsDir() {
			p.withheld = append(p.withheld, name)
		}
	}
	return p.save()
}

// isTouched reports whether the script has changed a name in this start, or has made and removed it in any.
func (p *publishing) isTouched(name string) bool {
	if it := p.final[name]; it.exists() || p.given[name].exists() {
		return it != p.given[name]
	}
	for ; name != "." && !p.final[name].exists(); name = filepath.Dir(name) {
		if p.ours[name] || p.Publishing[name] || p.given[name].exists() {
			return true
		}
	}
	return false
}

// differs reports whether the user's folder lacks what the script has done to a name.
func (p *publishing) differs(name string) bool {
	ours, theirs := p.final[name], p.theirs[name]
	switch {
	case ours.Mode == fs.ModeIrregular || theirs.Mode == fs.ModeIrregular:
		return false
	case !theirs.exists():
		return p.isTouched(name) || p.restored[name]
	case p.restored[name] && p.isCutShort(name) && !p.mayBeOthers(name, theirs):
		return true
	case !p.isTouched(name) && (name == mainOf(name) || ours.exists() || !p.isTouched(mainOf(name))):
		return false
	case ours.isFile() && theirs.isFile():
		return ours.Mode != theirs.Mode || ours.Size != theirs.Size || !p.begins(name)
	}
	return ours.Mode != theirs.Mode || ours.Link != theirs.Link
}

// isCutShort reports whether the user's file is only the beginning of the script's, as it may be after a power cut.
func (p *publishing) isCutShort(name string) bool {
	return p.theirs[name].Size < p.final[name].Size && p.begins(name)
}

func (p *publishing) isContested(name string) bool {
	theirs := p.theirs[name]
	return theirs.exists() && !theirs.Mode.IsDir() && theirs.Look != p.Files[name].Look && !p.Publishing[name] && p.mayBeOthers(name, theirs)
}

// begins reports whether the script's file begins with all that the user's has.
func (p *publishing) begins(name string) bool {
	return begins(filepath.Join(p.Private, name), filepath.Join(p.Root, name))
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
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.CopyN(hash, io.NewSectionReader(file, start, size), size)
	return hash.Sum(nil), err
}

// carryOut clears names before it gives any, so that no database meets another's sidecar.
func (p *publishing) carryOut(ctx context.Context) error {
	var (
		steps   []func() error
		changed = map[string]bool{}
		// closed has the folders that are read-only but for now, as the script must have opened them too.
		closed = map[string]fs.FileMode{}
	)
	for _, name := range slices.Concat(p.withheld, p.strays) {
		steps = append(steps, func() error {
			return cmp.Or(os.MkdirAll(p.unpublished, 0o700), p.place(name, filepath.Join(p.unpublished, name)))
		})
		changed[filepath.Dir(filepath.Join(p.unpublished, name))] = true
	}
	for _, name := range slices.Backward(p.due) {
		if !p.final[name].exists() {
			steps = append(steps, func() error { return p.clear(name) })
		}
	}
	for _, name := range p.due {
		if changed[filepath.Dir(filepath.Join(p.Root, name))] = true; p.final[name].exists() {
			steps = append(steps, func() error { return p.give(name) })
		}
	}
	for _, name := range slices.Backward(p.due) {
		if it := p.final[name]; it.Mode.IsDir() {
			steps = append(steps, func() error {
				path := filepath.Join(p.Root, name)
				delete(closed, path)
				return it.giveTo(path)
			})
		}
	}
	for folder := range changed {
		if it := versionOf(folder); it.Mode.IsDir() && it.Mode&0o200 == 0 && os.Chmod(folder, it.Mode|0o200) == nil {
			closed[folder] = it.Mode
		}
	}
	defer func() {
		for folder, mode := range closed {
			_ = os.Chmod(folder, mode) // It may be gone.
		}
	}()
	for _, step := range steps {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err := step(); err != nil {
			return err
		}
	}
	for folder := range changed {
		syncPath(folder)
	}
	return nil
}

func (p *publishing) clear(name string) error {
	if p.theirs[name].Mode.IsDir() {
		_ = unix.Rmdir(filepath.Join(p.Root, name)) // It stays if it holds another's file.
		return nil
	}
	return p.moveAside(name)
}

func (p *publishing) moveAside(name string) error {
	from, to := filepath.Join(p.Root, name), filepath.Join(p.replaced, name)
	for exists(to) {
		to += "~"
	}
	if !exists(from) {
		return nil
	}
	err := os.MkdirAll(filepath.Dir(to), 0o700) // Its own folder may have hidden it.
	if err == nil {
		err = os.Rename(from, to)
	}
	if errors.Is(err, unix.EXDEV) { // It lies on another file system, so only a link to it can go there.
		beside := from + "." + filepath.Base(p.replaced)
		if err = os.Rename(from, beside); err == nil {
			err = os.Symlink(beside, to)
		}
	}
	if err == nil {
		p.setAside = append(p.setAside, name)
	}
	return err
}

func (p *publishing) give(name string) error {
	to := filepath.Join(p.Root, name)
	switch theirs := versionOf(to); {
	case theirs.Mode.IsDir() && p.final[name].Mode.IsDir():
		return nil
	case p.begins(name) && p.extend(name, theirs) == nil:
		return nil
	}
	return p.place(name, to)
}

// extend keeps the file that others may have open.
func (p *publishing) extend(name string, theirs version) error {
	source, err := os.Open(filepath.Join(p.Private, name))
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(filepath.Join(p.Root, name), os.O_WRONLY|os.O_APPEND|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	ours := p.final[name]
	if _, err = io.Copy(target, io.NewSectionReader(source, theirs.Size, ours.Size-theirs.Size)); err == nil && ours.Mode != theirs.Mode {
		err = target.Chmod(ours.Mode)
	}
	return cmp.Or(err, target.Sync(), target.Close())
}

// place gives the script's version a name, once it lies whole and synced beside that, and what had the name is aside.
func (p *publishing) place(name, to string) (err error) {
	from, it := filepath.Join(p.Private, name), p.final[name]
	if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(to), "."+filepath.Base(filepath.Dir(p.replaced))+"-0")
	_ = os.Remove(draft) // A start that was killed may have left it.
	defer os.Remove(draft)
	switch {
	case it.Mode.IsDir():
		err = os.Mkdir(draft, 0o700)
	case it.isFile():
		if err = linkOrCopy(from, draft, it.Look); err == nil {
			syncPath(draft)
		}
	case isWithin(it.Link, p.Private):
		err = os.Symlink(p.Root+it.Link[len(p.Private):], draft)
	default:
		err = os.Symlink(it.Link, draft)
	}
	if err == nil && exists(to) {
		err = p.moveAside(name)
	}
	if err != nil {
		return err
	} else if it.isFile() { // Unlike a rename, a link never takes the place of a file that another program has just made.
		if err = os.Link(draft, to); err == nil || errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return os.Rename(draft, to)
}
