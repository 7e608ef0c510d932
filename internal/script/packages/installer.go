package packages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/script/process"
)

const (
	// DefaultCacheMiB has room for a few environments with a large framework each.
	DefaultCacheMiB = 20 << 10
	// siteName is what tools expect of a folder with libraries.
	siteName  = "site-packages"
	maxArrays = 256
)

// ErrNoUV is the error of a machine that has an index, and nothing to install with.
var ErrNoUV = errors.New("installing packages needs uv on the PATH")

// Installer installs from one index. A nil one installs nothing.
type Installer struct {
	uv, index string
	cache     cache
	// arrays has the first Lock that a member of each got.
	arrays *lru.Cache[string, Lock]
}

// CheckIndex refuses any but a URL without credentials, and the whole path of a folder. It does not repeat what may have a password.
func CheckIndex(index string) error {
	switch at, err := url.Parse(index); {
	case index == "" || filepath.IsAbs(index):
		return nil
	case err != nil || at.Scheme != "https" && at.Scheme != "http" || at.Host == "" || strings.ContainsAny(index, " \t"):
		return errors.New("a package index is a URL such as https://example.edu/simple, or the whole path of a folder of wheels")
	case at.User != nil:
		return errors.New("a package index's URL may have no user or password, as others can read it; put them in ~/.netrc, or the file that NETRC names")
	}
	return nil
}

// LoginsFile returns the path of the one from which uv reads an index's credentials.
func LoginsFile() string {
	return cmp.Or(os.Getenv("NETRC"), filepath.Join(os.Getenv("HOME"), ".netrc"))
}

// NewInstaller keeps its cache in a folder. It returns nil if there is no index.
func NewInstaller(index, folder string, cacheMiB int64) (*Installer, error) {
	if index == "" {
		return nil, nil
	} else if err := CheckIndex(index); err != nil {
		return nil, err
	}
	uv, err := exec.LookPath("uv")
	if err != nil {
		return nil, ErrNoUV
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return nil, err
	}
	i := &Installer{uv: uv, index: index, cache: cache{folder, cacheMiB << 20}}
	i.cache.trim(i.cache.limit)
	i.arrays, err = lru.New[string, Lock](maxArrays)
	return i, err
}

// Request asks for a script's packages.
type Request struct {
	// Owner shares nothing with any other.
	Owner string
	// Python is the interpreter, which Base describes.
	Python string
	Base   process.Installation
	// Requirements count only without a Lock.
	Requirements []string
	Lock         Lock
	// Array, unless it is 0, is a job whose members are to get the same versions.
	Array uint64
	// Cores and MemoryMiB bound the work, as in process.Script.
	Cores     int
	MemoryMiB int64
}

// Environment is what a script gets.
type Environment struct {
	// Lock is nil if the interpreter could not tell whether it meets the requirements.
	Lock Lock
	// Folder has the packages that the interpreter lacks, if there are any. It stays as it is until Release.
	Folder  string
	Release func()
}

// Provide returns once the packages are there. Its error may be a Refusal or an Outage, and for a nil installer, a *Lacking.
func (i *Installer) Provide(ctx context.Context, r Request) (e Environment, err error) {
	b, nothing := baseOf(r.Base), Environment{Lock: r.Lock, Release: func() {}}
	wanted, unread := parseAll(r.Requirements)
	pins, unfit := r.Lock.pins()
	switch {
	case unread != nil || unfit != nil:
		return nothing, Refusal(errors.Join(unread, unfit).Error())
	case i == nil && r.Lock != nil:
		return nothing, b.checkLock(pins)
	case i == nil:
		nothing.Lock, err = b.check(ctx, r.Python, wanted)
		return nothing, err
	}
	// What uv knows of the index is an entry like any other, so it counts against the bound.
	known, err := i.cache.use(ctx, keyOf(r.Owner, i.index), func(string) error { return nil })
	if err != nil {
		return nothing, err
	}
	t := tool{Installer: i, Request: r, downloads: filepath.Join(known.folder, "uv")}
	defer func() {
		_ = errors.Join(os.RemoveAll(t.scratch), known.measure()) // Its eviction takes the rest.
		known.close()
		i.cache.trim(i.cache.limit)
	}()
	if t.scratch, err = os.MkdirTemp(known.folder, "scratch"); err != nil {
		return nothing, err
	}
	if r.Lock == nil {
		if nothing.Lock, err = t.choose(ctx, wanted, b); err != nil {
			return nothing, err
		} else if pins, err = nothing.Lock.pins(); err != nil {
			return nothing, Refusal(err.Error())
		}
	}
	// An interpreter other than the first may lack what was that one's own.
	if err := t.hash(ctx, pins, b); err != nil {
		return nothing, err
	}
	own := lockOf(slices.DeleteFunc(pins, b.has))
	if len(own) == 0 {
		return nothing, nil
	}
	filled, err := i.cache.use(ctx, keyOf(append(own, r.Owner, r.Python, r.Base.Kind)...), func(folder string) error { return t.install(ctx, own, folder) })
	if err != nil {
		return nothing, err
	}
	return Environment{nothing.Lock, filepath.Join(filled.folder, siteName), func() {
		filled.close()
		i.cache.trim(i.cache.limit)
	}}, nil
}

func (b base) has(pin requirement) bool { return b[pin.name].version == pin.version() }

// choose locks requirements. Their own hashes, if they have any, stand in place of the index's.
func (t tool) choose(ctx context.Context, wanted []requirement, b base) (Lock, error) {
	array := keyOf(append([]string{fmt.Sprint(t.Array), t.Owner, t.Python}, t.Requirements...)...)
	if lock, has := t.arrays.Get(array); has {
		return lock, nil
	}
	pins, err := t.resolve(ctx, wanted, b)
	if err != nil {
		return nil, err
	}
	for i, pin := range pins {
		for _, r := range wanted {
			if r.name == pin.name && !b.has(pin) {
				pins[i].hashes = append(pins[i].hashes, r.hashes...)
			}
		}
	}
	if err := t.hash(ctx, pins, b); err != nil {
		return nil, err
	}
	lock := lockOf(pins)
	if t.Array == 0 {
		return lock, nil
	} else if first, has, _ := t.arrays.PeekOrAdd(array, lock); has {
		return first, nil
	}
	return lock, nil
}
