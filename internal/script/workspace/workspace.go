package workspace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Site is where a script runs: the folder that it lies in, and its working folder.
type Site struct{ Folder, Working string }

// Past is what a job's record says of a folder that has no baseline here.
type Past struct {
	// HasRun says that a start has run there, and Found has the Digests of those that did.
	HasRun bool
	Found  string
	// TakesAsIs says that none has built on a file, as far as an earlier release saw.
	TakesAsIs bool
	// Written returns what the job's steps wrote, in order.
	Written func() []Written
}

// Start says how to open a workspace.
type Start struct {
	Site
	// Turn is the number of the start within its job.
	Turn int
	// InPlace takes the folders as they are.
	InPlace bool
	// IsStale says that the script's folder lacks a recorded file.
	IsStale bool
	// Past is asked about the paths that a folder has.
	Past  func(has func(path string) bool) Past
	First First
	// IsRecorded and MayBeSecret are asked about a file's path from one of the folders.
	IsRecorded, MayBeSecret func(name string) bool
	// Complete gives a private copy of the script's folder each recorded file that it lacks.
	Complete func(folder string) error
	// CanMount reports whether a script can be shown one folder in place of another.
	CanMount func() bool
	// IsCutOff reports whether the cluster has yet to answer this start.
	IsCutOff func() bool
	Note     func(format string, args ...any)
}

// NoBaseline is the error for a folder that the job may have changed, and of which this machine has no copy.
type NoBaseline struct{ Root string }

func (e *NoBaseline) Error() string {
	return fmt.Sprintf("the job may have changed files in %s, and this machine has no copy of how it found them; "+
		"resume in a new folder that has the script and the files with which the job began, or add --in-place to take them as they are", e.Root)
}

// Workspace is the folders of one start.
type Workspace struct {
	store Store
	start Start
	// homes has the real paths of the site's folders, in order.
	homes []string
	// roots has each before those that lie in it.
	roots     []*root
	isMounted bool
	running   *os.File
	// leave ends the signs that the job runs in the user's folders.
	leave func()

	hasHeardKnock atomic.Bool

	mu sync.Mutex
}

// root is a folder of the user's, less any other root that lies in it.
type root struct {
	*baseline
	// isKept says that the store has its baseline, and isBlind that it has too many files to list.
	isKept, isBlind bool
	// isAsIs says that the baseline was taken after an earlier release had run the job there.
	isAsIs bool
	// skipped has the names that this start leaves out, and now lists the rest as it found them.
	skipped map[string]bool
	now     listing
	// isPrivate says that the script runs in a copy. built has what that began with, and given what it got without the script's doing.
	isPrivate    bool
	built, given listing
	// mounts has the placeholders of skipped names in the copy, and linked the names of the hard links to the user's large files.
	mounts   listing
	linked   map[uint64][]string
	standIns []standIn
	// borrowed has the placeholders on which other users' large files are mounted.
	borrowed listing
	// restored has the files that skipped steps have put back, but that somebody else may have written.
	// Each says whether it may take its name if that is free.
	restored map[string]bool
}

// Open returns once the folders are as the job first found them. Close must follow.
func Open(store Store, start Start) (_ *Workspace, err error) {
	w := &Workspace{store: store, start: start, leave: func() {}}
	isStillRunning, mustKnock := store.isRunning(), w.followsAnotherCache()
	_ = os.MkdirAll(store.path("contents"), 0o700) // Whatever needs the cache says so.
	w.running = store.lock()
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	if err := w.takeOver(isStillRunning); err != nil {
		return nil, err
	}
	w.chooseRoots()
	w.knock(mustKnock)
	for _, r := range w.roots {
		if err := w.find(r); err != nil {
			return nil, err
		}
	}
	for _, r := range w.roots {
		if r.isKept && !start.InPlace && (r.isAsIs || len(r.Unvouched) > 0 || isStillRunning || start.IsStale && w.rootOf(resolved(start.Folder)) == r || w.hasChanged(r)) {
			if err := w.setApart(r); err != nil {
				return nil, fmt.Errorf("%s cannot be shown as the job found it: %w; %s", r.Root, err, otherWays)
			}
			w.tellOfUnvouched(r)
		}
	}
	if !slices.ContainsFunc(w.roots, func(r *root) bool { return !r.isKept }) {
		_ = os.WriteFile(store.markOf(start.Site), nil, 0o600) // Without it, the recorded files must lie there.
	}
	w.leave = w.keepSigns()
	return w, nil
}

// hasChanged also reads the files that the job's Python has opened for writing, since a mapping may leave their times as they were.
func (w *Workspace) hasChanged(r *root) bool {
	if !maps.Equal(r.now, r.Files) {
		return true
	}
	for name := range notedNames(w.store.signOf(r.Root), changesMark) {
		if r.Kept[name].Hash != "" && !r.hasFirstBytes(r.Root, name, r.now[name]) || r.hasChangedUnseen(name) {
			return true
		}
	}
	return false
}

