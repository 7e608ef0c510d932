package script

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// localFile is one on this machine that has been hashed.
type localFile struct {
	*client.Content
	path       string
	executable bool
}

func readLocal(path string) (localFile, error) {
	found, err := os.Stat(path)
	if err != nil {
		return localFile{}, err
	} else if !found.Mode().IsRegular() {
		return localFile{}, fmt.Errorf("%s is not a plain file", path)
	}
	content, err := client.NewContent(path, reopened(path), found.Size())
	return localFile{content, path, found.Mode()&0o100 != 0}, err
}

// reopened is a path that is opened for each read, since a bundle may have more files than can be open.
type reopened string

func (path reopened) ReadAt(data []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(data, offset)
}

func copyChecked(path, hash string, to io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return record.CopyChecked(to, file, hash, fmt.Errorf("%s has changed since the job was submitted", path))
}

// upload gives a job the bundle's files. Those of a record have been unpacked in a folder.
func (b *Bundle) upload(ctx context.Context, api *client.Client, job uint64, folder string, o Options) (err error) {
	var contents []*client.Content
	for _, file := range b.Manifest.Files {
		local, isHere := b.here[file.SHA256]
		if !isHere {
			if local, err = readLocal(filepath.Join(folder, file.Name)); err != nil {
				return err
			}
		}
		contents = append(contents, local.Content)
	}
	return o.upload(ctx, api, job, contents...)
}

func (o Options) upload(ctx context.Context, api *client.Client, job uint64, contents ...*client.Content) error {
	report, end := o.progress("saved")
	defer end()
	return api.Upload(ctx, job, report, contents...)
}

// RefusalOf returns the cluster's reason if it will not take a file, and otherwise nil.
func RefusalOf(err error) *connect.Error {
	if refused, is := errors.AsType[*connect.Error](err); is && (refused.Code() == connect.CodeResourceExhausted || refused.Code() == connect.CodeFailedPrecondition) {
		return refused
	}
	return nil
}

func (o Options) progress(done string) (report func(done, total uint64), end func()) {
	if o.Progress == nil {
		return func(_, _ uint64) {}, func() {}
	}
	return o.Progress(done)
}

// meter returns a writer that shows how many of so many bytes it has had.
func (o Options) meter(done string, total int64) (_ io.Writer, end func()) {
	report, end := o.progress(done)
	return &Meter{Report: report, Total: uint64(total)}, end
}

// Meter reports the bytes that are written to it. It is safe for concurrent use.
type Meter struct {
	Report func(done, total uint64)
	Total  uint64

	mu   sync.Mutex
	done uint64
}

func (m *Meter) Write(data []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += uint64(len(data))
	m.Report(m.done, m.Total)
	return len(data), nil
}

// boundedWriter holds a file to the size that its record states, by which room was found for it.
type boundedWriter struct {
	io.Writer
	left int64
}

func (w *boundedWriter) Write(data []byte) (int, error) {
	if w.left -= int64(len(data)); w.left < 0 {
		return 0, errors.New("a file is larger than the job's record says")
	}
	return w.Writer.Write(data)
}

// A runner leaves sparedBytes of its disk, which may be a journal's too, to all but the first smallBytes of each file.
const sparedBytes, smallBytes = 1 << 30, 64 << 10

// sparingWriter writes a file in a runner's folder. It looks at each write, since other scripts' files may be arriving too.
type sparingWriter struct {
	io.Writer
	folder  string
	written int
}

func (w *sparingWriter) Write(data []byte) (int, error) {
	var room syscall.Statfs_t
	if w.written += len(data); w.written > smallBytes && syscall.Statfs(w.folder, &room) == nil && room.Bavail*uint64(room.Bsize) < sparedBytes {
		return 0, errors.New("its runner's disk is too full for its files")
	}
	return w.Writer.Write(data)
}
