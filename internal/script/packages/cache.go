package packages

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/internal/script/workspace"
)

// cache is a folder that any number of processes may share. Each entry KEY/ has a file KEY.lock, which is locked by those who use it,
// has its size once it is whole, and has the time of its last use.
type cache struct {
	folder string
	limit  int64
}

const (
	lockEnding = ".lock"
	lockPause  = 20 * time.Millisecond
)

// keyOf differs after a reboot. So no entry needs to be synced, since none is used after a power cut.
func keyOf(parts ...string) string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has one.
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(boot, "%q", parts)))[:32]
}

// entry stays until it is closed.
type entry struct {
	folder string
	lock   *os.File
}

// tryLock returns nil if another is in the way.
func (c cache) tryLock(key string, how int) (*entry, error) {
	folder := filepath.Join(c.folder, key)
	file, err := os.OpenFile(folder+lockEnding, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); err == nil {
		held, _ := file.Stat()
		if named, _ := os.Stat(file.Name()); os.SameFile(held, named) { // It may have been evicted meanwhile.
			return &entry{folder, file}, nil
		}
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return nil, cmp.Or(err, file.Close())
}

// sizeOf returns 0 for an entry that is not whole.
func sizeOf(folder string) (size int64) {
	text, _ := os.ReadFile(folder + lockEnding) // It may just have gone.
	if _, err := os.Stat(folder); err == nil {
		_, _ = fmt.Sscan(string(text), &size)
	}
	return size
}

func (e *entry) measure() error {
	_, err := e.lock.WriteAt(fmt.Appendf(nil, "%20d", max(bytesIn(e.folder), 1)), 0)
	return err
}

func (e *entry) close() {
	_ = errors.Join(os.Chtimes(e.lock.Name(), time.Time{}, time.Now()), e.lock.Close()) // Then it is evicted sooner.
}

// clear needs the exclusive lock.
func (e *entry) clear() error { return cmp.Or(e.lock.Truncate(0), workspace.RemoveAll(e.folder)) }

// use returns an entry, which one of those who want it first fills.
func (c cache) use(ctx context.Context, key string, fill func(folder string) error) (*entry, error) {
	if err := os.MkdirAll(c.folder, 0o700); err != nil {
		return nil, err
	}
	for {
		e, err := c.tryLock(key, syscall.LOCK_SH)
		if e != nil && sizeOf(e.folder) > 0 {
			return e, nil
		} else if e != nil {
			e.close()
			e, err = c.tryLock(key, syscall.LOCK_EX)
		}
		if e != nil {
			err = e.fillOnce(fill)
		}
		if err != nil {
			return nil, err
		} else if e != nil {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(lockPause + rand.N(lockPause)):
		}
	}
}

func (e *entry) fillOnce(fill func(folder string) error) (err error) {
	defer e.close()
	if sizeOf(e.folder) > 0 {
		return nil
	} else if err = cmp.Or(e.clear(), os.Mkdir(e.folder, 0o700)); err != nil {
		return err
	} else if err = fill(e.folder); err != nil {
		return cmp.Or(err, e.clear())
	}
	return e.measure()
}

// trim evicts what is not whole, and then what was used longest ago, until the rest has so many bytes or is in use.
func (c cache) trim(limit int64) {
	type listed struct {
		key  string
		size int64
		used time.Time
	}
	var (
		all   []listed
		total int64
	)
	names, _ := os.ReadDir(c.folder) // It may have none.
	for _, name := range names {
		if key, isLock := strings.CutSuffix(name.Name(), lockEnding); isLock {
			if found, err := name.Info(); err == nil {
				all = append(all, listed{key, sizeOf(filepath.Join(c.folder, key)), found.ModTime()})
				total += all[len(all)-1].size
			}
		}
	}
	slices.SortFunc(all, func(a, b listed) int { return a.used.Compare(b.used) })
	for _, it := range all {
		if it.size > 0 && total <= limit {
			continue
		}
		if e, _ := c.tryLock(it.key, syscall.LOCK_EX); e != nil { // The next trim tries again.
			if sizeOf(e.folder) == it.size && e.clear() == nil && os.Remove(e.lock.Name()) == nil {
				total -= it.size
			}
			_ = e.lock.Close()
		}
	}
}

// bytesIn counts the blocks below a folder, and a file with several names once.
func bytesIn(folder string) (sum int64) {
	_ = filepath.WalkDir(folder, func(_ string, it fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // It has just gone.
		} else if found, err := it.Info(); err == nil {
			stat := found.Sys().(*syscall.Stat_t)
			size := max(stat.Blocks*512, stat.Size, 512)
			if !it.IsDir() {
				size /= max(int64(stat.Nlink), 1)
			}
			sum += size
		}
		return nil
	})
	return sum
}
