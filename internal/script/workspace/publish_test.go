package workspace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// files has contents by name. A folder's is "/", and a link's begins with "->".
type files map[string]string

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f files) writeIn(folder string) (err error) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		path := filepath.Join(folder, name)
		switch target, isLink := strings.CutPrefix(f[name], "->"); {
		case f[name] == "":
			err = errors.Join(err, os.RemoveAll(path))
		case f[name] == "/":
			err = errors.Join(err, os.MkdirAll(path, 0o777))
		case isLink:
			err = errors.Join(err, os.RemoveAll(path), os.Symlink(target, path))
		default:
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(f[name]), 0o666))
		}
	}
	return err
}

// filesIn leaves out folders, and unless it is to have all, Reprise's own.
func filesIn(folder string, all bool) files {
	found := files{}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if !all && strings.Contains(path, OwnPrefix) {
			return nil
		} else if target, notLink := os.Readlink(path); notLink == nil {
			found[nameIn(folder, path)] = "->" + target
		} else if text, err := os.ReadFile(path); err == nil {
			found[nameIn(folder, path)] = string(text)
		}
		return nil
	})
	return found
}

// job runs in a folder, and its "scripts" are changes of files.
type job struct {
	*testing.T
	folder string
	store  Store
	starts int
}

func newJob(t *testing.T, first files) *job {
	top := t.TempDir()
	j := &job{T: t, folder: filepath.Join(resolved(top), "project"), store: StoreOf(filepath.Join(top, "cache"), 7, time.Unix(1, 0))}
	t.Cleanup(func() { check(t, RemoveAll(top)) })
	check(t, errors.Join(os.Mkdir(j.folder, 0o777), first.writeIn(j.folder)))
	return j
}

func (j *job) open() (*Workspace, error) {
	j.starts++
	return Open(j.store, Start{
		Site: Site{j.folder, j.folder}, Turn: j.starts, Note: j.Logf, CanMount: func() bool { return true }, Complete: func(string) error { return nil },
		Past: func(func(string) bool) Past { return Past{HasRun: j.starts > 1} },
	})
}

func (j *job) start(script files) *Workspace {
	j.Helper()
	w, err := j.open()
	check(j.T, err)
	j.write(w, script)
	return w
}

