package workspace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// tick returns once the clock that dates files has passed the present.
func (j *job) tick() {
	clock := filepath.Join(filepath.Dir(j.folder), "clock")
	for now := time.Now().UnixNano(); versionOf(clock).Modified <= now; time.Sleep(time.Millisecond) {
		check(j.T, os.WriteFile(clock, []byte("1"), 0o600))
	}
}

// crash runs a script that does not end, and then does the rest as one of its programs, or the user, would meanwhile.
func (j *job) crash(script files, meanwhile ...func() error) {
	j.Helper()
	j.tick()
	w := j.start(nil)
	j.tick()
	j.write(w, script)
	for _, each := range meanwhile {
		check(j.T, each())
	}
	w.Close()
	j.tick()
}

func (j *job) in(name string) string { return filepath.Join(j.folder, name) }

func (j *job) wantUnpublished(err error, names ...string) {
	j.Helper()
	if got, _ := errors.AsType[*Unpublished](err); got == nil || !slices.Equal(got.Names, names) {
		j.Fatalf("publishing says %v", err)
	}
}

func (j *job) publish(w *Workspace, script ...error) {
	j.Helper()
	defer w.Close()
	check(j.T, errors.Join(append(script, w.Publish(j.Context()))...))
}

func TestAScriptInACopyCannotReachTheUsersFolder(t *testing.T) {
	j := newJob(t, files{"thesis": "1"})
	j.crash(files{"log": "1"})
	w := j.start(nil)
	defer w.Close()
	if binds := w.Binds(); len(binds) != 1 || binds[0][1] != j.folder {
		t.Fatalf("it has the mounts %q", binds)
	}
	if around := filepath.Dir(w.Site().Working); versionOf(around).Mode.Perm() != 0o700 || filepath.Base(around)[0] != '.' {
		t.Fatalf("others can see into %s", around)
	}
}

func TestAFileThatTheUserMovesInAfterTheCrashStays(t *testing.T) {
	for _, moved := range []string{"mine/best", "mine"} {
		j := newJob(t, files{"mine/best": "hers"})
		j.crash(files{"out/best": "1"})
		to := j.in(strings.Replace(moved, "mine", "out", 1))
		check(t, errors.Join(os.RemoveAll(to), os.Rename(j.in(moved), to)))
		j.wantUnpublished(j.finish(t.Context(), files{"out/best": "2"}), "out/best")
		j.want(files{"out/best": "hers"})
	}
}

func TestModesThatTheUserHasSetStay(t *testing.T) {
	j := newJob(t, nil)
	j.crash(files{"out/rows": "1", "out/best": "a", "run": "x"})
	check(t, errors.Join(os.Chmod(j.in("out"), 0o700), os.Chmod(j.in("out/rows"), 0o600), os.Chmod(j.in("out/best"), 0o600)))
	w := j.start(files{"out/rows": "12", "out/best": "b", "run": "x"})
	j.publish(w, os.Chmod(w.Site().Working+"/run", 0o751))
	j.want(files{"out/rows": "12", "out/best": "b", "run": "x"})
	for name, mode := range map[string]fs.FileMode{"out": 0o700, "out/rows": 0o600, "out/best": 0o600, "run": 0o751} {
		if got := versionOf(j.in(name)).Mode.Perm(); got != mode {
			t.Errorf("%s has the mode %o", name, got)
		}
	}
}

func TestANewModeDoesNotSetAFilesContentBack(t *testing.T) {
	j := newJob(t, files{"notes": "Monday", "old": "1"})
	j.crash(files{"log": "1"}, func() error { return files{"notes": "Tuesday", "old": ""}.writeIn(j.folder) })
	w := j.start(files{"log": "1"})
	j.tick()
	j.publish(w, os.Chmod(w.Site().Working+"/notes", 0o640), os.Chmod(w.Site().Working+"/old", 0o640))
	if j.want(files{"notes": "Tuesday", "log": "1"}); versionOf(j.in("notes")).Mode != 0o640 {
		t.Fatal("the script's mode is lost")
	}
}

