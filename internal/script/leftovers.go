package script

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxLeftovers bounds the entries that are looked at in all of a script's folders.
const maxLeftovers = 10 * record.MaxOutputs

const (
	isLink          = "it is a link"
	maybeCredential = "it may hold a credential; `reprise.save` keeps it all the same"
)

var (
	// credentials matches the names of files and folders in which programs keep those.
	credentials = regexp.MustCompile(`(?i)^(\.(ssh|aws|azure|gnupg|kube|docker|config|qiskit|reprise|git|netrc|pypirc|npmrc|pgpass|boto|s3cfg|dwave|git-credentials|env\..*)|` +
		`\.?(credentials?|secrets?|token|api[-_]?keys?)(\.(json|toml|ya?ml|ini|txt))?|.*\.(env|pem|key|p12|token)|id_(rsa|dsa|ecdsa|ed25519)|client\.json|qiskit-ibm\.json)$`)
	// environmentMarks lie at the top of a Python environment.
	environmentMarks = []string{"pyvenv.cfg", "conda-meta"}
)

// leftovers lists what an ended script has left in its folder. It follows no link.
type leftovers struct {
	root *os.Root
	// given has the record's files, by name.
	given map[string]record.File
	// files are those that may be kept, smallest first.
	files  []leftover
	unkept []record.Unkept
	// names counts those of each inode.
	names map[uint64]uint64
	seen  int
}

type leftover struct {
	name string
	fs.FileInfo
}

func listLeftovers(root *os.Root, given []record.File) *leftovers {
	l := &leftovers{root: root, given: map[string]record.File{}, names: map[uint64]uint64{}}
	for _, file := range given {
		l.given[file.Name] = file
	}
	l.walk(".")
	l.files = slices.DeleteFunc(l.files, func(f leftover) bool {
		status := f.Sys().(*syscall.Stat_t)
		return uint64(status.Nlink) > l.names[status.Ino] && l.leave(f.name, "it is a hard link to a file elsewhere") //nolint:unconvert // Its type differs among systems.
	})
	slices.SortFunc(l.files, func(a, b leftover) int { return cmp.Or(cmp.Compare(a.Size(), b.Size()), cmp.Compare(a.name, b.name)) })
	return l
}

// leave names what is not kept, and returns true.
func (l *leftovers) leave(name, why string) bool {
	l.unkept = append(l.unkept, record.Unkept{Name: strings.ToValidUTF8(name, "?"), Why: why})
	return true
}

func (l *leftovers) walk(folder string) {
	opened, err := l.root.OpenFile(folder, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		l.leave(folder, reasonOf(err))
		return
	}
	names, err := opened.Readdirnames(max(maxLeftovers-l.seen, 0) + 1)
	_ = opened.Close() // It was only read.
	if l.seen += len(names); l.seen > maxLeftovers && len(names) > 0 {
		l.leave(folder, fmt.Sprintf("some of it, as the script left over %d files; put them in one archive", maxLeftovers))
		names = names[:len(names)-1]
	} else if err != nil && !errors.Is(err, io.EOF) {
		l.leave(folder, reasonOf(err))
	}
	slices.Sort(names)
	for _, name := range names {
		l.add(path.Join(folder, name))
	}
}

func (l *leftovers) add(name string) {
	found, err := l.root.Lstat(name)
	_, isGiven := l.given[name]
	switch {
	case err != nil:
		l.leave(name, reasonOf(err))
	case path.Base(name) == bytecodeFolder, found.Mode()&fs.ModeSymlink != 0 && isGiven: // A large input is linked.
	case found.Mode()&fs.ModeSymlink != 0:
		l.leave(name, isLink)
	case !found.IsDir() && !found.Mode().IsRegular():
		l.leave(name, "it is not a plain file")
	case !isGiven && (len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl)):
		l.leave(name, fmt.Sprintf("an output's name is printable UTF-8 of up to %d bytes", maxNameBytes))
	case !found.IsDir():
		l.files = append(l.files, leftover{name, found})
		l.names[found.Sys().(*syscall.Stat_t).Ino]++
	case l.isEnvironment(name):
		l.leave(name, "it is a Python environment")
	case credentials.MatchString(path.Base(name)) && !l.hasGiven(name):
		l.leave(name, maybeCredential)
	default:
		l.walk(name)
	}
}

func (l *leftovers) isEnvironment(folder string) bool {
	return path.Base(folder) == "site-packages" || slices.ContainsFunc(environmentMarks, func(mark string) bool {
		_, err := l.root.Lstat(path.Join(folder, mark))
		return err == nil
	})
}

func (l *leftovers) hasGiven(folder string) bool {
	for name := range l.given {
		if isWithin(name, folder) {
			return true
		}
	}
	return false
}

// open fails unless the name still stands for the file that was listed.
func (l *leftovers) open(f leftover) (*os.File, error) {
	file, err := l.root.OpenFile(f.name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if found, err := file.Stat(); err != nil || !os.SameFile(found, f.FileInfo) || found.Size() != f.Size() {
		return nil, errors.Join(errors.New("it changed after the script had ended"), file.Close())
	}
	return file, nil
}

// isCredential goes by a file's name, and by how it begins.
func isCredential(name string, file io.ReaderAt) bool {
	start := make([]byte, 4<<10)
	n, _ := file.ReadAt(start, 0) // Hashing it tells of any failure.
	return slices.ContainsFunc(strings.Split(name, "/"), credentials.MatchString) || bytes.Contains(start[:n], []byte("PRIVATE KEY-----"))
}

// reasonOf leaves out the runner's paths.
func reasonOf(err error) string {
	if failed, is := errors.AsType[*fs.PathError](err); is {
		err = failed.Err
	}
	return err.Error()
}