// write runs a script, and names what that changes as its Python would.
func (j *job) write(w *Workspace, script files) {
	j.Helper()
	check(j.T, script.writeIn(w.Site().Working))
	log, err := os.OpenFile(j.store.signOf(j.folder)+namesSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	check(j.T, err)
	defer log.Close()
	for name := range script {
		_, err = fmt.Fprintf(log, "+%s\x00", name)
		check(j.T, err)
	}
}

func (j *job) finish(ctx context.Context, script files) error {
	w := j.start(script)
	defer w.Close()
	return w.Publish(ctx)
}

// editLater is the user's doing, well after the crash.
func (j *job) editLater(edits files) {
	check(j.T, edits.writeIn(j.folder))
	for name := range edits {
		_ = os.Chtimes(filepath.Join(j.folder, name), time.Time{}, time.Now().Add(time.Minute)) // It may be removed.
	}
}

func (j *job) want(wanted files) {
	j.Helper()
	if got := filesIn(j.folder, false); !maps.Equal(got, wanted) {
		j.Fatalf("the folder has\n%.40q\nand should have\n%.40q", got, wanted)
	}
}

// wantKept fails unless each content still lies in the folder, or begins a file that does.
func (j *job) wantKept(before files) {
	j.Helper()
	now := slices.Collect(maps.Values(filesIn(j.folder, true)))
	for name, text := range before {
		if !slices.ContainsFunc(now, func(each string) bool { return strings.HasPrefix(each, text) }) {
			j.Fatalf("%s is destroyed; it had %.40q", name, text)
		}
	}
}

func TestPublishing(t *testing.T) {
	for name, c := range map[string]struct {
		first, crashed, later, resumed, want files
		unpublished                          []string
	}{
		"a file is made, extended or replaced": {
			crashed: files{"log": "1", "sum": "half"}, resumed: files{"log": "12", "sum": "whole", "a/b": "new"},
			want: files{"log": "12", "sum": "whole", "a/b": "new"},
		},
		"the user's later work stays": {
			first: files{"notes": "a", "old": "b"}, crashed: files{"out": "1"}, later: files{"notes": "c", "new": "d", "old": ""},
			resumed: files{"out": "2"}, want: files{"notes": "c", "new": "d", "out": "2"},
		},
		"a file that both have changed keeps the user's version": {
			crashed: files{"rows": "1"}, later: files{"rows": "19"}, resumed: files{"rows": "12", "more": "x"},
			want: files{"rows": "19", "more": "x"}, unpublished: []string{"rows"},
		},
		"a file that the script removes goes, unless it has changed since": {
			first: files{"d/a": "1", "d/b": "2"}, crashed: files{"draft": "x"}, later: files{"d/b": "3"}, resumed: files{"d": ""},
			want: files{"d/b": "3"},
		},
		"a database loses a stale log": {
			first: files{"db": "0"}, crashed: files{"other": "1"}, later: files{}, resumed: files{"db": "new", "other": "1"},
			want: files{"db": "new", "other": "1"},
		},
		"a database keeps its place if another has written its log": {
			first: files{"db": "0"}, later: files{"db-wal": "theirs"}, resumed: files{"db": "new"},
			want: files{"db": "0", "db-wal": "theirs"}, unpublished: []string{"db"},
		},
		"nothing is written through a link that has taken a folder's place": {
			first: files{"mine/a": "0"}, crashed: files{"out": "->mine"}, resumed: files{"out/a": "1"},
			want: files{"mine/a": "0", "out/a": "1"},
		},
		"a file takes a folder's place": {
			crashed: files{"out/a": "1"}, resumed: files{"out": "2"}, want: files{"out": "2"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := newJob(t, c.first)
			w := j.start(c.crashed)
			if c.later != nil && len(c.later) == 0 { // SQLite makes it, so the script's Python never names it.
				check(t, files{"db-wal": "stale"}.writeIn(j.folder))
			}
			w.Close()
			j.editLater(c.later)
			before := filesIn(j.folder, false)
			err := j.finish(t.Context(), c.resumed)
			if got, is := errors.AsType[*Unpublished](err); is != (c.unpublished != nil) || is && !slices.Equal(got.Names, c.unpublished) || !is && err != nil {
				t.Fatalf("publishing says %v", err)
			}
			j.want(c.want)
			j.wantKept(before)
			maps.DeleteFunc(c.resumed, func(_, text string) bool { return text == "" })
			j.wantKept(c.resumed)
		})
	}
}

func TestOnlyAFileThatAnotherJobMayHaveChangedIsUnpublished(t *testing.T) {
	j := newJob(t, nil)
	other := &job{T: t, folder: j.folder, store: StoreOf(j.store.cache, 8, time.Unix(1, 0))}
	w := j.start(files{"own": "first", "shared": "1"})
	other.start(files{"shared": "19"}).Close()
	time.Sleep(20 * time.Millisecond) // The file system's clock moves on.
	w.Close()
	other.store.Forget()
	if got, _ := errors.AsType[*Unpublished](j.finish(t.Context(), files{"own": "second", "shared": "12"})); got == nil || !slices.Equal(got.Names, []string{"shared"}) {
		t.Fatalf("publishing says %v", got)
	}
	j.want(files{"own": "second", "shared": "19"})
	j.store.Forget()
	if left := filesIn(j.store.cache, true); len(left) > 0 {
		t.Fatalf("the cache still has %q", slices.Collect(maps.Keys(left)))
	}
}

func TestALargeFileIsFoundUnderAnotherNameAndNamedIfItHasChanged(t *testing.T) {
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"small": "1", "large": "12345"})
	j.start(nil).Close()
	check(t, os.Rename(j.folder+"/large", j.folder+"/moved"))
	w := j.start(nil)
	if got := filesIn(w.Site().Working, true); !maps.Equal(got, files{"small": "1", "large": "12345"}) {
		t.Fatalf("the resume finds %q", got)
	}
	check(t, files{"large": "6"}.writeIn(w.Site().Working))
	w.Close()
	j.want(files{"small": "1", "moved": "12345"})
	j.editLater(files{"moved": "54321"})
	w, err := j.open()
	if err == nil { // It has a stand-in.
		check(t, errors.Join(w.Check(), os.Remove(w.Site().Working+"/large")))
		err = w.Publish(t.Context())
		w.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "large has changed") {
		t.Fatalf("the resume says %v", err)
	}
	j.want(files{"small": "1", "moved": "54321"})
}

