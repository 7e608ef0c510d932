package workspace

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// keptBytes of a folder's files are copied, smallest first.
var keptBytes int64 = 256 << 20

// hashedBytes bounds those in Hashed.
const hashedBytes = 4 << 30

// hashLength is that of a hash in a step's record.
const hashLength = 20

// baseline is a folder as a job first found it.
type baseline struct {
	Root  string
	Files listing
	// Shared has the names that are left out, since all starts see those paths themselves.
	Shared map[string]bool
	// Kept has the files whose content is in the pack.
	Kept map[string]copied
	// Hashed has the hashes of the other files that lie in memory, where a write through a mapping leaves the times as they were.
	Hashed map[string]string
	// Doubted has the names whose first content was never on this machine, each with what the user's folder had.
	Doubted listing
	// Unvouched has the files that the job may have found or written. IsOnlyOverwritten says that its Python built on none of them.
	Unvouched         listing
	IsOnlyOverwritten bool
	// Private is the last copy that a start has run in.
	Private string
	// Earlier has the copies before that, with what their scripts wrote.
	Earlier []string
	// Publishing has the names that a start has begun to publish.
	Publishing map[string]bool
	// Published has what those starts were to give each.
	Published map[string][]Look
	// Missed is the error of a script that lacked a file, and Then has the names that the user's folder had at that time.
	Missed string
	Then   map[string]bool

	// store is its folder in the cache.
	store string
}

type copied struct {
	Offset int64
	Hash   string
}

func shortHash(text string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(text)))[:hashLength]
}

func (b *baseline) pack() string { return filepath.Join(b.store, "pack") }

// hashCheck compares what is written to it with a hash in a step's record, or in Kept.
type hashCheck struct{ hash.Hash }

func newCheck() hashCheck { return hashCheck{sha256.New()} }

func (c hashCheck) short() string { return fmt.Sprintf("%x", c.Sum(nil))[:hashLength] }

func (c hashCheck) is(wanted string) bool { return c.short() == wanted }

// loadBaseline checks the hash that follows a listing, unless an earlier release wrote that.
func loadBaseline(store string) (*baseline, error) {
	text, err := os.ReadFile(filepath.Join(store, "listing"))
	if err != nil {
		return nil, err
	}
	b, rest := newBaseline("", store), bytes.NewReader(text)
	err = gob.NewDecoder(rest).Decode(b)
	if end := len(text) - rest.Len(); err == nil && rest.Len() > 0 && shortHash(string(text[:end])) != string(text[end:]) {
		return nil, errors.New("the listing is damaged")
	}
	return b, err
}

func newBaseline(root, store string) *baseline {
	return &baseline{Root: root, Files: listing{}, Shared: map[string]bool{}, Kept: map[string]copied{}, Hashed: map[string]string{}, Doubted: listing{}, Unvouched: listing{}, Publishing: map[string]bool{}, Published: map[string][]Look{}, store: store}
}

// save returns once the listing, and so the baseline, will outlast a power cut.
func (b *baseline) save() error {
	_ = os.MkdirAll(b.store, 0o700) // The script may have cleared the cache.
	return replace.Stream(filepath.Join(b.store, "listing"), func(draft *os.File) error {
		check := newCheck()
		err := gob.NewEncoder(io.MultiWriter(draft, check)).Encode(b)
		_, unwritten := draft.WriteString(check.short())
		return cmp.Or(err, unwritten)
	})
}

// syncPath does what it can, since not every file system can sync a folder.
func syncPath(path string) {
	if file, err := os.Open(path); err == nil {
		_, _ = file.Sync(), file.Close()
	}
}

