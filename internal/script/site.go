package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
	"github.com/reprise-grid/reprise/internal/script/workspace"
)

var errLinkedFile = errors.New("a recorded file that lies behind a link has changed")

// runAtSite runs the script in a runner's folder, among the user's own files, or from a copy beside those.
func (in *incarnation) runAtSite(ctx context.Context, h *host, b *Bundle) (end record.End, _ error) {
	if ctx.Err() != nil {
		return end, context.Cause(ctx)
	}
	if err := in.provide(ctx, h, b); err != nil {
		return end, err
	}
	defer h.packages.Release()
	if in.options.Hosted.Folder != "" {
		at, err := in.options.Hosted.unpack(ctx, b)
		if err != nil {
			return end, cmp.Or(context.Cause(ctx), err)
		}
		return h.run(ctx, in.python, &b.Manifest, at)
	}
	working, err := os.Getwd()
	if err != nil {
		return end, err
	}
	if len(h.record.Environments) == 0 { // Its script has changed nothing yet.
		Forget(in.job, in.options.note)
	} else if err := in.readFolders(ctx, h.record); err != nil {
		return end, err
	}
	spare := filepath.Join(working, copyName(in.job.Id))
	if first := firstOf(h.record).Working; !in.options.InPlace && isAround(working, h.record) {
		if working = first; !isFolder(first) {
			return in.runFromCopy(ctx, h, b, spare)
		}
		in.options.note("It goes on in the folder in which it began, %s.", first)
	}
	at, found := b.siteHere(working, in.job.Id)
	for _, folder := range []string{working, b.Folder} {
		if !found && !in.hasBaseline(at) && in.hasBaseline(site{folder, working}) && (folder == working || filepath.Base(folder) != copyName(in.job.Id)) {
			at = site{folder, working}
		}
	}
	if at != (site{}) {
		end, err = in.runAmong(ctx, h, b, at, placing{isStale: !found})
		// A copy can stand in for a script's folder, but not for the working folder.
		lacking, _ := errors.AsType[*workspace.NoBaseline](err)
		real, _ := filepath.EvalSymlinks(filepath.Dir(spare)) // Then nothing lies there.
		if !errors.Is(err, errLinkedFile) && !errors.As(err, new(workspace.Incomparable)) && (lacking == nil || isWithin(real, lacking.Root)) {
			return end, err
		}
	}
	return in.runFromCopy(ctx, h, b, spare)
}

// isAround reports whether a working folder is new to a job that began on a user's machine, and holds its first one or her home.
// A script may name any file there in full, so a resume can neither hide those nor take them for the first folder's.
func isAround(working string, r *record.Record) bool {
	first := firstOf(r)
	home, _ := os.UserHomeDir() // Without one, no folder has it.
	real, _ := filepath.EvalSymlinks(working)
	holds := func(folder string) bool {
		target, _ := filepath.EvalSymlinks(folder) // It may be another machine's.
		return folder != "" && isWithin(cmp.Or(target, folder), real)
	}
	return first.Working != "" && filepath.Base(first.Working) != copyName(r.Job.Id) && (holds(first.Working) || holds(home)) &&
		!slices.ContainsFunc(r.Environments, func(e record.Environment) bool { return e.Working == working || e.Working == real })
}

func copyName(job uint64) string { return fmt.Sprint(workspace.OwnPrefix, job) }

func (in *incarnation) runFromCopy(ctx context.Context, h *host, b *Bundle, folder string) (end record.End, err error) {
	defer func() {
		if !errors.Is(context.Cause(ctx), errDismissed) && !errors.Is(err, errDismissed) { // The next incarnation may be running there.
			b.clear(folder)
		}
	}()
	at, how := site{folder, folder}, placing{isCopy: true, isNew: !isFolder(folder)}
	if how.isStale = in.hasBaseline(at); how.isStale {
		err = os.MkdirAll(folder, 0o777)
	} else {
		err = b.refill(ctx, folder, in.job.Id, len(h.record.Environments) > 0 && (in.options.InPlace || b.Manifest.Format >= 3), in.options)
	}
	if err != nil {
		return end, err
	}
	return in.runAmong(ctx, h, b, at, how)
}