func TestAResumeDoesNotBeginIfItsJobHasChangedALargeFile(t *testing.T) {
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"large": "12345"})
	j.start(files{"large": "6"}).Close()
	if _, err := j.open(); err == nil || !strings.Contains(err.Error(), "large has changed") {
		t.Fatalf("the resume says %v", err)
	}
}

func TestAnothersFileThatHasGoneDoesNotComeBack(t *testing.T) {
	j := newJob(t, files{"db": "0"})
	j.start(nil).Close()
	j.editLater(files{"db": "later"})
	w := j.start(nil)
	defer w.Close()
	restored := files{"db-wal": "stale", "lock": "held", "solved": "1"}
	check(t, restored.writeIn(w.Site().Working))
	for name := range restored {
		w.Restored(filepath.Join(j.folder, name), name != "lock")
	}
	check(t, w.Publish(t.Context()))
	j.want(files{"db": "later", "solved": "1"})
	j.wantKept(restored)
}

func TestWhatOnlyAnInterruptedResumeHasIsKept(t *testing.T) {
	j := newJob(t, nil)
	j.start(files{"log": "1"}).Close()
	j.start(files{"log": "12", "moved in": "the only copy"}).Close()
	check(t, j.finish(t.Context(), files{"log": "123"}))
	if j.wantKept(files{"moved in": "the only copy"}); len(filesIn(j.folder, true)) != 2 {
		t.Fatalf("the folder has %q", filesIn(j.folder, true))
	}
}

func TestASweepForgetsOnlyJobsThatHaveEnded(t *testing.T) {
	j := newJob(t, files{"a": "1"})
	w, other := j.start(nil), StoreOf(j.store.cache, 8, time.Unix(1, 0))
	other.Sweep(func(uint64, time.Time) bool { return true })
	w.Close()
	other.Sweep(func(uint64, time.Time) bool { return false })
	if len(j.store.baselines()) != 1 {
		t.Fatal("a live job has lost its baseline")
	}
	if other.Sweep(func(job uint64, at time.Time) bool { return job == 7 && at.Unix() == 1 }); exists(j.store.path()) {
		t.Fatal("an ended job has its baseline")
	}
	if _, err := j.open(); !errors.As(err, new(*NoBaseline)) {
		t.Fatalf("without a baseline, a resume says %v", err)
	}
}

// busyJob has crashed, and its user has worked on. Its resume writes a text that is another each time.
func busyJob(t *testing.T) (j *job, script func(n int) files, want func(n int) files) {
	first, crashed, later := files{}, files{}, files{}
	for n := range 6 {
		first[fmt.Sprint("in/", n)], first[fmt.Sprint("counter", n)] = fmt.Sprint("input ", n), fmt.Sprint("count ", n)
		crashed[fmt.Sprint("log", n)], crashed[fmt.Sprint("out/", n)] = fmt.Sprint("line ", n), fmt.Sprint("half ", n)
		later[fmt.Sprint("mine", n)] = fmt.Sprint("notes ", n)
	}
	j = newJob(t, first)
	j.start(crashed).Close()
	j.editLater(later)
	written := func(start int) files {
		all := files{}
		for n := range 6 {
			long := strings.Repeat(fmt.Sprint(" ", start), 3000)
			all[fmt.Sprint("log", n)], all[fmt.Sprint("out/", n)] = fmt.Sprint("line ", n, long), fmt.Sprint("whole ", n, long)
			all[fmt.Sprint("counter", n)], all[fmt.Sprint("new/deep/", n)] = fmt.Sprint("counted ", start), "new"
		}
		return all
	}
	with := func(more files) func(int) files {
		return func(start int) files { all := written(start); maps.Copy(all, more); return all }
	}
	return j, with(files{"in": ""}), with(later)
}

