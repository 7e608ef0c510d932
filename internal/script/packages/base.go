package packages

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/process"
)

// base has the packages that an interpreter has by itself, by name.
type base map[string]installed

type installed struct{ version, metadata string }

// soundVersion is the normal form of PEP 440. One package with another would keep uv from reading any.
var soundVersion = regexp.MustCompile(`^(\d+!)?\d+(\.\d+)*((a|b|rc)\d+)?(\.post\d+)?(\.dev\d+)?(\+[a-zA-Z0-9]+([._][a-zA-Z0-9]+)*)?$`)

// baseOf goes by the names of folders, as outside.py does.
func baseOf(python process.Installation) base {
	b := base{}
	for _, folder := range python.Paths {
		entries, _ := os.ReadDir(folder) // Then Python finds nothing there either.
		for _, entry := range entries {
			ending := filepath.Ext(entry.Name())
			file, parts := map[string]string{".dist-info": "METADATA", ".egg-info": "PKG-INFO"}[ending], strings.Split(strings.TrimSuffix(entry.Name(), ending), "-")
			if name := normal(parts[0]); file != "" && len(parts) > 1 && soundVersion.MatchString(parts[1]) && name != clientName && b[name].version == "" {
				path := filepath.Join(folder, entry.Name())
				if found, err := os.Stat(path); err == nil && found.IsDir() {
					path = filepath.Join(path, file)
				}
				b[name] = installed{parts[1], path}
			}
		}
	}
	return b
}

// describeIn makes a folder look to uv as if the packages were installed there. So it sees all of Python's path, and can change none of it.
func (b base) describeIn(folder string) error {
	for name, it := range b {
		stub := filepath.Join(folder, strings.ReplaceAll(name, "-", "_")+"-"+it.version+".dist-info")
		if _, err := os.Stat(it.metadata); err != nil {
			continue
		} else if err := os.MkdirAll(stub, 0o700); err != nil {
			return err
		} else if err := os.Symlink(it.metadata, filepath.Join(stub, "METADATA")); err != nil {
			return err
		}
	}
	return os.MkdirAll(folder, 0o700)
}

// Lacking is the error for packages that an interpreter lacks, where nothing can be installed.
type Lacking struct {
	// What has a requirement and what is there instead, for each.
	What []string
}

func (l *Lacking) Error() string { return someOf(l.What) }

// checkLock passes over the packages that were the first interpreter's own. A job may go on with others, and is told so.
func (b base) checkLock(pins []requirement) error {
	lacking := new(Lacking)
	for _, pin := range pins {
		if here := b[pin.name].version; pin.hashes != nil && here == "" {
			lacking.What = append(lacking.What, pin.bare()+" (here: none)")
		} else if pin.hashes != nil && here != pin.version() {
			lacking.What = append(lacking.What, pin.bare()+" (here: "+here+")")
		}
	}
	if lacking.What == nil {
		return nil
	}
	return lacking
}

//go:embed check.py
var checkSource string

// check asks an interpreter whether it meets requirements by itself. The lock is nil if it cannot tell.
func (b base) check(ctx context.Context, python string, wanted []requirement) (Lock, error) {
	var (
		lines []string
		said  struct{ Needed, Lacking []string }
	)
	for _, r := range wanted {
		lines = append(lines, r.bare())
	}
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, python, "-c", checkSource)
	command.Dir, command.Stdin, command.Stderr = "/", strings.NewReader(strings.Join(lines, "\n")), &complaint
	text, err := command.Output()
	if err == nil {
		err = json.Unmarshal(text, &said)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s cannot check them: %w: %.300s", python, err, strings.TrimSpace(complaint.String()))
	case len(said.Lacking) > 0:
		return nil, &Lacking{said.Lacking}
	case said.Needed == nil:
		return nil, nil
	}
	versions := map[string]string{}
	for _, name := range said.Needed {
		if it, has := b[normal(name)]; has {
			versions[name] = it.version
		}
	}
	return LockOf(versions), nil
}