// placing says how a site was chosen. A stale one lacks a recorded file, which its baseline has.
type placing struct{ isCopy, isNew, isStale bool }

// runAmong runs the script among files that outlast it.
func (in *incarnation) runAmong(ctx context.Context, h *host, b *Bundle, at site, how placing) (end record.End, err error) {
	if err := in.save(ctx, h.record, b, at); err != nil {
		return end, err
	}
	if how.isCopy {
		in.options.note("It runs from a copy of its recorded files in %s, where any that it writes will stay.", at.folder)
	}
	defer func() {
		if errors.Is(err, workspace.ErrSuperseded) || err != nil && h.workspace != nil && h.workspace.CheckTurn() != nil {
			err = fmt.Errorf("%w, since %w", errDismissed, ErrResumedElsewhere)
		}
	}()
	hosts, scripts := at, at
	if !in.options.Sandbox && b.Manifest.Format >= 3 {
		if h.workspace, err = in.openWorkspace(ctx, h.record, b, at, how); err != nil {
			return end, err
		}
		defer h.workspace.Close()
		hosts, scripts = siteOf(h.workspace.Site()), siteOf(h.workspace.ScriptsSite())
	} else if b.Manifest.Format < 3 && len(h.record.Environments) > 0 && !how.isNew {
		in.options.note("Its record is too old to say which files it found, so code that runs again changes them a second time. An empty folder avoids that.")
	}
	if !how.isCopy && b.Manifest.Format >= 3 {
		h.inputs = watchInputs(b, hosts)
		maps.DeleteFunc(h.inputs.watched, func(path string, _ *watchedFile) bool { return h.workspace != nil && h.workspace.IsScriptsAlone(path) })
	}
	if end, err = h.run(ctx, in.python, &b.Manifest, scripts); err == nil {
		err = h.blamesSite(at, end.Error)
	}
	if err == nil && h.workspace != nil && h.workspace.IsPrivate() { // A start on another machine may have the job by now.
		_, err = in.link.confirm(ctx, message{})
	}
	if err == nil && h.workspace != nil {
		if err = h.workspace.Publish(ctx); errors.As(err, new(*workspace.Unpublished)) {
			in.unpublished, err = err, nil
		}
	}
	return end, err
}

func siteOf(at workspace.Site) site { return site{at.Folder, at.Working} }

// blamesSite keeps a job open whose script may have failed only because its folders are not those of an unbroken run.
func (h *host) blamesSite(at site, failure string) error {
	if err := h.workspace.Blames(failure); err != nil {
		return err
	} else if strings.HasPrefix(failure, "FileExistsError") && h.workspace != nil && h.workspace.IsAsIs() {
		return &workspace.NoBaseline{Root: at.working}
	} else if len(h.record.Environments) == 0 || !strings.HasPrefix(failure, "FileNotFoundError") {
		return nil
	}
	moved := at.missesFile(h.record.Environments[0], failure)
	if h.workspace == nil {
		return moved
	}
	hidden, err := h.workspace.Misses(failure)
	if hidden != "" {
		return cmp.Or(err, fmt.Errorf("its script misses a file that came after the job began (%s); the next resume will show it %s", failure, hidden))
	}
	return cmp.Or(err, moved)
}

func storeOf(job *reprisev1.Job) (workspace.Store, error) {
	cache, err := process.CacheFolder()
	return workspace.StoreOf(cache, job.Id, job.SubmittedAt.AsTime()), err
}

// Forget frees what this machine keeps for the resumes of a job that has ended.
func Forget(job *reprisev1.Job, note func(format string, args ...any)) {
	if record.ManifestOf(job.Spec) == nil && !job.ArgsOmitted {
		return
	} else if store, err := storeOf(job); err == nil {
		for _, kept := range store.Forget() {
			note("What a resume wrote, and its folder lacks, stays in %s.", kept)
		}
	}
}

func (in *incarnation) hasBaseline(at site) bool {
	store, err := storeOf(in.job)
	return err == nil && at.folder != "" && !in.options.InPlace && store.Knows(workspace.Site{Folder: at.folder, Working: at.working})
}