// asAnotherUser runs the test again as one who is not root, after the given words. It reports whether this is that run.
func asAnotherUser(t *testing.T, prefix ...string) bool {
	if os.Getenv("WORKSPACE_TEST") != "" {
		return true
	}
	self, err := os.Open(os.Args[0])
	check(t, err)
	defer self.Close()
	words := append(prefix, "/proc/self/fd/3", "-test.run=^"+t.Name()+"$")
	command := exec.Command(words[0], words[1:]...)
	command.Dir, command.ExtraFiles, command.Env = "/", []*os.File{self}, append(os.Environ(), "WORKSPACE_TEST=1", "TMPDIR=/tmp")
	if os.Getuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	}
	if said, err := command.CombinedOutput(); !exists("/proc/self/fd") || errors.Is(err, exec.ErrNotFound) || strings.HasPrefix(string(said), "bwrap:") {
		t.Skipf("this machine cannot run it: %v %s", err, said)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return false
}

func TestPublishingThatIsKilledDestroysNothingAndIsFinishedByTheNextResume(t *testing.T) {
	if !asAnotherUser(t) {
		return
	}
	j, script, want := busyJob(t)
	if folder := os.Getenv("WORKSPACE_FOLDER"); folder != "" {
		check(t, RemoveAll(filepath.Dir(j.folder)))
		j.folder, j.store.cache = folder, filepath.Join(filepath.Dir(folder), "cache")
		w := j.start(script(os.Getpid()))
		fmt.Println("publishing")
		check(t, w.Publish(t.Context()))
		fmt.Println("published")
		time.Sleep(time.Minute)
	}
	// The first is timed, and each later one is killed somewhere in that time.
	var takes time.Duration
	for kills := 0; kills < 12; {
		j, _, _ = busyJob(t)
		before := filesIn(j.folder, false)
		command := exec.Command("/proc/self/exe", os.Args[1])
		command.Env = append(os.Environ(), "WORKSPACE_FOLDER="+j.folder)
		out, err := command.StdoutPipe()
		check(t, errors.Join(err, command.Start()))
		var word string
		_, err = fmt.Fscanln(out, &word)
		check(t, err)
		if began := time.Now(); takes == 0 {
			_, err = fmt.Fscanln(out, &word)
			takes = time.Since(began)
		} else {
			time.Sleep(rand.N(takes))
		}
		check(t, errors.Join(err, command.Process.Kill()))
		if _, err := fmt.Fscanln(out, &word); err != nil && word == "publishing" {
			kills++
		} else {
			takes = takes * 9 / 10
		}
		_ = command.Wait() // It was killed.
		j.wantKept(before)
		check(t, j.finish(t.Context(), script(0)))
		j.want(want(0))
		j.wantKept(before)
	}
}