// add takes files into the baseline, and copies as many as it has room for.
func (b *baseline) add(files listing) error {
	if err := os.MkdirAll(b.store, 0o700); err != nil {
		return err
	}
	pack, err := os.OpenFile(b.pack(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer pack.Close()
	end, err := pack.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	names, buffered := files.names(), bufio.NewWriterSize(pack, 1<<20)
	slices.SortStableFunc(names, func(x, y string) int { return cmp.Compare(files[x].Size, files[y].Size) })
	scratch, hashed := make([]byte, 256<<10), int64(0)
	for _, name := range names {
		it := files[name]
		if it.isFile() && end+it.Size <= keptBytes {
			source, err := os.OpenFile(filepath.Join(b.Root, name), os.O_RDONLY|unix.O_NONBLOCK, 0)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return err
			}
			check := newCheck()
			content, release := readUnseen(source, it.Size)
			it.Size, err = io.CopyBuffer(io.MultiWriter(buffered, check), content, scratch)
			release()
			if err = cmp.Or(err, source.Close()); err != nil {
				return err
			}
			b.Kept[name], end = copied{end, check.short()}, end+it.Size
		} else if it.isFile() && hashed+it.Size <= hashedBytes && isInMemory(filepath.Join(b.Root, name)) {
			b.Hashed[name], hashed = b.hashNow(name, it), hashed+it.Size
		}
		b.Files[name] = it
	}
	return cmp.Or(buffered.Flush(), pack.Sync())
}

// takeContents adds some of another baseline's files to the pack. Whoever unpacks one checks it.
func (b *baseline) takeContents(other *baseline, names []string) error {
	from, err := os.Open(other.pack())
	if err != nil {
		return err
	}
	defer from.Close()
	pack, err := os.OpenFile(b.pack(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer pack.Close()
	end, err := pack.Seek(0, io.SeekEnd)
	for _, name := range names {
		if kept := other.Kept[name]; err == nil && kept.Hash != "" {
			var size int64
			size, err = io.Copy(pack, io.NewSectionReader(from, kept.Offset, other.Files[name].Size))
			b.Kept[name], end = copied{end, kept.Hash}, end+size
		}
	}
	return cmp.Or(err, pack.Sync())
}

// hashNow is empty if the user's file cannot be read.
func (b *baseline) hashNow(name string, it version) string {
	sum, err := hashOf(filepath.Join(b.Root, name), 0, it.Size)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", sum)[:hashLength]
}

// hasChangedUnseen reports whether one of Hashed has other bytes, whatever its time.
func (b *baseline) hasChangedUnseen(name string) bool {
	return b.Hashed[name] != "" && b.hashNow(name, b.Files[name]) != b.Hashed[name]
}

// digest is the same for two copies of a folder.
func (b *baseline) digest() string {
	var all []byte
	for _, name := range b.Files.names() {
		it := b.Files[name]
		all = fmt.Appendln(all, name, it.Mode.Type(), it.Size, it.Link, b.Kept[name].Hash)
	}
	return shortHash(string(all))
}

// build makes the baseline again in a new folder. The user's has the files that are listed now.
// Without a mount, a link into the user's folder is made to lead into the new one. It returns the large files that it lacks.
// borrow may take the place of a copy of one that cannot be linked, and says whether it has.
func (b *baseline) build(folder string, now listing, isMounted bool, borrow func(name string) bool) (lost []string, err error) {
	pack, err := os.Open(b.pack())
	if err != nil {
		return nil, err
	}
	defer pack.Close()
	renamed, made := map[uint64]string{}, map[version]string{}
	for name, it := range now {
		renamed[it.Inode] = name
	}
	for _, name := range b.Files.names() {
		it, to := b.Files[name], filepath.Join(folder, name)
		_, isKept := b.Kept[name]
		switch {
		case it.Mode.IsDir():
			err = os.Mkdir(to, 0o700)
		case !it.isFile() && !isMounted && filepath.IsAbs(it.Link) && isWithin(it.Link, b.Root):
			err = os.Symlink(folder+it.Link[len(b.Root):], to)
		case !it.isFile():
			err = os.Symlink(it.Link, to)
		case made[it] != "":
			err = linkOrCopy(made[it], to, it.Look)
		case isKept:
			if err = b.unpack(pack, name, to); errors.Is(err, errDamaged) {
				lost, err = append(lost, name), nil
				continue
			}
			made[it] = to
			_ = os.Lchown(to, -1, int(it.Group)) // The user may not be in it.
		case now[name].hasSameData(it.Look) && b.hasChangedUnseen(name):
			lost = append(lost, name)
		case now[name].hasSameData(it.Look) && (b.Unvouched[name].exists() || now[name].Mode != it.Mode):
			err = copyFile(filepath.Join(b.Root, name), to, it.Look) // A change must not reach the user's.
		case now[name].Look == it.Look:
			if os.Link(filepath.Join(b.Root, name), to) != nil && !borrow(name) {
				err = copyFile(filepath.Join(b.Root, name), to, it.Look)
			}
		case now[renamed[it.Inode]].hasSameData(it.Look):
			err = copyFile(filepath.Join(b.Root, renamed[it.Inode]), to, it.Look) // The user may have meant to keep it from the script.
		default:
			lost = append(lost, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

var errDamaged = errors.New("the cache's copy is damaged")

// unpack takes a kept file from the user's folder if the pack's is damaged.
func (b *baseline) unpack(pack *os.File, name, to string) error {
	it, check, users := b.Files[name], newCheck(), filepath.Join(b.Root, name)
	err := writeCopy(to, io.TeeReader(io.NewSectionReader(pack, b.Kept[name].Offset, it.Size), check), it.Look)
	if err == nil && check.is(b.Kept[name].Hash) || err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EIO) {
		return err
	}
	if _ = os.Remove(to); !b.hasFirstBytes(b.Root, name, versionOf(users)) { // It may be gone.
		return errDamaged
	}
	return copyFile(users, to, it.Look)
}

// dressFolders gives the folders and links of a copy their times and modes, which may forbid writing.
func (b *baseline) dressFolders(folder string) (err error) {
	for _, name := range slices.Backward(b.Files.names()) {
		if it := b.Files[name]; it.Mode.IsDir() {
			it.Mode |= 0o500
			err = cmp.Or(err, it.giveTo(filepath.Join(folder, name)))
		} else if it.Link != "" {
			setTime(filepath.Join(folder, name), it.Modified)
		}
	}
	return err
}

// writeCopy makes a new file that is whole, or none.
func writeCopy(to string, source io.Reader, it Look) error {
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, source, it.Size)
	if err = cmp.Or(err, target.Chmod(it.Mode), target.Close(), os.Chtimes(to, time.Time{}, time.Unix(0, it.Modified))); err != nil {
		_ = os.Remove(to) // The first failure says more.
	}
	return err
}

func linkOrCopy(from, to string, it Look) error {
	if os.Link(from, to) == nil {
		return nil
	}
	return copyFile(from, to, it)
}

func copyFile(from, to string, it Look) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	return writeCopy(to, source, it)
}

func (b *baseline) copy() *userFolder { return &userFolder{top: b.Private} }

// prune leaves in the last private copy only what its script has written.
func (b *baseline) prune() {
	if b.Private == "" {
		return
	}
	b.copy().discard(func(name string, it version) bool {
		return it.hasSameData(b.Files[name].Look) || it.Size == 0 && (b.Shared[name] || b.Files[name].Size >= leastBorrowedBytes && it.Modified == placeholderTime)
	})
	(&userFolder{top: b.Root}).tidy(b.Private)
}
