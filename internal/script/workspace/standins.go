package workspace

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	// maxStandIns bounds the files that are held open for one folder, and looked at before each of the script's requests.
	maxStandIns = 1000
	// otherWays ends the reason why a folder cannot be shown as the job found it.
	otherWays = "resume in a new folder, or add --in-place to take it as it is"
)

// standIn takes the place in a private copy of a file whose first content is lost. It has that file's size, mode and time, and only a hole.
// A lease keeps any program that opens it waiting, so none reads the hole.
type standIn struct {
	name string
	file *os.File
	made version
}

func (r *root) errLost(name string) error {
	if _, isDoubted := r.Doubted[name]; isDoubted {
		return fmt.Errorf("%s is missing or not as the job first found it, and this machine has no copy; put that back (a large file with its first time), or remove it if the script only overwrites it", name)
	} else if r.Kept[name].Hash != "" {
		return fmt.Errorf("%s has changed since the job began, and %w", name, errDamaged)
	}
	return fmt.Errorf("%s has changed since the job began, and was too large to keep", name)
}

// standInFor gives the copy a stand-in for each lost file that it lacks. Without a mount, a program could reach the user's file unseen.
func (w *Workspace) standInFor(r *root, lost []string) error {
	written := notedNames(w.store.signOf(r.Root), changesMark)
	for _, name := range lost {
		if exists(filepath.Join(r.Private, name)) {
			continue
		} else if !w.isMounted || written[name] || len(r.standIns) == maxStandIns || r.addStandIn(name) != nil {
			return r.errLost(name)
		}
	}
	return nil
}

func (r *root) addStandIn(name string) error {
	path, it := filepath.Join(r.Private, name), r.Files[name]
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_ = file.Chown(-1, int(it.Group)) // The user may not be in it.
	err = cmp.Or(file.Truncate(it.Size), file.Chmod(it.Mode), os.Chtimes(path, time.Time{}, time.Unix(0, it.Modified)), takeLease(file))
	r.standIns = append(r.standIns, standIn{name, file, versionOf(path)})
	return err
}

// Check fails once the script has used a file that may not be as the job found it. Nothing that it does after that may count.
func (w *Workspace) Check() (err error) {
	if w == nil {
		return nil
	}
	for _, r := range w.roots {
		err = cmp.Or(err, w.checkUnvouched(r))
	}
	return cmp.Or(w.checkStandIns(), err)
}

// checkStandIns fails once anything has begun to open a stand-in, or has moved, linked, changed or removed one.
func (w *Workspace) checkStandIns() error {
	for _, r := range w.roots {
		for _, it := range r.standIns {
			if !hasLease(it.file) || versionOf(filepath.Join(r.Private, it.name)) != it.made {
				return fmt.Errorf("the script needs a file in %s as the job found it, but %w; %s", r.Root, r.errLost(it.name), otherWays)
			}
		}
	}
	return nil
}

// Watch calls stop if checkStandIns or CheckTurn fails before the context ends, as a script that waits or computes asks for nothing.
func (w *Workspace) Watch(ctx context.Context, stop func(error)) {
	for ticks := time.Tick(beat / 10); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			w.listen()
			if err := cmp.Or(w.CheckTurn(), w.checkStandIns()); err != nil {
				stop(err)
			}
		}
	}
}

// dropStandIns leaves none that could pass for the user's file, wherever the script has moved it.
func (r *root) dropStandIns() {
	for _, it := range r.standIns {
		if path := filepath.Join(r.Private, it.name); versionOf(path).Inode == it.made.Inode {
			_ = os.Remove(path) // In a read-only folder it stays, and is empty.
		}
		_, _ = it.file.Truncate(0), it.file.Close()
	}
}
