package node

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// sharedMemory outlives a process. Unlike a disk, it never comes back with older content, from a copy or after a loss of power.
const sharedMemory = "/dev/shm"

// tmpfsMagic is the type by which Linux knows such memory. In a chroot, that folder may be on a disk.
const tmpfsMagic = 0x01021994

// traceFile is an agent.Trace. Its lock shows that the last writer has ended.
type traceFile struct {
	file *os.File
	left [16]byte
	// inode masks the incarnation, so that a copy of the file names none.
	inode uint64
}

func (o *Options) ownTrace() (*traceFile, error) {
	var system unix.Statfs_t
	if unix.Statfs(sharedMemory, &system) != nil || system.Type != tmpfsMagic {
		return nil, errors.New(sharedMemory + " is not shared memory")
	}
	folder, _ := filepath.Abs(o.DataDir) // If two agents get one name, the grid ignores the trace that is another's.
	return openTrace(fmt.Sprintf("%s/reprise-%s-%.12x", sharedMemory, o.ID, sha256.Sum256([]byte(folder))))
}

func openTrace(path string) (*traceFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	t := &traceFile{file: file}
	if err := t.take(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}

func (t *traceFile) take() error {
	var stat unix.Stat_t
	if err := errors.Join(unix.Flock(int(t.file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.Fstat(int(t.file.Fd()), &stat)); err != nil {
		return err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 || stat.Nlink != 1 {
		return fmt.Errorf("%s is not this user's alone", t.file.Name())
	}
	t.inode = stat.Ino
	if _, err := t.file.ReadAt(t.left[:], 0); errors.Is(err, io.EOF) {
		clear(t.left[:])
	} else if err != nil {
		return err
	}
	_, err := t.file.WriteAt(t.left[:], 0) // No later write needs room.
	return err
}

// closeAfter also removes the trace of an agent that has left in order, since that has told the grid.
func (t *traceFile) closeAfter(ctx context.Context) {
	if ctx.Err() != nil && !errors.Is(context.Cause(ctx), ErrDevicesLost) {
		_ = os.Remove(t.file.Name()) // One that stays is still true.
	}
	t.file.Close()
}

func (t *traceFile) Left() *journalpb.Started {
	if t.left == [16]byte{} {
		return nil
	}
	return &journalpb.Started{Incarnation: binary.LittleEndian.Uint64(t.left[:]) ^ t.inode, ThroughEpoch: binary.LittleEndian.Uint64(t.left[8:])}
}

func (t *traceFile) Write(s *journalpb.Started) error {
	_, err := t.file.WriteAt(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.Incarnation^t.inode), s.ThroughEpoch), 0)
	return err
}
