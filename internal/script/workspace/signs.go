package workspace

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Signs decide only which of two versions of a file keeps the name. Both are kept, whatever they say.

const (
	beat = time.Second
	// namesSuffix ends the file to which names.py adds each path that the script changes.
	namesSuffix = ".names"
	// These begin a name there, as in names.py.
	changesMark, mentionsMark, movesMark, modeMark, givenModeMark = '+', '?', '-', '%', '='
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

func notedNames(sign string, mark byte) map[string]bool {
	names := map[string]bool{}
	text, _ := os.ReadFile(sign + namesSuffix) // The script may have named none.
	for name := range bytes.SplitSeq(text, []byte{0}) {
		if len(name) > 1 && name[0] == mark {
			names[string(name[1:])] = true
		}
	}
	return names
}

// claims say whose the files in a user's folder may be.
type claims struct {
	// The job ran there between began and until.
	began, until int64
	// Its Python has changed the names in ours, given those in mentioned to programs, moved or removed those in moved, and set the modes.
	ours, mentioned, moved, modes map[string]bool
	// givenModes has each of those modes in octal, then a slash and the name.
	givenModes map[string]bool
	// Others of the user's jobs ran in the folders of company meanwhile, and changed the names in others. Those of successors ran later.
	company    []string
	successors []successor
	others     map[string]bool
}

// successor ran in a folder between two times.
type successor struct {
	folder      string
	from, until int64
}

// claimsIn also counts the jobs of the folders around a root, and of the listed ones in it.
func (s Store) claimsIn(root string, inside listing) claims {
	own := s.signOf(root)
	c := claims{
		ours: notedNames(own, changesMark), mentioned: notedNames(own, mentionsMark), moved: notedNames(own, movesMark),
		modes: notedNames(own, modeMark), givenModes: notedNames(own, givenModeMark), others: map[string]bool{},
	}
	c.began, c.until = span(own)
	folders := []string{root}
	for folder := root; folder != filepath.Dir(folder); {
		folder = filepath.Dir(folder)
		folders = append(folders, folder)
	}
	for name, it := range inside {
		if it.Mode.IsDir() && name != "." {
			folders = append(folders, filepath.Join(root, name))
		}
	}
	for _, folder := range folders {
		signs := filepath.Dir(s.signOf(folder))
		entries, _ := os.ReadDir(signs) // It may have none.
		for _, entry := range entries {
			if entry.Name() != s.key && !strings.HasSuffix(entry.Name(), namesSuffix) {
				c.add(filepath.Join(signs, entry.Name()), folder, root)
			}
		}
	}
	return c
}

// add takes the sign of another job in a folder.
func (c *claims) add(sign, folder, root string) {
	part := ""
	if isWithin(folder, root) {
		part = nameIn(root, folder)
	}
	if from, to := span(sign); from >= c.until {
		c.successors = append(c.successors, successor{part, from, to})
	} else if to > c.began {
		if isWithin(folder, root) { // A job in the user's home is no company for all of her others.
			c.company = append(c.company, part)
		}
		for name := range notedNames(sign, changesMark) {
			if path := filepath.Join(folder, name); isWithin(path, root) {
				c.others[nameIn(root, path)] = true
			}
		}
	}
}

func (c claims) hadCompany(name string) bool { return isInAny(name, c.company) }

// mayBeSuccessors reports whether a later job was running when a file last changed.
func (c claims) mayBeSuccessors(name string, it version) bool {
	return slices.ContainsFunc(c.successors, func(s successor) bool {
		return isInAny(name, []string{s.folder}) && s.from <= it.Changed && it.Changed <= s.until
	})
}

func isInAny(name string, folders []string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return folder == "" || isWithin(name, folder) })
}

// forgetSigns drops those of ended jobs in a folder that no unfinished job overlaps. That may run in a folder around it, or in it.
func (s Store) forgetSigns(folder string) {
	folder = filepath.Join(s.cache, "folders", folder)
	entries, _ := os.ReadDir(folder) // It may have none.
	if len(entries) == 0 {
		_ = os.Remove(folder) // It may be missing.
		return
	}
	needed := s.oldestSign()
	for _, entry := range entries {
		key := strings.TrimSuffix(entry.Name(), namesSuffix)
		if _, until := span(filepath.Join(folder, key)); until < needed && !exists(filepath.Join(s.cache, "jobs", key)) {
			_, _ = os.Remove(filepath.Join(folder, key+namesSuffix)), os.Remove(filepath.Join(folder, key)) // Either may be missing.
		}
	}
	_ = os.Remove(folder) // It stays if it holds something.
}

// oldestSign returns when the first of the unfinished jobs began.
func (s Store) oldestSign() int64 {
	oldest := time.Now().Add(time.Hour).UnixNano()
	jobs, _ := os.ReadDir(filepath.Join(s.cache, "jobs")) // It may have none.
	for _, job := range jobs {
		folders, _ := os.ReadDir(filepath.Join(s.cache, "jobs", job.Name())) // It may have just gone.
		for _, folder := range folders {
			if from, _ := span(filepath.Join(s.cache, "folders", folder.Name(), job.Name())); from > 0 {
				oldest = min(oldest, from)
			}
		}
	}
	return oldest
}