func TestAFolderThatAProgramRenamesAndBackIsThereAgain(t *testing.T) {
	j := newJob(t, files{"b/raw": "1", "b/empty": "/"})
	j.crash(files{"b.busy": ""}, func() error { return os.Rename(j.in("b"), j.in("b.busy")) })
	check(t, j.finish(t.Context(), nil))
	if j.want(files{"b/raw": "1"}); !exists(j.in("b/empty")) || exists(j.in("b.busy")) {
		t.Fatal("the folders are not as they were")
	}
}

func TestADatabaseThatTheScriptOnlyReadsKeepsItsLog(t *testing.T) {
	j := newJob(t, files{"db": "0"})
	j.crash(files{"db-wal": "", "db-shm": ""}, func() error { return files{"db-wal": "her rows", "db-shm": "index"}.writeIn(j.folder) })
	check(t, j.finish(t.Context(), files{"db-wal": "", "db-shm": ""}))
	j.want(files{"db": "0", "db-wal": "her rows", "db-shm": "index"})
}

func TestADatabaseThatAnotherHadOpenAndHasWrittenKeepsItsPlace(t *testing.T) {
	j := newJob(t, files{"db": "0", "db-wal": "1"})
	j.crash(nil, func() error { return files{"db-wal": "12"}.writeIn(j.folder) })
	j.wantUnpublished(j.finish(t.Context(), files{"db": "01", "db-wal": ""}), "db")
	j.want(files{"db": "0", "db-wal": "12"})
}

func TestAFilesOtherNameGetsWhatTheScriptWritesIntoItAndNothingElse(t *testing.T) {
	j := newJob(t, files{"replaced": "0", "rewritten": "0"})
	backup := t.TempDir()
	check(t, errors.Join(os.Link(j.in("replaced"), backup+"/replaced"), os.Link(j.in("rewritten"), backup+"/rewritten")))
	j.crash(files{"log": "1"})
	w := j.start(files{"new": "01", "rewritten": "2", "log": "1"})
	j.publish(w, os.Rename(w.Site().Working+"/new", w.Site().Working+"/replaced"))
	j.want(files{"replaced": "01", "rewritten": "2", "log": "1"})
	if got := filesIn(backup, true); got["replaced"] != "0" || got["rewritten"] != "2" {
		t.Fatalf("the other names have %q", got)
	}
	if aside, _ := filepath.Glob(j.in("reprise-job-7/replaced-*/rewritten")); len(aside) != 1 {
		t.Fatal("the first version is gone")
	}
}

func TestAJobInAFolderBelowCountsAsCompany(t *testing.T) {
	j := newJob(t, files{"out": "/"})
	other := &job{T: t, folder: j.in("out"), store: StoreOf(j.store.cache, 8, time.Unix(1, 0))}
	j.crash(files{"out/rows": "1"}, func() error {
		other.start(files{"rows": "19"}).Close()
		other.store.Forget()
		j.tick()
		return nil
	})
	j.wantUnpublished(j.finish(t.Context(), files{"out/rows": "12"}), "out/rows")
}

func TestAnEditAfterAPublicationStays(t *testing.T) {
	j := newJob(t, nil)
	j.crash(files{"log": "1"})
	check(t, j.finish(t.Context(), files{"log": "1", "fit": "a", "plot": "a"}))
	j.editLater(files{"fit": "hers"})
	j.wantUnpublished(j.finish(t.Context(), files{"log": "1", "fit": "b", "plot": "b"}), "fit")
	j.want(files{"log": "1", "fit": "hers", "plot": "b"})
}

func TestNothingIsPublishedThroughALinkThatTheUserHasMade(t *testing.T) {
	j := newJob(t, files{"out/old": "1", "elsewhere/new": "hers"})
	j.crash(files{"log": "1"})
	check(t, files{"out": "->elsewhere"}.writeIn(j.folder))
	j.wantUnpublished(j.finish(t.Context(), files{"out/new": "2", "log": "1"}), "out/new")
	j.want(files{"out": "->elsewhere", "elsewhere/new": "hers", "log": "1"})
}

