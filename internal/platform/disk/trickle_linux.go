package disk

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// pieceBytes take a disk about half a millisecond.
const pieceBytes = 512 << 10

// WriteAt sends a file to the disk piece by piece as it is written, and keeps at most two pieces on their way.
// Otherwise all of it would go at once, at its sync or when the system chooses, and the log's next sync would wait behind it. It makes nothing durable.
func (f osFile) WriteAt(data []byte, at int64) (written int, err error) {
	if at < 0 {
		return f.File.WriteAt(data, at)
	}
	for written < len(data) && err == nil {
		var n int
		n, err = f.File.WriteAt(data[written:min(len(data), written+int(pieceBytes-at%pieceBytes))], at)
		if written, at = written+n, at+int64(n); err == nil && at%pieceBytes == 0 {
			err = f.trickle(at - pieceBytes)
		}
	}
	return written, err
}

// trickle sends off a piece, and awaits the one before it.
func (f osFile) trickle(piece int64) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) {
		if failure = unix.SyncFileRange(int(fd), piece, pieceBytes, unix.SYNC_FILE_RANGE_WRITE); failure == nil && piece > 0 {
			failure = unix.SyncFileRange(int(fd), piece-pieceBytes, pieceBytes, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		}
	})
	// The system tells of a failed write only once, so a later sync would succeed.
	if err == nil && failure != nil && !errors.Is(failure, errors.ErrUnsupported) && !errors.Is(failure, unix.EPERM) {
		return &fs.PathError{Op: "sync_file_range", Path: f.Name(), Err: failure}
	}
	return err
}