func (in *incarnation) openWorkspace(ctx context.Context, r *record.Record, b *Bundle, at site, how placing) (*workspace.Workspace, error) {
	store, err := storeOf(in.job)
	if err != nil {
		return nil, err
	}
	in.tasks.Go(func() {
		store.Sweep(func(id uint64, submitted time.Time) bool {
			job, err := in.api.Job(ctx, id)
			return err == nil && job.SubmittedAt.AsTime().Equal(submitted) && client.Final(job.State)
		})
	})
	recorded := map[string]bool{}
	for _, file := range b.Manifest.Files {
		recorded[file.Name] = true
	}
	return workspace.Open(store, workspace.Start{
		Site: workspace.Site{Folder: at.folder, Working: at.working}, Turn: in.number, InPlace: in.options.InPlace, IsStale: how.isStale,
		CanMount: process.CanBind, Note: in.options.note, First: firstOf(r), IsCutOff: func() bool { return in.link.unsavedBeats.Load() > 0 },
		IsRecorded: func(name string) bool { return recorded[name] }, MayBeSecret: hasCredentialsName,
		Complete: func(folder string) error { return b.complete(ctx, folder, at.folder, in.options) },
		Past: func(has func(path string) bool) workspace.Past {
			past := workspace.Past{TakesAsIs: len(r.Marks) == 0}
			for _, e := range r.Environments {
				if !how.isNew && (has(e.Folder) || has(e.Working)) {
					past.HasRun, past.Found, past.TakesAsIs = true, past.Found+e.Found, past.TakesAsIs && e.Found == ""
				}
			}
			if !past.HasRun && !how.isNew && len(r.Environments) > 0 {
				past.Found, past.TakesAsIs = r.Environments[0].Found, past.TakesAsIs && r.Environments[0].Found == ""
			}
			if !past.HasRun && !how.isNew && (len(r.Environments) > 0 || r.Manifest.Hosted) {
				past.Written = func() []workspace.Written { return at.written(ctx, r) }
			}
			return past
		},
	})
}

func firstOf(r *record.Record) (first workspace.First) {
	for _, e := range r.Environments {
		isRunners := r.Manifest.Hosted && e.Found == "" && e.Folder == r.Environments[0].Folder
		if !isRunners && (first.Folder == "" || first.Prints == nil && e.Prints != nil) {
			first = workspace.First{Prints: e.Prints, Site: workspace.Site{Folder: e.Folder, Working: e.Working}, Read: r.Notices.Unrecorded}
		}
	}
	first.IsRecordOnly = r.Manifest.Hosted
	return first
}

// hasCredentialsName goes by each part of a path with slashes.
func hasCredentialsName(name string) bool {
	return slices.ContainsFunc(strings.Split(name, "/"), credentials.MatchString) || strings.Contains(strings.ToLower(name), "passw")
}

// written returns what a record's steps wrote, as effects.py describes it, with this site's paths.
func (at site) written(ctx context.Context, r *record.Record) (all []workspace.Written) {
	homes := []string{at.folder, at.working}
	for i := range homes {
		homes[i], _ = filepath.EvalSymlinks(homes[i]) // Then nothing lies there.
	}
	for i := range r.Entries {
		var step struct {
			Wrote []struct {
				Home        int
				Name, State string
				Start       *int64
				Size        int64
				Updates     bool
			}
			Files []struct {
				Found, Root string
				Named       bool
			}
		}
		if r.Entries[i].Op != record.OpStep {
			continue
		}
		answer, _ := r.AnswerOf(ctx, &r.Entries[i]) // The script's own request fails likewise.
		_ = json.Unmarshal(answer, &step)           // Other forms of a change stay empty.
		for n, change := range step.Wrote {
			var name, found []byte
			for _, latin := range change.Name {
				name = append(name, byte(latin))
			}
			if n < len(step.Files) {
				found = []byte(step.Files[n].Found)
				slices.Reverse(found)
			} else if change.Start == nil && !change.Updates {
				continue // An earlier release does not say whether the file was the same before.
			}
			path := filepath.Join(homes[change.Home&1], string(name))
			all = append(all, workspace.Written{
				Path: path, Hash: change.State, Start: *cmp.Or(change.Start, new(int64)), Size: change.Size, Found: string(found),
				MayBeOthers: n < len(step.Files) && step.Files[n].Root != "" && !step.Files[n].Named,
			})
		}
	}
	return all
}

