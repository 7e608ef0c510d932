package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	diskBytes = 4 << 30
	// nearlyFull is less room than a journal node keeps in reserve.
	nearlyFull = 100 << 20
	// shrinkTries allows for a node that writes between measuring its disk and shrinking it.
	shrinkTries   = 100
	copyTries     = 20
	flipsPerFile  = 2
	backUpsFolder = "backup"
)

// Mount gives each node of a cluster that has not started a disk of its own, in memory.
// That takes Linux and the right to mount. Call unmount once the nodes have stopped, also after an error.
func Mount(cluster *local.Cluster) (unmount func() error, err error) {
	var mounted []model.NodeID
	unmount = func() error {
		// A node counts as stopped once it lets go of its folder's lock, a moment before its last file is closed.
		return forEach(mounted, func(id model.NodeID) error { return command("umount", "--lazy", cluster.DataDir(id)) })
	}
	return unmount, forEach(cluster.Nodes(), func(id model.NodeID) error {
		if err := os.MkdirAll(cluster.DataDir(id), 0o755); err != nil {
			return err
		}
		if err := command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", diskBytes), "tmpfs", cluster.DataDir(id)); err != nil {
			return fmt.Errorf("%w; filling disks takes the right to mount, so run as root or leave those faults out", err)
		}
		mounted = append(mounted, id)
		return nil
	})
}

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(output))
	}
	return nil
}

func (s *Stage) resize(id model.NodeID, size uint64) error {
	return command("mount", "-o", fmt.Sprint("remount,size=", size), s.Cluster.DataDir(id))
}

// whileFull leaves the nodes' disks only so much room while a function runs.
func (s *Stage) whileFull(nodes []model.NodeID, room uint64, meanwhile func()) error {
	err := forEach(nodes, func(id model.NodeID) (err error) {
		for try := range uint64(shrinkTries) {
			var disk syscall.Statfs_t
			if err := syscall.Statfs(s.Cluster.DataDir(id), &disk); err != nil {
				return err
			}
			if err = s.resize(id, (disk.Blocks-disk.Bfree+1+try*try)*uint64(disk.Bsize)+room); err == nil {
				break
			}
		}
		return err
	})
	if err == nil {
		meanwhile()
	}
	return errors.Join(err, forEach(nodes, func(id model.NodeID) error { return s.resize(id, diskBytes) }))
}

// empty keeps the folder itself, which may be a mount point.
func (s *Stage) empty(id model.NodeID) error {
	entries, err := os.ReadDir(s.Cluster.DataDir(id))
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.Cluster.DataDir(id), entry.Name())))
	}
	return err
}

// backUp copies a running node's folder as a snapshot of its disk would.
func (s *Stage) backUp(id model.NodeID) error {
	if err := s.Cluster.Signal(id, syscall.SIGSTOP); err != nil {
		return err
	}
	return errors.Join(copyStill(s.Cluster.Resolve(backUpsFolder), os.DirFS(s.Cluster.DataDir(id))), s.Cluster.Signal(id, syscall.SIGCONT))
}

// copyStill copies a folder again until nothing has changed meanwhile. A process that has been told to stop takes a moment to do so.
func copyStill(to string, from fs.FS) (err error) {
	for range copyTries {
		before, listErr := listing(from)
		err = errors.Join(listErr, os.RemoveAll(to), os.CopyFS(to, from))
		after, listErr := listing(from)
		if err = errors.Join(err, listErr); err == nil && before == after {
			return nil
		}
	}
	return errors.Join(errors.New("the folder of a stopped node keeps changing"), err)
}

func listing(folder fs.FS) (string, error) {
	var all strings.Builder
	err := fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			fmt.Fprintln(&all, path, info.Size(), info.ModTime().UnixNano())
		}
		return err
	})
	return all.String(), err
}

func (s *Stage) restore(id model.NodeID) error {
	backUp := s.Cluster.Resolve(backUpsFolder)
	return errors.Join(s.empty(id), os.CopyFS(s.Cluster.DataDir(id), os.DirFS(backUp)), os.RemoveAll(backUp))
}

// flipBytes damages about half of a node's files, whatever they are.
func (s *Stage) flipBytes(id model.NodeID) error {
	return filepath.WalkDir(s.Cluster.DataDir(id), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && s.Random.IntN(2) == 0 {
			err = s.flipIn(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A running node removed it.
		}
		return err
	})
}

// flipIn damages what has been written in a file, and the zeros after that.
func (s *Stage) flipIn(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var places []int
	written := len(bytes.TrimRight(content, "\x00"))
	for range min(written, flipsPerFile) {
		places = append(places, s.Random.IntN(written))
	}
	if zeros := len(content) - written; zeros > 0 {
		places = append(places, written+s.Random.IntN(zeros))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, at := range places {
		_, writeErr := file.WriteAt([]byte{content[at] ^ 1<<s.Random.IntN(8)}, int64(at))
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, file.Close())
}
