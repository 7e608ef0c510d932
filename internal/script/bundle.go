package script

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxFiles bounds a manifest, which the journal holds.
const maxFiles = 2000

// Bundle is a script with all that it needs.
type Bundle struct {
	Manifest record.Manifest
	// Folder is where the script lies.
	Folder string

	// packed is when Pack began to read its files, if it comes from there.
	packed time.Time
	// lock has the versions for its first start, if they are chosen already.
	lock packages.Lock
	// badBlock says why the dependencies that the script itself names are not among its requirements.
	badBlock error
	// here has the files that lie on this machine, by hash. fetch gets the others from a record.
	here  map[string]localFile
	fetch func(ctx context.Context, sha256 string, to io.Writer) error
}

// Pack reads a script, the modules beside it that it imports, and its inputs, which are files or folders.
// An input lies beside the script under its own name, and also at its path if that leads down from the working folder.
func Pack(file string, inputs, args []string) (*Bundle, error) {
	if !utf8.ValidString(strings.Join(args, " ")) {
		return nil, errors.New("an argument is not UTF-8 text; use a UTF-8 locale")
	}
	folder, err := filepath.Abs(filepath.Dir(file))
	if err != nil {
		return nil, err
	}
	b := &Bundle{Folder: folder, packed: time.Now(), here: map[string]localFile{}}
	b.Manifest = record.Manifest{Format: record.Version, Main: filepath.Base(file), Args: slices.Clone(args), Threads: 1}
	if notebook.Is(file) {
		b.Manifest.Format = record.Latest
	}
	if err := b.addModule(b.Manifest.Main); err != nil {
		return nil, err
	}
	for _, input := range inputs {
		if err := b.addInput(input); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Bundle) addInput(input string) error {
	whole, err := filepath.Abs(input)
	if err != nil {
		return err
	}
	name := filepath.Base(whole)
	if err := b.addTree(name, input); err != nil {
		return err
	}
	if path.Clean(input) != name && filepath.IsLocal(input) {
		name = path.Clean(input)
		err = b.addTree(name, input)
	}
	if isFolder(input) {
		b.Manifest.Folders = append(b.Manifest.Folders, name)
	}
	for i, arg := range b.Manifest.Args {
		if recorded, is := b.nameOf(arg, whole, name); is {
			b.Manifest.Args[i] = recorded
		} else if flag, value, has := strings.Cut(arg, "="); has {
			if recorded, is := b.nameOf(value, whole, name); is {
				b.Manifest.Args[i] = flag + "=" + recorded
			}
		}
	}
	return err
}

// nameOf gives the recorded name for a path within an input, if that path would mean nothing on the next machine.
func (b *Bundle) nameOf(given, input, name string) (string, bool) {
	whole, _ := filepath.Abs(given) // It fails only without a working folder.
	rest, _ := strings.CutPrefix(whole, input)
	if given == "" || filepath.IsLocal(given) || !isWithin(whole, input) {
		return "", false
	}
	name = path.Join(name, rest)
	if strings.HasSuffix(given, "/") {
		name += "/"
	}
	return name, b.find(name) >= 0 || rest == "" || slices.ContainsFunc(b.Manifest.Files, func(f record.File) bool { return isWithin(f.Name, path.Clean(name)) })
}

func (b *Bundle) addTree(name, from string) error {
	if found, err := os.Stat(from); err == nil {
		if b.Manifest.Times == nil {
			b.Manifest.Times = map[string]int64{}
		}
		b.Manifest.Times[record.TimeKey(name)] = found.ModTime().UnixNano()
	}
	if !isFolder(from) {
		return b.add(name, from, true)
	}
	entries, err := os.ReadDir(from)
	for _, entry := range entries {
		if err == nil && entry.Name() != bytecodeFolder {
			err = b.addTree(path.Join(name, entry.Name()), filepath.Join(from, entry.Name()))
		}
	}
	return err
}

func isFolder(path string) bool {
	found, err := os.Stat(path)
	return err == nil && found.IsDir()
}

func (b *Bundle) find(name string) int {
	return slices.IndexFunc(b.Manifest.Files, func(f record.File) bool { return f.Name == name })
}

func (b *Bundle) add(name, from string, input bool) error {
	if !utf8.ValidString(name) {
		return fmt.Errorf("the name %q is not UTF-8 text; rename the file", name)
	}
	local, err := readLocal(from)
	if err != nil {
		return err
	}
	file := record.File{Name: name, SHA256: local.SHA256(), Size: local.Size(), Input: input, Executable: input && local.executable}
	if at := b.find(name); at < 0 {
		b.Manifest.Files = append(b.Manifest.Files, file)
	} else if b.Manifest.Files[at].SHA256 != file.SHA256 {
		return fmt.Errorf("two different files would lie beside the script as %s; rename %s", name, from)
	}
	if b.here[file.SHA256] = local; len(b.Manifest.Files) > maxFiles {
		return fmt.Errorf("with %s, the script and its inputs pass the limit of %d files; give a folder as one archive, such as a tar file", from, maxFiles)
	}
	return nil
}

// addModule adds a source file, every module that one of its imports could name, and the files that it runs.
func (b *Bundle) addModule(name string) error {
	from := filepath.Join(b.Folder, name)
	if err := b.add(name, from, false); err != nil {
		return err
	}
	source, err := os.ReadFile(from)
	if err == nil && name == b.Manifest.Main && !notebook.Is(name) {
		err = CheckSource(name, source)
	}
	code, unfit := notebook.CodeOf(name, source)
	if err == nil && unfit != nil {
		return fmt.Errorf("the notebook %s cannot be run: %w", name, unfit)
	}
	if err == nil && name == b.Manifest.Main {
		var inline packages.Requirements
		if err := inline.AddInline(code); err != nil {
			inline, b.badBlock = nil, fmt.Errorf("%s: %w", name, err)
		}
		b.setRequirements(inline)
	}
	for _, statement := range imports.FindAllString(code, -1) {
		// A relative import may start from any folder above the file.
		for folder := name; folder != "." && err == nil; {
			folder = path.Dir(folder)
			for _, module := range modulesOf(statement) {
				err = cmp.Or(err, b.addNamed(folder, module))
			}
		}
	}
	for _, line := range runs.FindAllStringSubmatch(code, -1) {
		other := path.Clean(line[1] + line[2])
		if found, missing := fs.Stat(os.DirFS(b.Folder), other); err == nil && missing == nil && !found.IsDir() && b.find(other) < 0 {
			err = b.addModule(other)
		}
	}
	return err
}

// addNamed adds the modules and packages that lie along a dotted name.
func (b *Bundle) addNamed(folder string, parts []string) error {
	names := []string{path.Join(folder, "__init__.py")}
	if len(parts) > 0 {
		names = append(names, path.Join(folder, parts[0]+".py"))
	}
	for _, name := range names {
		if _, err := fs.Stat(os.DirFS(b.Folder), name); err == nil && b.find(name) < 0 {
			if err := b.addModule(name); err != nil {
				return err
			}
		}
	}
	if len(parts) > 0 && isFolder(filepath.Join(b.Folder, folder, parts[0])) {
		return b.addNamed(path.Join(folder, parts[0]), parts[1:])
	}
	return nil
}
