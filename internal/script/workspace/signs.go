package workspace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Signs decide only which of two versions of a file keeps the name. Both are kept, whatever they say.

const (
	beat = time.Second
	// namesSuffix ends the file to which names.py adds each path that the script changes.
	namesSuffix = ".names"
	changesMark = '+'
)

// signOf returns a file that has the time at which the job began in a folder, and that is touched while it runs there.
func (s Store) signOf(root string) string {
	return filepath.Join(s.cache, "folders", shortHash(root), s.key)
}

// span returns from and until when a sign's job may have changed its folder.
func span(sign string) (from, until int64) {
	text, _ := os.ReadFile(sign) // A missing one spans nothing.
	hasLeft := false
	if _, _ = fmt.Sscan(string(text), &from, &hasLeft); !hasLeft {
		until = int64(2 * beat)
	}
	return from, until + versionOf(sign).Modified
}

// touch never leaves a sign empty.
func touch(sign string, from int64, hasLeft bool) {
	if os.MkdirAll(filepath.Dir(sign), 0o700) != nil {
		return
	}
	if file, err := os.OpenFile(sign, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, "%20d %5v", from, hasLeft) // Without it, the user's versions keep their names.
		_ = file.Close()
	}
}

func changedNames(sign string, into map[string]bool) {
	text, _ := os.ReadFile(sign + namesSuffix) // The script may have named none.
	for name := range bytes.SplitSeq(text, []byte{0}) {
		if len(name) > 1 && name[0] == changesMark {
			into[string(name[1:])] = true
		}
	}
}

// claims say whose the files in a user's folder may be.
type claims struct {
	// until is when the job last ran there. hadCompany says that another of the user's jobs did meanwhile.
	until      int64
	hadCompany bool
	// ours has the names that the job's Python has changed, and others those of its company.
	ours, others map[string]bool
}

func (s Store) claimsIn(root string) claims {
	own := s.signOf(root)
	began, until := span(own)
	c := claims{until: until, ours: map[string]bool{}, others: map[string]bool{}}
	changedNames(own, c.ours)
	entries, _ := os.ReadDir(filepath.Dir(own)) // It may have none.
	for _, entry := range entries {
		if sign := filepath.Join(filepath.Dir(own), entry.Name()); sign != own && !strings.HasSuffix(sign, namesSuffix) {
			if from, to := span(sign); from < until && to > began {
				c.hadCompany = true
				changedNames(sign, c.others)
			}
		}
	}
	return c
}

// mayBeOthers reports whether somebody else may have changed a file since the job began.
func (c claims) mayBeOthers(name string, it version) bool {
	return it.Modified > c.until || c.others[name] || c.hadCompany && !c.ours[name]
}

// forgetSigns drops those of a folder that no unfinished job overlaps.
func (s Store) forgetSigns(folder string) {
	folder = filepath.Join(s.cache, "folders", folder)
	entries, _ := os.ReadDir(folder) // It may have none.
	needed, ended := time.Now().Add(time.Hour).UnixNano(), []string(nil)
	for _, entry := range entries {
		key := strings.TrimSuffix(entry.Name(), namesSuffix)
		if from, _ := span(filepath.Join(folder, key)); exists(filepath.Join(s.cache, "jobs", key)) {
			needed = min(needed, from)
		} else {
			ended = append(ended, filepath.Join(folder, key))
		}
	}
	for _, sign := range ended {
		if _, until := span(sign); until < needed {
			_, _ = os.Remove(sign+namesSuffix), os.Remove(sign) // Either may be missing.
		}
	}
	_ = os.Remove(folder) // It stays if it holds something.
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
