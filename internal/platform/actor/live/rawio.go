package live

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// rawOf returns nil if conn is not a socket of the system's.
func rawOf(conn net.Conn) syscall.RawConn {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// readerOf returns what reads conn by way of readSocket.
func readerOf(conn net.Conn) io.Reader {
	r := &rawReader{raw: rawOf(conn)}
	if r.raw == nil {
		return conn
	}
	r.try = func(fd uintptr) (done bool) {
		r.n, r.err = readSocket(fd, r.into)
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	return r
}

// rawReader holds the state of a Read, which spares each one an allocation.
type rawReader struct {
	raw  syscall.RawConn
	try  func(fd uintptr) (done bool)
	into []byte
	n    int
	err  error
}

func (r *rawReader) Read(p []byte) (int, error) {
	r.into = p
	switch err := r.raw.Read(r.try); {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}