// complete writes the recorded files that a private copy of the script's folder lacks, but none through a link.
func (b *Bundle) complete(ctx context.Context, folder, original string, o Options) error {
	var lacking []record.File
	for _, file := range b.Manifest.Files {
		isLinked := false
		for name := file.Name; name != "." && filepath.IsLocal(name); name = filepath.Dir(name) {
			_, notLink := os.Readlink(filepath.Join(folder, name))
			isLinked = isLinked || notLink == nil
		}
		switch {
		case b.liesIn(folder, file):
		case !isLinked:
			lacking = append(lacking, file)
		case !b.liesIn(original, file):
			return errLinkedFile
		}
	}
	return b.write(ctx, folder, lacking, o)
}

// filesSetting is nil if the script's files end with it.
func (h *host) filesSetting() any {
	if h.workspace == nil {
		return nil
	}
	return h.workspace.Setting()
}

// outside returns this process's path for one of the script's.
func (h *host) outside(path string) string {
	if h.workspace == nil {
		return path
	}
	return h.workspace.Outside(path)
}

// fileQuestion is the body of an opFile. Name is the path from the script's folder.
type fileQuestion struct {
	Paths          [][]byte
	Name           string
	Size, Modified int64
	Start          int64
	Hash           string
	Use            workspace.Use
	Group          int
	Ran            bool
}

// answerOfFiles serves an opFile.
func (h *host) answerOfFiles(asked *request) (answer any, err error) {
	var q fileQuestion
	if err := json.Unmarshal(asked.Body, &q); err != nil {
		return nil, err
	}
	switch w := h.workspace; {
	case asked.Name == "stop":
		return nil, fmt.Errorf("%.1000s", asked.Ask)
	case asked.Name == "first" && w == nil:
		files := h.record.Manifest.Files
		if at := slices.IndexFunc(files, func(f record.File) bool { return f.Name == q.Name && f.Size == q.Size }); at >= 0 && !h.changed {
			return files[at].SHA256, nil
		}
	case w == nil:
	case asked.Name == "first" && len(q.Paths) == 1:
		return w.FirstHash(string(q.Paths[0]), q.Size, q.Modified), nil
	case len(q.Paths) == 2 && (asked.Name == "link" || asked.Name == "rename" || asked.Name == "replace"):
		call := syscall.Rename
		if asked.Name == "link" {
			call = syscall.Link
		}
		number, _ := errors.AsType[syscall.Errno](call(w.Outside(string(q.Paths[0])), w.Outside(string(q.Paths[1]))))
		return int(number), nil
	case len(q.Paths) == 1 && asked.Name == "chown":
		number, _ := errors.AsType[syscall.Errno](syscall.Lchown(w.Outside(string(q.Paths[0])), -1, q.Group))
		return int(number), nil
	case len(q.Paths) == 1 && asked.Name == "rmdir":
		number, _ := errors.AsType[syscall.Errno](syscall.Rmdir(w.Outside(string(q.Paths[0]))))
		return int(number), nil
	case len(q.Paths) == 1 && asked.Name == "rmtree":
		return nil, w.KeepShared(string(q.Paths[0]))
	case len(q.Paths) == 1 && asked.Name == "own":
		return nil, w.Own(string(q.Paths[0]))
	case len(q.Paths) == 1 && asked.Name == "unshare":
		return nil, w.Unshare(string(q.Paths[0]), q.Use)
	case len(q.Paths) == 1 && asked.Name == "lend":
		return w.Lend(workspace.Written{Path: string(q.Paths[0]), Hash: q.Hash, Start: q.Start, Size: q.Size}, asked.passed)
	case asked.Name == "skipped":
		return w.Skipped(), nil
	case asked.Name == "restored":
		for _, path := range q.Paths {
			w.Restored(string(path), q.Ran)
		}
	}
	return nil, nil
}