// chooseRoots finds the baseline that has each folder of the site, or else begins one.
func (w *Workspace) chooseRoots() {
	known := w.store.baselines()
	slices.SortFunc(known, func(a, b *baseline) int { return cmp.Compare(b.Root, a.Root) })
	w.homes = slices.Compact(slices.Sorted(slices.Values([]string{resolved(w.start.Folder), resolved(w.start.Working)})))
	for _, path := range w.homes {
		at := slices.IndexFunc(known, func(b *baseline) bool {
			return b.Root == path || isWithin(path, b.Root) && b.Files[nameIn(b.Root, path)].Mode.IsDir()
		})
		switch outer := w.rootOf(path); {
		case at >= 0 && (outer == nil || outer.baseline != known[at]):
			w.roots = append(w.roots, &root{baseline: known[at], isKept: true})
		case at < 0 && (outer == nil || outer.isKept):
			w.roots = append(w.roots, &root{baseline: newBaseline(path, w.store.path(shortHash(path)))})
		}
	}
	slices.SortFunc(w.roots, func(a, b *root) int { return cmp.Compare(a.Root, b.Root) })
}

func nameIn(root, path string) string { return strings.TrimPrefix(path[len(root):], "/") }

func (w *Workspace) rootOf(path string) *root {
	for _, r := range slices.Backward(w.roots) {
		if isWithin(path, r.Root) {
			return r
		}
	}
	return nil
}

// find lists a root, and takes its baseline if that is due.
func (w *Workspace) find(r *root) (err error) {
	outputs, cache := ownOutputs(), resolved(w.store.cache)
	r.skipped = maps.Clone(r.Shared)
	r.now, err = list(r.Root, maxListed, func(name string, it version) bool {
		path := filepath.Join(r.Root, name)
		if w.rootOf(path) != r || path == cache || isOutput(path, it, outputs) || !r.isKept && name != ownName(w.store.job) && isShared(path, it) {
			r.skipped[name] = true
		}
		return r.skipped[name]
	})
	if r.isKept {
		maps.DeleteFunc(r.Files, func(name string, _ version) bool { return r.skipped[name] })
		if errors.Is(err, errTooMany) {
			r.now, err = r.listAt(r.Root)
		}
		if err != nil {
			return err
		}
		return cmp.Or(w.admit(r), w.review(r), w.takeWord(r))
	}
	past := w.start.Past(func(path string) bool {
		path = resolved(path)
		return w.rootOf(path) == r && (err != nil || path == r.Root || r.now[nameIn(r.Root, path)].exists())
	})
	if r.isBlind = err != nil; w.start.InPlace {
		return nil
	} else if err == nil {
		r.Shared = maps.Clone(r.skipped)
		err = cmp.Or(RemoveAll(r.store), r.add(r.now))
		r.now = maps.Clone(r.Files) // What others have changed meanwhile is no reason for a copy.
	}
	if !past.HasRun && past.Written != nil && w.start.First.Folder != "" {
		past.HasRun = w.hasWork(r, past.Written())
	}
	isUnknown := past.HasRun && (err != nil || !strings.Contains(past.Found, r.digest()))
	if isUnknown && !past.TakesAsIs {
		_ = RemoveAll(r.store) // Without its listing it is no baseline.
		return &NoBaseline{r.Root}
	}
	if r.IsOnlyOverwritten = past.TakesAsIs; isUnknown {
		w.distrust(r, w.homes)
	} else if past.HasRun {
		w.doubtLarge(r)
	} else if past.Written != nil {
		if refused := w.keepToFirst(r, err == nil); refused != nil {
			_ = RemoveAll(r.store) // Likewise.
			return refused
		}
	}
	if err == nil {
		err = r.save()
	}
	if r.isKept, r.isAsIs = err == nil, isUnknown; err != nil {
		_ = RemoveAll(r.store) // Likewise.
		advice := "A resume will need --in-place, or a new folder"
		if r.isBlind {
			advice += " in which it computes every step again"
		}
		w.start.Note("Reprise cannot keep a copy of %s: %v. %s.", r.Root, err, advice)
	}
	return nil
}

func (r *root) listAt(folder string) (listing, error) {
	return list(folder, 0, func(name string, _ version) bool { return r.skipped[name] })
}

// Digest tells what the job first found in these folders. It is never empty.
func (w *Workspace) Digest() string {
	var digests []string
	for _, r := range w.roots {
		if r.isVouchedFor() {
			digests = append(digests, r.digest())
		}
	}
	return cmp.Or(strings.Join(digests, " "), "none")
}

// keepSigns shows that the job may be changing the user's folders.
func (w *Workspace) keepSigns() (leave func()) {
	ctx, stop := context.WithCancel(context.Background())
	var signing sync.WaitGroup
	for _, r := range w.roots {
		sign := w.store.signOf(r.Root)
		if _ = os.MkdirAll(filepath.Dir(sign), 0o700); r.isPrivate { // The script does without its names.
			continue
		}
		_ = os.MkdirAll(r.store, 0o700) // Forget finds the sign by it.
		from, _ := span(sign)
		from = cmp.Or(from, time.Now().UnixNano())
		touch(sign, from, false)
		signing.Go(func() {
			defer touch(sign, from, true)
			for ticks := time.Tick(beat); ctx.Err() == nil; touch(sign, from, false) {
				select {
				case <-ticks:
				case <-ctx.Done():
				}
			}
		})
	}
	return func() { stop(); signing.Wait() }
}

// Close publishes nothing. A private copy keeps what its script has written, until the next start.
func (w *Workspace) Close() {
	w.leave()
	for _, r := range w.roots {
		if r.isPrivate {
			r.dropStandIns()
			r.prune()
		}
	}
	_ = w.running.Close() // It may be nil.
}