func TestAProgramsFileThatAnotherHasOverwrittenIsKeptAndNamed(t *testing.T) {
	j := newJob(t, nil)
	j.crash(nil)
	j.editLater(files{"energy": "another's"})
	w := j.start(nil)
	defer w.Close()
	check(t, files{"energy": "the job's"}.writeIn(w.Site().Working))
	w.Restored(j.in("energy"), true)
	j.wantUnpublished(w.Publish(t.Context()), "energy")
	j.wantKept(files{"ours": "the job's", "theirs": "another's"})
}

func TestWhatAListingPassesOverIsPublishedToo(t *testing.T) {
	if !asAnotherUser(t) {
		return
	}
	j := newJob(t, nil)
	j.crash(files{"log": "1"})
	w := j.start(files{"all/reprise-job-9/counts": "1", "closed/counts": "2"})
	j.publish(w, os.Chmod(w.Site().Working+"/closed", 0o444))
	check(t, os.Chmod(j.in("closed"), 0o755))
	if got := filesIn(j.folder, true); got["all/reprise-job-9/counts"] != "1" || got["closed/counts"] != "2" {
		t.Fatalf("the folder has %q", got)
	}
}

func TestACopyInTheCacheOutlastsItsJob(t *testing.T) {
	if !asAnotherUser(t) {
		return
	}
	j := newJob(t, files{"out/log": "0"})
	check(t, os.Chmod(j.folder, 0o555))
	j.crash(files{"out/log": "1"})
	j.start(files{"out/shots": "the only copy"}).Close()
	if kept := j.store.Forget(); len(kept) != 1 || filesIn(kept[0], true)["out/shots"] != "the only copy" {
		t.Fatalf("what stays is %q", kept)
	}
}

func TestALargeFileIsCopiedBeforeTheScriptChangesIt(t *testing.T) {
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"large": "12345", "unused": "54321"})
	j.crash(files{"log": "1"})
	w := j.start(nil)
	check(t, w.Unshare(j.in("large"), Updates))
	j.write(w, files{"large": "6", "log": "1"})
	j.want(files{"large": "12345", "unused": "54321", "log": "1"})
	j.publish(w, os.Remove(j.in("unused")))
	j.want(files{"large": "6", "log": "1"})
	j.wantKept(files{"large": "12345"})
}

func TestASupersededStartPublishesNothing(t *testing.T) {
	j := newJob(t, files{"thesis": "1"})
	j.crash(files{"log": "1"})
	earlier, later := j.start(files{"log": "12"}), j.start(files{"log": "13"})
	defer earlier.Close()
	if err := earlier.Publish(t.Context()); !errors.Is(err, ErrSuperseded) {
		t.Fatalf("publishing says %v", err)
	}
	j.want(files{"thesis": "1", "log": "1"})
	j.publish(later)
	j.want(files{"thesis": "1", "log": "13"})
}

func TestACopyHasTheTimesOfFoldersAndLinks(t *testing.T) {
	j := newJob(t, files{"may/gain": "1", "latest": "->may"})
	setTime(j.in("may"), 5e9)
	setTime(j.in("latest"), 6e9)
	j.crash(files{"may/more": "1"})
	w := j.start(nil)
	defer w.Close()
	if folder, link := versionOf(w.Site().Working+"/may"), versionOf(w.Site().Working+"/latest"); folder.Modified != 5e9 || link.Modified != 6e9 {
		t.Fatalf("they have %d and %d", folder.Modified, link.Modified)
	}
}

