package process

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxRequestBytes leaves room for the largest batch.
	maxRequestBytes = 256 << 20
	connectionBytes = 64 << 10
	// A socket's path has about a hundred bytes at most.
	maxTempDirBytes = 64
	watchAfter      = 50 * time.Millisecond
	socketFolder    = "reprise-script-"
)

// requests serves a script's client, which sends a request after its length, and waits for a line. Each of its threads has a connection.
type requests struct {
	folder   string
	listener net.Listener
	stop     context.CancelFunc
	tasks    sync.WaitGroup
	// bytes is what the script's connections and open requests hold of this process's memory.
	bytes atomic.Int64
}

// guardedHost fails a script whose request makes the host panic, since a runner has others' scripts too.
type guardedHost struct {
	Host
	fail context.CancelCauseFunc
}

func (g guardedHost) Answer(ctx context.Context, request []byte, file *os.File) []byte {
	defer func() {
		if cause := recover(); cause != nil {
			g.fail(Exceeded(fmt.Sprintf("the script made a request that its host could not answer: %v", cause)))
		}
	}()
	return g.Host.Answer(ctx, request, file)
}

func listen(ctx context.Context, output *output, host Host) (r *requests, err error) {
	r, parent := new(requests), os.TempDir()
	if len(parent) > maxTempDirBytes || !filepath.IsAbs(parent) {
		parent = "/tmp"
	}
	if r.folder, err = os.MkdirTemp(parent, socketFolder); err != nil {
		return nil, err
	}
	if r.listener, err = net.Listen("unix", r.path()); err != nil {
		return nil, errors.Join(err, os.Remove(r.folder))
	}
	// Connections outlive the script, so that it never acts on their end.
	ctx, r.stop = context.WithCancel(context.WithoutCancel(ctx))
	r.tasks.Go(func() {
		defer r.listener.Close()
		for {
			connection, err := r.listener.Accept()
			if err != nil {
				return
			}
			r.tasks.Go(func() { r.serve(ctx, connection, output, host) })
		}
	})
	return r, nil
}

func (r *requests) path() string { return filepath.Join(r.folder, "host") }

func (r *requests) serve(ctx context.Context, connection net.Conn, output *output, host Host) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var held int64
	hold := func(bytes int64) {
		r.bytes.Add(bytes - held)
		held = bytes
	}
	defer hold(0)
	passing := &passingReader{connection: connection.(*net.UnixConn)}
	defer passing.hold(nil)
	for reader := bufio.NewReader(passing); ; {
		hold(connectionBytes)
		request, err := readRequest(reader, hold)
		if err != nil {
			return
		}
		file := passing.take()
		// Only a slow answer is worth the waking of another thread, to see whether the asker hangs up.
		watched := make(chan struct{})
		watch := time.AfterFunc(watchAfter, func() {
			defer close(watched)
			if _, err := reader.Peek(1); err != nil {
				hangUp()
			}
		})
		output.drain()
		if response := host.Answer(ctx, request, file); response != nil {
			_, _ = connection.Write(append(response, '\n')) // The asker may be gone.
		}
		_ = file.Close() // It may be nil.
		if !watch.Stop() {
			<-watched
		}
	}
}

// passingReader keeps the last open file that has come with a connection's bytes.
type passingReader struct {
	connection *net.UnixConn
	control    [64]byte
	file       *os.File
}

func (r *passingReader) Read(data []byte) (int, error) {
	n, controlBytes, _, _, err := r.connection.ReadMsgUnix(data, r.control[:])
	if err != nil {
		return 0, err
	} else if n == 0 {
		return 0, io.EOF
	}
	messages, err := syscall.ParseSocketControlMessage(r.control[:controlBytes])
	for i := range messages {
		passed, _ := syscall.ParseUnixRights(&messages[i]) // A message of another kind has none.
		for _, fd := range passed {
			r.hold(os.NewFile(uintptr(fd), "the script's file"))
		}
	}
	return n, err
}

func (r *passingReader) hold(file *os.File) {
	_ = r.file.Close() // It may be nil.
	r.file = file
}

func (r *passingReader) take() (file *os.File) {
	file, r.file = r.file, nil
	return file
}

func readRequest(reader io.Reader, hold func(bytes int64)) ([]byte, error) {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxRequestBytes {
		return nil, bufio.ErrTooLong
	}
	hold(connectionBytes + int64(size))
	request := make([]byte, size)
	_, err := io.ReadFull(reader, request)
	return request, err
}

func (r *requests) close() {
	r.stop()
	_ = errors.Join(r.listener.Close(), os.RemoveAll(r.folder)) // At worst an empty folder stays.
	r.tasks.Wait()
}
