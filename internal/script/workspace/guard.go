package workspace

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A private copy shares its large files with the user's folder, and compiled code opens those without a word to Unshare.
// A lease keeps such an open for writing waiting, until a version is aside.

// guard holds that lease.
type guard struct {
	name string
	file *os.File
}

// guardLinked guards the first maxStandIns files of each root that the kernel grants a lease on, until the result is called.
func (w *Workspace) guardLinked() (end func()) {
	isAny := false
	for _, r := range w.roots {
		r.guards, r.guarded = map[uint64]guard{}, map[string]string{}
		for inode, names := range r.linked {
			if len(r.guards) < maxStandIns {
				r.guard(inode, names[0])
			}
		}
		isAny = isAny || len(r.guards) > 0
	}
	ctx, stop := context.WithCancel(context.Background())
	var guarding sync.WaitGroup
	guarding.Go(func() {
		for ticks := time.Tick(beat / 20); isAny && ctx.Err() == nil; w.admitWriters() {
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
	return func() {
		stop()
		guarding.Wait()
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, r := range w.roots {
			for inode := range r.guards {
				r.unguard(inode)
			}
		}
	}
}

func (r *root) guard(inode uint64, name string) {
	if file, err := os.Open(filepath.Join(r.Private, name)); err == nil && takeReadLease(file) == nil {
		r.guards[inode] = guard{name, file}
	} else if err == nil {
		_ = file.Close() // It was only read.
	}
}

// unguard reports whether the file had a guard.
func (r *root) unguard(inode uint64) bool {
	it, had := r.guards[inode]
	if delete(r.guards, inode); had {
		_ = it.file.Close() // It was only read.
	}
	return had
}

// admitWriters lets each waiting open go on. A program may open a file for writing only to read it, so none stops for lack of room.
func (w *Workspace) admitWriters() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.roots {
		for inode, it := range r.guards {
			if hasReadLease(it.file) {
				continue
			}
			if users, _ := w.users(r); r.built[it.name].Size > min(maxCopiedForProgram, roomIn(r.Private)/4) {
				w.start.Note("A program has opened %s for writing, which is too large to keep a version of.", it.name)
			} else if aside, err := users.copyOpenAside(it.name, it.file, r.built[it.name].Look); err != nil {
				w.start.Note("A program has opened %s for writing, and no version of it can be kept: %v.", it.name, err)
			} else {
				r.guarded[it.name] = aside
				w.start.Note("A program has opened %s for writing. If that changes it, its first version stays in %s.", it.name, users.replaced)
			}
			r.unguard(inode)
		}
	}
}