func TestADamagedCacheNeverReachesTheScript(t *testing.T) {
	j := newJob(t, files{"offset": "1111"})
	j.crash(files{"log": "1"})
	damage := func(name, was, is string) {
		path := filepath.Join(j.store.path(shortHash(j.folder)), name)
		text, err := os.ReadFile(path)
		check(t, errors.Join(err, os.WriteFile(path, bytes.Replace(text, []byte(was), []byte(is), 1), 0o600)))
	}
	damage("pack", "1111", "1113")
	w := j.start(nil)
	if got := filesIn(w.Site().Working, true); got["offset"] != "1111" {
		t.Fatalf("the script finds %q", got)
	}
	w.Close()
	damage("listing", "offset", "offsat")
	if _, err := j.open(); !errors.As(err, new(*NoBaseline)) {
		t.Fatalf("the resume says %v", err)
	}
}

func TestOnlyTheFileThatAScriptMissedIsAdmitted(t *testing.T) {
	j := newJob(t, nil)
	j.crash(nil, func() error { return files{"results.csv": "1", "reference/results.csv": "5"}.writeIn(j.folder) })
	w := j.start(nil)
	_, err := w.Misses("FileNotFoundError: [Errno 2] No such file or directory: 'reference/results.csv'")
	check(t, err)
	w.Close()
	w = j.start(nil)
	defer w.Close()
	if got := filesIn(w.Site().Working, true); len(got) != 1 || got["reference/results.csv"] != "5" {
		t.Fatalf("the script finds %q", got)
	}
}

func TestAWriteThatLeavesAFilesTimeIsSeen(t *testing.T) {
	j := newJob(t, files{"counts": "0"})
	j.crash(files{"log": "1"})
	w := j.start(files{"counts": "4", "log": "1"})
	setTime(w.Site().Working+"/counts", versionOf(j.in("counts")).Modified)
	j.publish(w)
	j.want(files{"counts": "4", "log": "1"})
}

func TestARecordedFileIsNotRemovedThroughALink(t *testing.T) {
	j := newJob(t, files{"raw/day": "1", "job": "/", "job/data": "->../raw"})
	RemoveRecorded(j.in("job"), "data/day", func(string) bool { return true })
	j.want(files{"raw/day": "1", "job/data": "->../raw"})
}

func TestTooManyRepositoriesAreLinkedAndNotMounted(t *testing.T) {
	repositories := files{}
	for n := range maxMounts + 1 {
		repositories[fmt.Sprint(n, "/.git")] = "/"
	}
	j := newJob(t, repositories)
	j.crash(files{"log": "1"})
	w := j.start(nil)
	defer w.Close()
	if len(w.Binds()) > 0 || versionOf(w.ScriptsSite().Working+"/7/.git").Link != j.in("7/.git") {
		t.Fatalf("it has %d mounts", len(w.Binds()))
	}
}

func TestALargeFileThatTheScriptHasOpenChangesOnlyOnceAVersionIsAside(t *testing.T) {
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"large": "12345"})
	j.crash(files{"log": "1"})
	w := j.start(nil)
	defer w.Close()
	reader, err := os.Open(w.Site().Working + "/large")
	check(t, errors.Join(err, w.Unshare(j.in("large"), Updates)))
	defer reader.Close()
	j.write(w, files{"large": "6"})
	if seen, err := io.ReadAll(reader); string(seen) != "6" {
		t.Fatalf("the reader has %q, with the error %v", seen, err)
	}
	j.wantKept(files{"large": "12345"})
}

func TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion(t *testing.T) {
	knownbug.Fails(t, "large is destroyed")
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"large": "12345"})
	j.crash(files{"log": "1"})
	j.start(files{"large": "6"}).Close()
	j.wantKept(files{"large": "12345"})
}

