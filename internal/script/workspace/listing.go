package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxListed is as _MAX_LISTED in folders.py.
const maxListed = 100_000

// OwnPrefix and a job's number name the folder that Reprise keeps for it among the user's files.
const OwnPrefix = "reprise-job-"

// BytecodeFolder is Python's own.
const BytecodeFolder = "__pycache__"

var errTooMany = errors.New("it has over 100,000 files")

// unlisted is as _UNLISTED in folders.py.
var unlisted = regexp.MustCompile(`^__pycache__$|(^|\.)reprise-(job|script)-\d+(-\d+)?$`)

// version tells what a path holds without reading it. It is zero for a missing one.
type version struct {
	Look
	Changed int64
	Inode   uint64
	Group   uint32
}

// Look is what a faithful copy has too.
type Look struct {
	Mode           fs.FileMode
	Size, Modified int64
	Link           string
}

func (v version) exists() bool { return v != version{} }

func (v version) isFile() bool { return v.exists() && v.Mode.IsRegular() }

// hasSameData goes by size and time.
func (l Look) hasSameData(other Look) bool {
	return l.Size == other.Size && l.Modified == other.Modified && l.Mode.Type() == other.Mode.Type()
}

func versionOf(path string) version {
	var it unix.Stat_t
	if unix.Lstat(path, &it) != nil {
		return version{}
	}
	v := version{Look{Mode: fs.FileMode(it.Mode) & fs.ModePerm, Modified: it.Mtim.Nano()}, it.Ctim.Nano(), it.Ino, it.Gid}
	switch it.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		v.Size = it.Size
	case unix.S_IFDIR:
		v.Mode |= fs.ModeDir
		if it.Mode&unix.S_ISGID != 0 {
			v.Mode |= fs.ModeSetgid
		}
		if it.Mode&unix.S_ISVTX != 0 {
			v.Mode |= fs.ModeSticky
		}
	case unix.S_IFLNK:
		v.Mode = fs.ModeSymlink
		v.Link, _ = os.Readlink(path) // It has just gone.
	default:
		return version{Look: Look{Mode: fs.ModeIrregular}}
	}
	return v
}

// giveTo gives a path the group, the mode and the time. A folder's decide who may use the files that are made in it.
func (v version) giveTo(path string) error {
	now := versionOf(path)
	if now.Group != v.Group {
		_ = os.Lchown(path, -1, int(v.Group)) // The user may not be in it.
	}
	if setTime(path, v.Modified); v.Link != "" || now.Mode == v.Mode {
		return nil
	}
	return os.Chmod(path, v.Mode)
}

// setTime follows no link, and does nothing for 0.
func setTime(path string, modified int64) {
	if at := unix.NsecToTimespec(modified); modified != 0 {
		_ = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW) // Only its owner may.
	}
}

func exists(path string) bool { return versionOf(path).exists() }

func isWithin(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

// listing has versions by their paths from a folder.
type listing map[string]version

// names has each folder before what lies in it.
func (l listing) names() []string { return slices.Sorted(maps.Keys(l)) }

// list is walk, without the folders of Python and of Reprise.
func list(root string, limit int, skip func(name string, it version) bool) (listing, error) {
	return walk(root, limit, func(name string, it version) bool { return skip(name, it) || unlisted.MatchString(filepath.Base(name)) })
}

// walk describes a folder, without what it is to skip. Beyond a limit that is not 0, it gives up.
func walk(root string, limit int, skip func(name string, it version) bool) (listing, error) {
	if root == "/" { // It has the kernel's files too, which are not to be read.
		return nil, errTooMany
	}
	found := listing{}
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		entries, err := os.ReadDir(filepath.Join(root, pending[0]))
		if err != nil && pending[0] == "" {
			return nil, err
		}
		for _, entry := range entries {
			name := filepath.Join(pending[0], entry.Name())
			it := versionOf(filepath.Join(root, name))
			if !it.exists() || skip(name, it) {
				continue
			}
			if found[name] = it; limit > 0 && len(found) > limit {
				return nil, errTooMany
			} else if it.Mode.IsDir() {
				pending = append(pending, name)
			}
		}
	}
	return found, nil
}

// isShared reports whether all starts are to see the path itself: a repository, a Python environment, a cluster's or another job's
// folder, or what cannot be copied.
func isShared(path string, it version) bool {
	has := func(name string) bool { return exists(filepath.Join(path, name)) }
	switch name := filepath.Base(path); {
	case it.Mode&fs.ModeSymlink != 0 || name == BytecodeFolder:
		return false
	case it.Mode.IsDir():
		return name == ".git" || strings.HasPrefix(name, OwnPrefix) || has("pyvenv.cfg") || has("conda-meta") || has("reprise.toml") ||
			unix.Access(path, unix.R_OK|unix.X_OK) != nil
	}
	return !it.isFile() || unix.Access(path, unix.R_OK) != nil
}

// isOutput reports whether this command prints to a file, as it does to Slurm's log.
func isOutput(path string, it version, outputs []unix.Stat_t) bool {
	return it.isFile() && slices.ContainsFunc(outputs, func(output unix.Stat_t) bool {
		var found unix.Stat_t
		return output.Ino == it.Inode && unix.Lstat(path, &found) == nil && found.Dev == output.Dev
	})
}

func ownOutputs() []unix.Stat_t {
	outputs := make([]unix.Stat_t, 2)
	_, _ = unix.Fstat(unix.Stdout, &outputs[0]), unix.Fstat(unix.Stderr, &outputs[1]) // A closed one is no file.
	return outputs
}

func ownName(job uint64) string { return fmt.Sprint(OwnPrefix, job) }

// RemoveAll deletes a folder, whatever modes a script has given to those in it.
func RemoveAll(folder string) error {
	if os.RemoveAll(folder) == nil {
		return nil
	}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // The removal reports what this leaves.
		}
		return nil
	})
	return os.RemoveAll(folder)
}