func TestPublishingOnAFullDiskDestroysNothingAndGoesOnOnceThereIsRoom(t *testing.T) {
	if !asAnotherUser(t, "bwrap", "--dev-bind", "/", "/", "--size", "2000000", "--tmpfs", "/tmp") {
		return
	}
	failures := 0
	for free := int64(0); free < 80<<10; free += 4 << 10 {
		t.Run(fmt.Sprint(free), func(t *testing.T) {
			j, script, want := busyJob(t)
			before, w := filesIn(j.folder, false), j.start(script(1))
			filler := filepath.Join(filepath.Dir(j.folder), "filler")
			if err := os.WriteFile(filler, make([]byte, 2<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the disk is not full: %v", err)
			}
			check(t, os.Truncate(filler, versionOf(filler).Size-free))
			if err := w.Publish(t.Context()); err == nil {
				j.want(want(1))
			} else if failures++; !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
			w.Close()
			j.wantKept(before)
			if w, err := j.open(); err == nil { // There may be no room for the copy.
				w.Close()
			}
			j.wantKept(before)
			check(t, errors.Join(os.Remove(filler), j.finish(t.Context(), script(2))))
			j.want(want(2))
			j.wantKept(before)
		})
	}
	if failures == 0 {
		t.Fatal("publishing never ran out of room")
	}
}

func TestFilesThatTheUserCannotReadOrWriteStay(t *testing.T) {
	if !asAnotherUser(t) {
		return
	}
	j := newJob(t, files{"secret": "1", "locked/a": "2", "frozen": "3"})
	check(t, errors.Join(os.Chmod(j.folder+"/secret", 0), os.Chmod(j.folder+"/locked", 0o555), os.Chmod(j.folder+"/frozen", 0o444)))
	j.start(files{"out/log": "1"}).Close()
	check(t, os.Chmod(j.folder+"/out/log", 0o444))
	w := j.start(files{"out/log": "12", "new/a": "4"})
	check(t, errors.Join(os.Chmod(w.Site().Working+"/new", 0o555), w.Publish(t.Context()), os.Chmod(j.folder+"/secret", 0o600)))
	w.Close()
	j.want(files{"secret": "1", "locked/a": "2", "frozen": "3", "out/log": "12", "new/a": "4"})
	if exists(w.Site().Working) || versionOf(j.folder+"/new").Mode.Perm() != 0o555 {
		t.Fatal("the copy stays, or a folder has another mode")
	}
}

func TestAFolderThatTheScriptOpensOnlyToWriteGetsItsFilesAndStaysClosed(t *testing.T) {
	if !asAnotherUser(t) {
		return
	}
	j := newJob(t, files{"kept/a": "1"})
	check(t, os.Chmod(j.folder+"/kept", 0o555))
	j.start(files{"log": "1"}).Close()
	w := j.start(files{"log": "1"})
	defer w.Close()
	kept := w.Site().Working + "/kept"
	check(t, errors.Join(os.Chmod(kept, 0o755), files{"a": "2", "b": "3"}.writeIn(kept), os.Chmod(kept, 0o555), w.Publish(t.Context())))
	if j.want(files{"log": "1", "kept/a": "2", "kept/b": "3"}); versionOf(j.folder+"/kept").Mode.Perm() != 0o555 {
		t.Fatal("the folder stays open")
	}
}

func TestFilesInASharedFolderGetItsGroup(t *testing.T) {
	j := newJob(t, files{"shared": "/"})
	_ = os.Chown(j.folder+"/shared", -1, 4321) // For any user but root, only the modes can differ.
	check(t, os.Chmod(j.folder+"/shared", 0o775|fs.ModeSetgid))
	j.start(files{"log": "1"}).Close()
	check(t, j.finish(t.Context(), files{"log": "1", "shared/new/a": "2"}))
	shared, folder, file := versionOf(j.folder+"/shared"), versionOf(j.folder+"/shared/new"), versionOf(j.folder+"/shared/new/a")
	if folder.Mode&fs.ModeSetgid == 0 || folder.Group != shared.Group || file.Group != shared.Group {
		t.Fatalf("in %+v lie %+v and %+v", shared, folder, file)
	}
}

func TestAProgramsFileThatAPowerCutHasShortenedIsMadeWhole(t *testing.T) {
	j := newJob(t, nil)
	w := j.start(nil)
	check(t, files{"solved": "1", "compiled": "3"}.writeIn(j.folder))
	w.Close()
	w = j.start(nil)
	defer w.Close()
	restored := files{"solved": "12", "compiled": "34"}
	check(t, restored.writeIn(w.Site().Working))
	for name := range restored {
		w.Restored(filepath.Join(j.folder, name), name == "solved")
	}
	check(t, w.Publish(t.Context()))
	j.want(files{"solved": "12", "compiled": "3"})
	j.wantKept(restored)
}

func TestAFirstStartRunsInTheFolderThoughAFileGoesMeanwhile(t *testing.T) {
	j := newJob(t, files{"passing": "1"})
	w, err := Open(j.store, Start{
		Site: Site{j.folder, j.folder}, Note: j.Logf, CanMount: func() bool { return true }, Complete: func(string) error { return nil },
		Past: func(func(string) bool) Past { check(t, os.Remove(j.folder+"/passing")); return Past{} },
	})
	check(t, err)
	defer w.Close()
	if w.Site().Working != j.folder {
		t.Fatalf("it runs in %s", w.Site().Working)
	}
}