func TestALaterJobIsBlamedOnlyForAFileThatItMayHaveOverwritten(t *testing.T) {
	for _, c := range []struct {
		during, after files
		isWithheld    bool
	}{{after: files{"seen": "9\n"}}, {during: files{"seen": "1\n2\n3\n4\n"}}, {during: files{"seen": "9\n"}, isWithheld: true}} {
		j := newJob(t, nil)
		j.crash(files{"log": "1"})
		(&job{T: t, folder: j.folder, store: StoreOf(j.store.cache, 8, time.Unix(1, 0))}).crash(c.during)
		check(t, c.after.writeIn(j.folder))
		w := j.start(nil)
		check(t, files{"seen": "2\n4\n"}.writeIn(w.Site().Working))
		w.Restored(j.in("seen"), false)
		if err := w.Publish(t.Context()); (err != nil) != c.isWithheld {
			t.Errorf("with %v, publishing says %v", c, err)
		}
		w.Close()
		j.wantKept(files{"ours": "2\n4\n"})
	}
}

func TestRepositoriesThatTakeEachOthersNamesGoWithTheirFolders(t *testing.T) {
	for script, wanted := range map[string]files{
		"b>c a>b":     {"b/.git/HEAD": "a", "c/.git/HEAD": "b"},
		"a>0 b>a":     {"0/.git/HEAD": "a", "a/.git/HEAD": "b"},
		"b> a>b":      {"b/.git/HEAD": "a"},
		"a>c b>a c>b": {"a/.git/HEAD": "b", "b/.git/HEAD": "a"},
	} {
		j := newJob(t, files{"a/.git/HEAD": "a", "b/.git/HEAD": "b"})
		j.crash(files{"log": "1"})
		w := j.start(files{"log": "1"})
		for move := range strings.FieldsSeq(script) {
			if from, to, _ := strings.Cut(move, ">"); to == "" {
				check(t, os.RemoveAll(filepath.Join(w.Site().Working, from)))
			} else {
				check(t, os.Rename(filepath.Join(w.Site().Working, from), filepath.Join(w.Site().Working, to)))
			}
		}
		j.publish(w)
		wanted["log"] = "1"
		j.want(wanted)
		j.wantKept(files{"a": "a", "b": "b"})
	}
}

func TestAProgramThatCannotWaitMayOpenALargeFileForWriting(t *testing.T) {
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	j := newJob(t, files{"large": "12345"})
	j.crash(files{"log": "1"})
	w := j.start(files{"log": "1"})
	file, err := os.OpenFile(w.Site().Working+"/large", os.O_RDWR|syscall.O_NONBLOCK, 0)
	if j.publish(w, err, file.Close()); len(filesIn(j.folder, true)) != 2 {
		t.Fatalf("the folder has %q", filesIn(j.folder, true))
	}
}

func TestAStartThatIsCutOffHearsOfALaterOneWithAnotherCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJob(t, files{"thesis": "1"})
		first := j.start(nil)
		defer first.Close()
		first.start.IsCutOff = func() bool { return true }
		ctx, stop := context.WithCancelCause(t.Context())
		defer stop(nil)
		go first.Watch(ctx, stop)
		later, err := Open(StoreOf(t.TempDir(), 7, time.Unix(1, 0)), Start{
			Site: Site{j.folder, j.folder}, Turn: 2, InPlace: true, Past: func(func(string) bool) Past { return Past{HasRun: true} },
		})
		check(t, err)
		defer later.Close()
		if !errors.Is(context.Cause(ctx), ErrSuperseded) || len(filesIn(j.folder, true)) != 1 {
			t.Fatalf("the first has ended with %v, and the folder has %q", context.Cause(ctx), filesIn(j.folder, true))
		}
	})
}

func TestALargeFileInMemoryIsComparedByItsBytes(t *testing.T) {
	if !isInMemory("/dev/shm") {
		t.Skip("this system has no folder in memory")
	}
	defer func(usual int64) { keptBytes = usual }(keptBytes)
	keptBytes = 3
	t.Setenv("TMPDIR", "/dev/shm")
	t.Setenv("GOTMPDIR", "/dev/shm")
	j := newJob(t, files{"large": "12345"})
	first := versionOf(j.in("large")).Modified
	j.crash(files{"large": "62345"})
	setTime(j.in("large"), first)
	if _, err := j.open(); err == nil || !strings.Contains(err.Error(), "large has changed") {
		t.Fatalf("the resume says %v", err)
	}
}
