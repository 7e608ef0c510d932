package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"gocloud.dev/blob"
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
	// lingerBeats is how long a caller whose context has ended waits for a folder that answers.
	lingerBeats = 40
)

// ErrHung marks a call that was left behind, or not made, since its folder is silent.
var ErrHung = errors.New("the folder does not answer; check its mount and its server")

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
		go w.probe()
	}
	return w.beats
}

func (w *watchdog) probe() {
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		// An error is an answer too. A client may have the file in its cache, but not the free space.
		_ = syscall.Statfs(w.folder, new(syscall.Statfs_t))
		_, _ = os.ReadFile(filepath.Join(w.folder, ownerKey))
	}()
	for probing, beats := true, 1; probing; beats++ {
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

// ask makes a call, which must share nothing that its caller changes afterwards. Without a watchdog, the call heeds the context itself.
func ask[T any](ctx context.Context, w *watchdog, call func() (T, error)) (none T, _ error) {
	if w == nil {
		return call()
	}
	// Each call that is left behind holds a thread, so a silent folder gets no more.
	if w.waited(false) >= silentBeats {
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
			return result, err
		case <-time.After(beat):
		}
		patience := silentBeats
		if ctx.Err() != nil {
			patience, lingered = lateBeats, lingered+1
		}
		if w.waited(true) >= patience {
			break
		}
	}
	return none, ErrHung
}

// do is ask for a call without a result.
func (w *watchdog) do(ctx context.Context, call func() error) error {
	_, err := ask(ctx, w, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// store is a bucket whose calls below end even if it is a folder that hangs. Any other call to a folder belongs inside ask.
type store struct {
	*blob.Bucket
	watchdog *watchdog
}

// Close leaves a folder's bucket alone: it holds nothing, and would wait for the calls that were left behind.
func (s *store) Close() error {
	if s.watchdog != nil {
		return nil
	}
	return s.Bucket.Close()
}

// Exists is the bucket's.
func (s *store) Exists(ctx context.Context, key string) (bool, error) {
	return ask(ctx, s.watchdog, func() (bool, error) { return s.Bucket.Exists(ctx, key) })
}

// Download is the bucket's. It does not use the writer after it has returned.
func (s *store) Download(ctx context.Context, key string, to io.Writer, options *blob.ReaderOptions) error {
	lent := &lentWriter{to: to}
	defer lent.takeBack()
	return s.watchdog.do(ctx, func() error { return s.Bucket.Download(ctx, key, lent, options) })
}

type lentWriter struct {
	mu sync.Mutex
	to io.Writer
}

func (l *lentWriter) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.to.Write(data)
}

// ReadFrom spares the bucket a buffer of 1 MiB for each object. The wrappers keep each side from calling the other back.
func (l *lentWriter) ReadFrom(from io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{l}, struct{ io.Reader }{from})
}

func (l *lentWriter) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.to = io.Discard
}

// newUpload is NewWriter for an object that is written piece by piece.
func (s *store) newUpload(ctx context.Context, key string, options *blob.WriterOptions) (io.WriteCloser, error) {
	object, err := ask(ctx, s.watchdog, func() (*blob.Writer, error) { return s.NewWriter(ctx, key, options) })
	if err != nil || s.watchdog == nil {
		return object, err
	}
	return &folderUpload{ctx: ctx, watchdog: s.watchdog, object: object}, nil
}

type folderUpload struct {
	ctx      context.Context
	watchdog *watchdog
	// mu makes Close follow a write that was left behind.
	mu     sync.Mutex
	object *blob.Writer
}

func (u *folderUpload) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return ask(u.ctx, u.watchdog, func() (int, error) {
		u.mu.Lock()
		defer u.mu.Unlock()
		return u.object.Write(data)
	})
}

// Close begins even if the folder is silent, so that the temporary file goes once it answers.
func (u *folderUpload) Close() error {
	closed := make(chan error, 1)
	go func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		closed <- u.object.Close()
	}()
	return u.watchdog.do(u.ctx, func() error { return <-closed })
}
