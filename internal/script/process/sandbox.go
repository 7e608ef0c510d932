package process

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ErrNoSandbox marks a machine on which a script cannot be confined.
var ErrNoSandbox = errors.New("another's script runs in a sandbox, which needs bubblewrap")

// confined are the options of bubblewrap under which a script can read what its user can, and change nothing.
var confined = append([]string{"--ro-bind", "/", "/", "--dev", "/dev", "--proc", "/proc", "--remount-ro", "/proc", "--tmpfs", "/run"}, apart...)

// apart are those under which it has no network, sees no other process, and ends with its caller.
var apart = []string{"--unshare-all", "--cap-drop", "ALL", "--new-session", "--die-with-parent"}

// sandbox returns what to put before a command, so that it has no network, and writes only in its working and its scratch folder.
func sandbox(ctx context.Context, working, scratch string) ([]string, error) {
	if err := CheckSandbox(ctx); err != nil {
		return nil, err
	}
	prefix := slices.Concat([]string{"bwrap"}, confined, []string{
		"--bind", working, working, "--bind", scratch, scratch, "--chdir", working, "--setenv", "TMPDIR", scratch, "--setenv", "XDG_CACHE_HOME", scratch,
	})
	for _, socket := range servicesSockets() {
		prefix = append(prefix, "--ro-bind", os.DevNull, socket)
	}
	return append(prefix, "--"), nil
}

// servicesSockets lists those through which a service could write for a script, since a read-only mount does not close them.
// Other scripts' sockets may be gone before they can be covered, and write no files.
func servicesSockets() (paths []string) {
	table, _ := os.ReadFile("/proc/net/unix") // Without it, only those in /run are hidden.
	for line := range strings.Lines(string(table)) {
		_, name, named := strings.Cut(strings.TrimSpace(line), " /")
		path, err := filepath.EvalSymlinks("/" + name)
		if !named || err != nil || strings.HasPrefix(path, "/run/") || strings.HasPrefix(filepath.Base(filepath.Dir(path)), socketFolder) {
			continue
		}
		if found, err := os.Stat(path); err == nil && found.Mode().Type() == fs.ModeSocket && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}
