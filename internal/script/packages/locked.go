package packages

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// uv chooses a version's best wheel before it looks at hashes, so one that an index has gained since the lock must be hidden from it.

// localVersion matches a version such as 1.0+cpu, which a pin of 1.0 admits too.
var localVersion = regexp.MustCompile(`(` + namePattern + `)==([0-9][0-9a-z.!]*\+[0-9a-z]+(?:\.[0-9a-z]+)*)`)

func (t tool) installLocked(ctx context.Context, lock Lock, folder, site string) (err error) {
	if filepath.IsAbs(t.index) {
		if t.wheels, err = t.lockedWheels(lock); err != nil {
			return err
		}
	}
	for barred := []string(nil); ; {
		if err := t.write("barred.txt", barred); err != nil {
			return err
		}
		_, err := t.run(ctx, lock, folder, "install", "--no-deps", "--require-hashes", "--link-mode=hardlink", "--target", site, "-c", "barred.txt", "-r")
		refusal, _ := errors.AsType[Refusal](err)
		newer := localVersion.FindStringSubmatch(string(refusal))
		if newer == nil || slices.Contains(lock.Versions(), newer[0]) || slices.Contains(barred, newer[1]+"!="+newer[2]) {
			return err
		}
		barred = append(barred, newer[1]+"!="+newer[2])
	}
}

// lockedWheels returns a folder with links to those of the index's wheels that the lock has. It is "" if one is missing, which uv then explains.
func (t tool) lockedWheels(lock Lock) (string, error) {
	pins, err := lock.pins()
	if err != nil {
		return "", err
	}
	links, err := os.MkdirTemp(t.scratch, "wheels")
	if err != nil {
		return "", err
	}
	entries, _ := os.ReadDir(t.index)
	for _, pin := range pins {
		isFound := false
		for _, entry := range entries {
			name, rest, _ := strings.Cut(entry.Name(), "-")
			path := filepath.Join(t.index, entry.Name())
			if normal(name) == pin.name && strings.HasPrefix(rest, pin.version()) && strings.Contains(pin.String(), hashOf(path)) {
				isFound = os.Symlink(path, filepath.Join(links, entry.Name())) == nil || isFound
			}
		}
		if !isFound {
			return "", nil
		}
	}
	return links, nil
}

func hashOf(path string) string {
	sum := sha256.New()
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_, _ = io.Copy(sum, file) // It then matches no pin.
	}
	return fmt.Sprintf("sha256:%x", sum.Sum(nil))
}
