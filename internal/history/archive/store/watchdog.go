package store

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// A folder's server that hangs, as with a hard NFS mount, returns no error, and no context ends a call to it. So each call
// runs beside its caller, who leaves it behind if the folder is silent. A long call does not show that, since a large object
// may take minutes to sync; a probe that needs next to no work does. What is left behind may take effect later, as the
// call of a paused process may.

const (
	// beat is how long a call runs before a probe begins. A probe counts beats, so a pause of this process is only one.
	beat = 250 * time.Millisecond
	// A probe is late after lateBeats, and its folder is silent after silentBeats.
	lateBeats, silentBeats = 8, 80
	// awaitedBeats take the place of silentBeats for a call that is Awaited.
	awaitedBeats = int(answerWithin / beat)
	// lingerBeats is how long a caller whose context has ended waits for a folder that answers.
	lingerBeats = 40
	// rarestBeats make a quarter of an hour.
	rarestBeats = 3600
	endless     = math.MaxInt
)

// ProbedKey names the small object that a probe reads.
const ProbedKey = "cluster"

// ErrHung marks a call that was left behind, or not made, since its folder is silent.
var ErrHung = errors.New("the folder does not answer; check its mount and its server")

type awaitedKey struct{}

// Awaited returns a context whose reads give up on a silent folder as soon as on a silent bucket.
func Awaited(ctx context.Context) context.Context { return context.WithValue(ctx, awaitedKey{}, true) }

func patienceOf(ctx context.Context) int {
	if ctx.Value(awaitedKey{}) != nil {
		return awaitedBeats
	}
	return silentBeats
}

// watchdog tells whether a folder answers.
type watchdog struct {
	folder string

	mu      sync.Mutex
	probing bool
	// beats is how long the probe has waited.
	beats int
}

// waited returns the beats for which a probe has had no answer. If probe is set, it begins one unless one is under way.
func (w *watchdog) waited(probe bool) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if probe && !w.probing {
		w.probing = true
		go w.probe(touch, mountTable)
	}
	return w.beats
}

// touch returns once the folder has answered. An error is an answer too. A client may have the file in its cache, but not the free space.
func touch(folder string) {
	_ = syscall.Statfs(folder, new(syscall.Statfs_t))
	_, _ = os.ReadFile(filepath.Join(folder, ProbedKey))
}

// mountTable asks no mount. It is empty where the system has no such file.
func mountTable() string {
	table, _ := os.ReadFile(presentMounts)
	return string(table)
}

func (w *watchdog) probe(touch func(folder string), mounts func() string) {
	answered := make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	triedAt, triedUnder := 0, ""
	for probing, beats, next := true, 1, 1; probing; beats++ {
		// A new mount may hide one that never answers. Each try that hangs holds a thread, so under the same mounts each waits twice as long.
		if beats == next {
			next += min(max(beats, silentBeats), rarestBeats)
			if table := mounts(); beats >= 2*triedAt || table != triedUnder {
				triedAt, triedUnder = beats, table
				go func() {
					touch(w.folder)
					answer()
				}()
			}
		}
		select {
		case <-answered:
			probing, beats = false, 0
		case <-time.After(beat):
		}
		w.mu.Lock()
		w.probing, w.beats = probing, beats
		w.mu.Unlock()
	}
}

// ask makes a call, which must share nothing that its caller changes afterwards.
func ask[T any](ctx context.Context, w *watchdog, call func() (T, error)) (T, error) {
	return askWithin(ctx, w, patienceOf(ctx), call)
}

// askWithin gives up once the probe has waited for so many beats.
func askWithin[T any](ctx context.Context, w *watchdog, patience int, call func() (T, error)) (none T, _ error) {
	// Each call that is left behind holds a thread, so a silent folder gets no more.
	if w.waited(false) >= patience {
		return none, ErrHung
	}
	var (
		result T
		done   = make(chan error, 1)
	)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	for lingered := 0; lingered < lingerBeats; {
		select {
		case err := <-done:
			gotOn(ctx)
			return result, err
		case <-time.After(beat):
		}
		if ctx.Err() != nil {
			patience, lingered = lateBeats, lingered+1
		}
		if w.waited(true) >= patience {
			break
		}
	}
	return none, ErrHung
}

// try is ask for a call without a result.
func (w *watchdog) try(ctx context.Context, call func() error) error {
	return w.within(ctx, patienceOf(ctx), call)
}

// do sees a step of a write through for as long as its context lasts. A server that takes one request at a time is silent while it works, and would never finish a write that was begun again.
func (w *watchdog) do(ctx context.Context, call func() error) error {
	return w.within(ctx, endless, call)
}

func (w *watchdog) within(ctx context.Context, patience int, call func() error) error {
	_, err := askWithin(ctx, w, patience, func() (struct{}, error) { return struct{}{}, call() })
	return err
}
