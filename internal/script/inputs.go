package script

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	inputsPoll = 500 * time.Millisecond
	// A file system's clock may lag so much.
	clockLag = 2 * time.Second
)

// inputs holds a script that runs among the user's own files to those of its record. A nil one stands for a copy, which needs no watch.
type inputs struct {
	began time.Time

	mu sync.Mutex
	// hashes has those of the record's files, by name.
	hashes map[string]string
	// watched has the inputs that the script has not changed itself, by their real paths.
	watched map[string]*watchedFile
	// names has those of the record's files by their real paths, and own the names of those that the script has changed.
	names map[string]string
	own   map[string]bool
}

type watchedFile struct {
	record.File
	// modified is the time that the file had when it was last seen to be the recorded one.
	modified time.Time
	// named says that the script has given its name to a program, which may move it or pack it.
	named bool
}

func watchInputs(b *Bundle, at site) *inputs {
	in := &inputs{began: time.Now(), hashes: map[string]string{}, watched: map[string]*watchedFile{}, names: map[string]string{}, own: map[string]bool{}}
	for _, file := range b.Manifest.Files {
		in.hashes[file.Name] = file.SHA256
		for _, folder := range []string{at.folder, at.working} {
			path, _ := filepath.EvalSymlinks(filepath.Join(folder, file.Name)) // Stat then fails too.
			if folder == at.folder {
				in.names[path] = file.Name
			}
			if found, err := os.Stat(path); err == nil && file.Input {
				in.watched[path] = &watchedFile{File: file, modified: found.ModTime()}
				if !b.packed.IsZero() && found.ModTime().After(b.packed.Add(-clockLag)) { // It may have changed during the upload.
					in.watched[path].modified = time.Time{}
				}
			}
		}
	}
	return in
}

// release stops watching a file or a folder that the script is about to change. It fails as check does.
func (in *inputs) release(path string) error {
	if in == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for each, name := range in.names {
		in.own[name] = in.own[name] || isWithin(each, path)
	}
	for each, file := range in.watched {
		if isWithin(each, path) {
			if err := file.check(each); err != nil {
				return err
			}
			delete(in.watched, each)
		}
	}
	return nil
}

// name notes that the script gives a file or a folder to a program.
func (in *inputs) name(path string) {
	if in == nil {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for each, file := range in.watched {
		file.named = file.named || isWithin(each, path)
	}
}

// check fails if the script may have read an input that is not the recorded one.
func (in *inputs) check() error {
	return in.checkThose(func(string, *watchedFile) bool { return true })
}

// poll notices a change that is undone before any other check, while compiled code reads the file. It returns what ends it.
func (in *inputs) poll(stop context.CancelCauseFunc) context.CancelFunc {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for in != nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(inputsPoll):
			}
			// A program may be in the midst of unpacking a file that it was given.
			if err := in.checkThose(func(_ string, file *watchedFile) bool { return !file.named }); err != nil && ctx.Err() == nil {
				stop(err)
			}
		}
	}()
	return cancel
}

// lastNames lets the script tell which of the files that it opens may be watched.
func (in *inputs) lastNames() (names []string) {
	if in == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for path := range in.watched {
		names = append(names, filepath.Base(path))
	}
	return names
}

func (in *inputs) checkThose(isDue func(path string, file *watchedFile) bool) error {
	if in == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for path, file := range in.watched {
		if !isDue(path, file) {
			continue
		} else if err := file.check(path); err != nil {
			return err
		}
	}
	return nil
}

func (file *watchedFile) check(path string) error {
	found, err := os.Stat(path)
	if err == nil && found.Size() == file.Size && found.ModTime().Equal(file.modified) || file.named && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || copyChecked(path, file.SHA256, io.Discard) != nil {
		return changedError(file.Name)
	}
	file.modified = found.ModTime()
	return nil
}

func changedError(name string) error {
	return fmt.Errorf("%s has changed since the job recorded it; a resume runs from a copy of the recorded files", name)
}

// isNew reports whether the record must get a module that Python loads. One that has been written since the start is taken for the script's own work.
func (in *inputs) isNew(file *record.File, modified time.Time) (bool, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if hash, known := in.hashes[file.Name]; known && hash != file.SHA256 && !in.own[file.Name] {
		return false, changedError(file.Name)
	} else if known || modified.After(in.began.Add(-10*time.Millisecond)) && !modified.After(time.Now()) {
		return false, nil
	}
	in.hashes[file.Name] = file.SHA256
	return true, nil
}

// load takes a module beside the script, before Python runs it.
func (h *host) load(ctx context.Context, asked *request) error {
	if h.inputs == nil {
		return nil
	}
	found, err := asked.passed.Stat()
	if err != nil || !fs.ValidPath(asked.Name) {
		return errBadFile
	}
	asked.Entry = record.Entry{Op: record.OpModule, Place: record.Place{Strand: record.MainStrand + "/module:" + asked.Name}, Ask: asked.Name}
	if err := asked.hashFile(ctx); err != nil {
		return err
	}
	asked.File.Name = asked.Name
	if isNew, err := h.inputs.isNew(asked.File, found.ModTime()); !isNew {
		return err
	}
	if _, err = h.act(ctx, asked); err == nil && asked.File == nil {
		return fmt.Errorf("the cluster would not take the module %s: %s", asked.Name, asked.Answer)
	}
	return err
}
