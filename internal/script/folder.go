package script

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
	"github.com/reprise-grid/reprise/internal/script/workspace"
)

const bytecodeFolder = workspace.BytecodeFolder

// bundleOf returns the files that a record has.
func bundleOf(r *record.Record) (*Bundle, error) {
	if share := r.Manifest.Helps; share != nil {
		return nil, fmt.Errorf("job %d only computed steps for job %d, which has their results; use that job", r.Job.GetId(), share.Job)
	}
	b := &Bundle{Manifest: *r.Manifest, fetch: r.Fetch}
	b.Manifest.Files = slices.Clone(b.Manifest.Files)
	for i := range r.Entries {
		if module := r.Entries[i].Module(); module != nil && b.find(module.Name) < 0 {
			b.Manifest.Files = append(b.Manifest.Files, *module)
		}
	}
	if n := len(r.Environments); n > 0 {
		b.Folder = r.Environments[0].Folder
	}
	return b, nil
}

// site is where a script runs: the folder that it lies in, and its working folder.
type site struct{ folder, working string }

// missesFile keeps a job open whose script has failed for want of a file, unless it runs where it began.
func (at site) missesFile(first record.Environment, failure string) error {
	began := cmp.Or(first.Working, first.Folder)
	for _, pair := range [][2]string{{first.Folder, at.folder}, {first.Working, at.working}} {
		there, here := pair[0], pair[1]
		if resolved, _ := filepath.EvalSymlinks(here); there != "" && there != here && there != resolved {
			return fmt.Errorf("its script misses a file that the record lacks (%s); put that in %s, or resume where the job began, in %s, with its inputs as they were",
				failure, at.working, began)
		}
	}
	return nil
}

// siteHere returns the user's own folders, if they have the bundle's files just where a copy would. A job that began in a copy keeps to one.
func (b *Bundle) siteHere(working string, job uint64) (site, bool) {
	if filepath.Base(b.Folder) == copyName(job) && b.Folder != working {
		return site{}, false
	}
	for _, folder := range []string{working, b.Folder} {
		if folder != "" && !slices.ContainsFunc(b.Manifest.Files, func(f record.File) bool {
			return !b.liesIn(folder, f) || f.Input && folder != working && !b.liesIn(working, f)
		}) && !b.hasStrangers(folder) && !b.hasStrangers(working) {
			return site{folder, working}, true
		}
	}
	return site{}, false
}

// hasStrangers reports whether an input folder below a folder has files that the bundle lacks.
func (b *Bundle) hasStrangers(folder string) bool {
	var within func(name string) bool
	within = func(name string) bool {
		entries, _ := os.ReadDir(filepath.Join(folder, name)) // A folder that cannot be read shows the script nothing either.
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			inner := path.Join(name, entry.Name())
			return entry.Name() != bytecodeFolder && b.find(inner) < 0 && (!isFolder(filepath.Join(folder, inner)) || within(inner))
		})
	}
	return slices.ContainsFunc(b.Manifest.Folders, within)
}

func (b *Bundle) liesIn(folder string, file record.File) bool {
	path := filepath.Join(folder, file.Name)
	if hashed, _ := filepath.Abs(b.here[file.SHA256].path); hashed == path { // It fails only without a working folder.
		return true
	} else if found, err := os.Stat(path); err != nil || !found.Mode().IsRegular() || found.Size() != file.Size {
		return false
	}
	return copyChecked(path, file.SHA256, io.Discard) == nil
}

func (b *Bundle) unpack(ctx context.Context, folder string, o Options) (site, error) {
	return site{folder, folder}, b.write(ctx, folder, b.Manifest.Files, o)
}

// write puts some of the bundle's files below a folder.
func (b *Bundle) write(ctx context.Context, folder string, files []record.File, o Options) error {
	const atOnce = 4
	meter, end := o.meter("unpacked", sizeOf(files))
	defer end()
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(atOnce)
	for _, file := range files {
		writing.Go(func() error {
			err := process.WriteFile(folder, file.Name, func(to io.Writer) error { return b.copy(ctx, file, io.MultiWriter(to, meter)) })
			if err == nil && file.Executable {
				err = os.Chmod(filepath.Join(folder, file.Name), 0o700)
			}
			return err
		})
	}
	defer b.date(folder, files)
	return writing.Wait()
}

// date gives some files below a folder, and the folders around them, their recorded times.
func (b *Bundle) date(folder string, files []record.File) {
	for _, file := range files {
		for name := file.Name; name != "." && filepath.IsLocal(name); name = path.Dir(name) {
			if at, isKnown := b.Manifest.Times[record.TimeKey(name)]; isKnown {
				_ = os.Chtimes(filepath.Join(folder, name), time.Time{}, time.Unix(0, at)) // Not every file system lets it.
			}
		}
	}
}

func sizeOf(files []record.File) (size int64) {
	for _, file := range files {
		size += min(max(file.Size, 0), 1<<48) // The sum of a manifest's cannot overflow.
	}
	return size
}

func (b *Bundle) copy(ctx context.Context, file record.File, to io.Writer) error {
	if local, isHere := b.here[file.SHA256]; isHere {
		return copyChecked(local.path, file.SHA256, to)
	}
	err := b.fetch(ctx, file.SHA256, &boundedWriter{to, file.Size})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return fmt.Errorf("the job lacks %s, as it stopped before that was saved, or a recovery has lost it; cancel it, and run the script again", file.Name)
	}
	return err
}

// refill gives the recorded files to a folder that may have been used. Of a file that differs, it keeps an input that the
// job may have changed there, and sets any other aside.
func (b *Bundle) refill(ctx context.Context, folder string, job uint64, hasRun bool, o Options) error {
	var lacking []record.File
	for _, file := range b.Manifest.Files {
		_, missing := os.Lstat(filepath.Join(folder, file.Name))
		if b.liesIn(folder, file) || missing == nil && file.Input && hasRun {
			continue
		} else if aside, err := workspace.SetAside(folder, file.Name, job); err != nil {
			return err
		} else if missing == nil {
			o.note("What %s had as %s is now in %s.", folder, file.Name, aside)
		}
		lacking = append(lacking, file)
	}
	return b.write(ctx, folder, lacking, o)
}

// clear undoes refill, but leaves whatever the script has written.
func (b *Bundle) clear(folder string) {
	for _, file := range b.Manifest.Files {
		workspace.RemoveRecorded(folder, file.Name, func(path string) bool { return copyChecked(path, file.SHA256, io.Discard) == nil })
	}
}
