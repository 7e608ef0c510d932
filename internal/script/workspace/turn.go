package workspace

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// One start owns a job's folders: the latest that has opened them. It ends the scripts of the others, even if their commands are paused
// or cut off from the cluster, and those publish nothing.

// ErrSuperseded says that a later start has the folders.
var ErrSuperseded = errors.New("a later start of the job has its folders")

const (
	lifelinePrefix = "lifeline-"
	// takeoverPatience bounds the wait for an earlier start that is paused.
	takeoverPatience = 10 * time.Second
	// knockFor is how long a knock stays. Watch looks several times in that.
	knockFor = beat / 2
	glance   = 5 * time.Millisecond
)

// Lifeline returns a path for process.Script.
func (w *Workspace) Lifeline() string { return w.store.path(fmt.Sprint(lifelinePrefix, w.start.Turn)) }

// CheckTurn may return ErrSuperseded.
func (w *Workspace) CheckTurn() error {
	text, _ := os.ReadFile(w.store.path("turn")) // A cache that takes nothing has no other start either.
	if latest, _ := strconv.Atoi(string(text)); latest > w.start.Turn || w.hasHeardKnock.Load() {
		return ErrSuperseded
	}
	return nil
}

// followsAnotherCache reports whether the start before this one may be running where the cache cannot tell it to end.
func (w *Workspace) followsAnotherCache() bool {
	text, _ := os.ReadFile(w.store.path("turn")) // As in CheckTurn.
	latest, _ := strconv.Atoi(string(text))
	return latest < w.start.Turn-1
}

func (w *Workspace) knockName() string { return fmt.Sprint(".", ownName(w.store.job), "-1") }

// knock tells such a start through the folders, which it may share though it is cut off from the cluster.
// The file is gone before this start's script could see it.
func (w *Workspace) knock(isNeeded bool) {
	hasKnocked := false
	for _, r := range w.roots {
		users := &userFolder{top: r.Root}
		users.removeKnock(w.knockName()) // A start that was killed may have left it.
		if isNeeded && users.leaveKnock(w.knockName(), fmt.Sprint(w.store.key, " ", w.start.Turn)) {
			hasKnocked = true
			defer users.removeKnock(w.knockName())
		}
	}
	if hasKnocked {
		time.Sleep(knockFor)
	}
}

// listen makes CheckTurn fail from now on if a later start is knocking.
func (w *Workspace) listen() {
	if w.start.IsCutOff == nil || !w.start.IsCutOff() { // Otherwise the cluster tells it.
		return
	}
	for _, r := range w.roots {
		if folder, err := os.Open(r.Root); err == nil { // NFS then forgets that the name was missing.
			_ = folder.Close() // It was only read.
		}
		text, _ := os.Readlink(filepath.Join(r.Root, w.knockName())) // It is seldom there.
		turn, isOwn := strings.CutPrefix(text, w.store.key+" ")
		if later, _ := strconv.Atoi(turn); isOwn && later > w.start.Turn {
			w.hasHeardKnock.Store(true)
		}
	}
}

// takeOver returns once no other start changes the folders.
func (w *Workspace) takeOver(isStillRunning bool) error {
	if err := w.CheckTurn(); err != nil && isStillRunning { // Otherwise a restore has set the job back.
		return err
	}
	_ = os.WriteFile(w.store.path("turn"), []byte(strconv.Itoa(w.start.Turn)), 0o600) // As in CheckTurn.
	entries, _ := os.ReadDir(w.store.path())                                          // It may have none.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), lifelinePrefix) {
			cutLifeline(filepath.Join(w.store.path(), entry.Name()))
		}
	}
	release, err := w.lockPublishing()
	release()
	return err
}

// cutLifeline waits until nothing reads it. A reader that is paused ends its script as soon as it wakes.
func cutLifeline(path string) {
	for began := time.Now(); time.Since(began) < takeoverPatience/5; time.Sleep(glance) {
		pipe, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			break
		}
		_, _ = unix.Write(pipe, []byte("\n")) // The reader may have just gone.
		_ = unix.Close(pipe)
	}
	_ = os.Remove(path) // It goes with the job's cache at the latest.
}

// lockPublishing waits for a start that is publishing. Once superseded, that stops after its present file.
func (w *Workspace) lockPublishing() (release func(), err error) {
	file, _ := os.OpenFile(w.store.path("publishing"), os.O_RDWR|os.O_CREATE, 0o600) // As in CheckTurn.
	if file == nil {
		return func() {}, nil
	}
	for began := time.Now(); errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK); time.Sleep(glance) {
		if time.Since(began) > takeoverPatience {
			err = errors.New("an earlier `reprise run` of the job is still bringing its files back, or is paused; let it go on or end it, and resume again")
			break
		}
	}
	return func() { _ = file.Close() }, err // It was only locked.
}

// lock says that a command is running the job, until the file is closed. It is nil if the cache takes none.
func (s Store) lock() *os.File {
	file, err := os.OpenFile(s.path("running"), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		_ = unix.Flock(int(file.Fd()), unix.LOCK_SH) // Not every file system has locks.
	}
	return file
}

func (s Store) isRunning() bool {
	file, err := os.OpenFile(s.path("running"), os.O_RDWR, 0)
	if err == nil {
		err = cmp.Or(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), file.Close())
	}
	return errors.Is(err, unix.EWOULDBLOCK)
}
