package process

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/reprise-grid/reprise/internal/platform/replace"
	"github.com/reprise-grid/reprise/python"
)

const launcherName = "reprise_launcher.py"

// launcher can be read by any Python.
const launcher = `import sys

if sys.version_info < (3, 11):
    sys.exit("reprise: a script needs Python 3.11 or later, and this is %s; name another with --python" % sys.version.split()[0])

import json, os

if "REPRISE_SCRIPT_ARGUMENTS" in os.environ:
    with open(os.environ.pop("REPRISE_SCRIPT_ARGUMENTS"), "rb") as arguments:
        sys.argv += json.load(arguments)

from reprise._script.main import main

main()
`

// libraryFiles returns the client as pip would install it, and the launcher.
func libraryFiles() (map[string][]byte, error) {
	files := map[string][]byte{
		launcherName:                           []byte(launcher),
		siteFolder + "/sitecustomize.py":       []byte(siteHook),
		"reprise-0.dist-info/METADATA":         []byte("Metadata-Version: 2.1\nName: reprise\nVersion: 0\n"),
		"reprise-0.dist-info/entry_points.txt": []byte("[qiskit.transpiler.translation]\nreprise = reprise.qiskit.plugin:Translation\n"),
	}
	return files, fs.WalkDir(python.Source, "src", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[strings.TrimPrefix(path, "src/")], err = python.Source.ReadFile(path)
		}
		return err
	})
}

// installLibrary returns a folder that has libraryFiles. It is kept, so that Python compiles them once.
func installLibrary() (string, error) {
	files, err := libraryFiles()
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(hash, "%s %d %s", name, len(files[name]), files[name])
	}
	cache, err := CacheFolder()
	if err != nil {
		return "", err
	}
	// A cleaner of old files may have taken any of them.
	folder := filepath.Join(cache, fmt.Sprintf("python-%x", hash.Sum(nil)[:8]))
	maps.DeleteFunc(files, func(name string, content []byte) bool {
		found, err := os.Stat(filepath.Join(folder, name))
		return err == nil && found.Size() == int64(len(content))
	})
	for name, content := range files {
		err = cmp.Or(err, WriteFile(folder, name, func(to io.Writer) error {
			_, err := to.Write(content)
			return err
		}))
	}
	return folder, err
}

// Command returns what runs the interpreter with this build's client, outside any job. That client cannot connect.
func (p *Python) Command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, p.executable, append([]string{"-P"}, args...)...)
	command.Env = append(os.Environ(), p.searchPath(), "REPRISE_STANDALONE=1")
	return command
}

func (p *Python) searchPath() string {
	return "PYTHONPATH=" + strings.TrimSuffix(p.library+string(os.PathListSeparator)+os.Getenv("PYTHONPATH"), string(os.PathListSeparator))
}

// CacheFolder returns one in which no other user can put code.
func CacheFolder() (string, error) {
	if cache, err := os.UserCacheDir(); err == nil {
		const writable = 2
		if folder := filepath.Join(cache, "reprise"); os.MkdirAll(folder, 0o700) == nil && syscall.Access(folder, writable) == nil {
			return folder, nil
		}
	}
	folder := filepath.Join(os.TempDir(), fmt.Sprintf("reprise-cache-%d", os.Getuid()))
	_ = os.Mkdir(folder, 0o700) // It may exist, and is checked next.
	found, err := os.Lstat(folder)
	if err != nil || !found.IsDir() || found.Mode().Perm() != 0o700 || int(found.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return "", fmt.Errorf("there is no cache folder for the Python client, and %s is not yours alone; set XDG_CACHE_HOME", folder)
	}
	return folder, nil
}

// WriteFile puts a file below a folder. It appears whole, since another script may be reading it.
func WriteFile(folder, name string, fill func(io.Writer) error) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("the file %q would lie outside its folder", name)
	}
	path := filepath.Join(folder, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return replace.StreamUnsynced(path, func(draft *os.File) error { return fill(draft) })
}
