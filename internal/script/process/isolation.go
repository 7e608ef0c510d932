package process

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Isolation is the sandbox of a shared runner. A script sees the system's programs, its Python and its own folders, and has no network.
type Isolation struct {
	// Shown are the folders of its Python. Hidden ones stay empty even if they lie in one that it sees.
	Shown, Hidden []string
}

// system is what programs need in order to start.
var system = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib64", "/sys/devices/system/cpu",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/localtime", "/etc/fonts", "/etc/passwd", "/etc/group", "/etc/hosts",
}

// prepareSandbox returns ErrNoSandbox unless this machine can confine a script, with those further options.
// It also keeps from scripts the open files that this process has inherited.
func prepareSandbox(ctx context.Context, options ...string) error {
	open, listErr := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		if fd, _ := strconv.Atoi(entry.Name()); fd > syscall.Stderr {
			syscall.CloseOnExec(fd)
		}
	}
	trial := slices.Concat([]string{"--ro-bind", "/", "/"}, apart, options, []string{"--remount-ro", "/proc", "true"})
	if said, err := exec.CommandContext(ctx, "bwrap", trial...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w (%s)", ErrNoSandbox, strings.TrimSpace(fmt.Sprintf("%v %s", err, said)))
	}
	return listErr
}

// noMounts keeps a script from mounting scratch space of its own, which nothing would count.
var noMounts = []string{"--unshare-user", "--disable-userns"}

// PrepareIsolation returns ErrNoSandbox unless this machine can give a script an Isolation.
func PrepareIsolation(ctx context.Context) error { return prepareSandbox(ctx, noMounts...) }

// temporary are the folders in which any program expects to write. Python's locks between processes lie in the second.
var temporary = []string{"/tmp", "/dev/shm"}

// scratch lists the folders in memory in which a confined script can write. An isolated one has no other, so it cannot fill a node's disk.
func (s *Script) scratch() []string {
	if s.Sandbox {
		return temporary
	} else if s.Isolation == nil {
		return nil
	}
	return append(slices.Clone(temporary), s.Dir)
}

// prefix returns what to put before a script's command.
func (i *Isolation) prefix(p *Python, s *Script, sockets string) []string {
	mounts := [][]string{{"--ro-bind", s.Dir, "/submitted"}, {"--ro-bind", sockets, sockets}}
	for _, folder := range s.scratch() {
		mounts = append(mounts, []string{"--size", fmt.Sprint(s.MemoryMiB << 20), "--tmpfs", folder})
	}
	// Only GNU's cp can keep the times without the groups, which may not exist in the sandbox.
	const begin = `{ /bin/cp -R --preserve=timestamps /submitted/. "$0" 2>/dev/null || /bin/cp -Rp /submitted/. "$0"; } && cd "$0" && exec "$@"`
	return slices.Concat(i.view(p, s, mounts), noMounts, []string{"--", "/bin/sh", "-c", begin, s.Dir})
}

// view begins a command of bubblewrap under which a script sees only the system's programs, its Python and those mounts.
func (i *Isolation) view(p *Python, s *Script, own [][]string) []string {
	closed := []string{"--remount-ro", "/proc", "--remount-ro", "/dev", "--remount-ro", "/"}
	folders := slices.Concat(system, i.Shown, []string{p.library})
	mounts := linksTo(p.executable, folders)
	for _, shown := range folders {
		mounts = append(mounts, []string{"--ro-bind-try", shown, shown})
		for _, hidden := range i.Hidden {
			found, missing := os.Stat(hidden)
			switch below, err := filepath.Rel(resolved(shown), resolved(hidden)); {
			case missing != nil || err != nil || !filepath.IsLocal(below):
			case found.IsDir():
				mounts = append(mounts, []string{"--tmpfs", filepath.Join(shown, below)})
				closed = append(closed, "--remount-ro", filepath.Join(shown, below))
			default:
				mounts = append(mounts, []string{"--ro-bind", os.DevNull, filepath.Join(shown, below)})
			}
		}
	}
	// A folder is mounted before those in it.
	if mounts = append(mounts, own...); s.Packages != "" {
		mounts = append(mounts, []string{"--ro-bind", s.Packages, s.Packages})
	}
	slices.SortStableFunc(mounts, func(a, b []string) int { return cmp.Compare(len(a[len(a)-1]), len(b[len(b)-1])) })
	return slices.Concat([]string{"bwrap"}, apart, slices.Concat(mounts...), closed)
}

// linksTo shows each step from a name to the program that it stands for, unless one of the folders has it.
func linksTo(name string, folders []string) (mounts [][]string) {
	const mostLinks = 40
	for range mostLinks {
		isShown := slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name, folder+"/") })
		target, notLink := os.Readlink(name)
		switch {
		case notLink != nil && isShown:
			return mounts
		case notLink != nil:
			return append(mounts, []string{"--ro-bind", name, name})
		case !isShown:
			mounts = append(mounts, []string{"--symlink", target, name})
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(name), target)
		}
		name = target
	}
	return mounts
}

func resolved(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working folder.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// environment has none of the runner's own variables, which may hold secrets, but for those that find and tune its libraries.
func (*Isolation) environment(p *Python) []string {
	settings := []string{"HOME=/tmp", "LANG=C.UTF-8", "PATH=" + filepath.Dir(p.executable) + ":/usr/local/bin:/usr/bin:/bin"}
	if libraries := os.Getenv("LD_LIBRARY_PATH"); libraries != "" {
		settings = append(settings, "LD_LIBRARY_PATH="+libraries)
	}
	return append(append(settings, tuning()...), "PYTHONUSERBASE="+cmp.Or(os.Getenv("PYTHONUSERBASE"), filepath.Join(os.Getenv("HOME"), ".local")))
}

// tunedLibraries begin the names of variables that choose among numerical kernels, and so change the last digits of results.
var tunedLibraries = []string{"OPENBLAS", "MKL", "BLIS", "NPY", "OMP", "GLIBC"}

// tuning returns this process's settings of those, less the ones that every script gets anew.
func tuning() []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(os.Environ())), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		library, _, _ := strings.Cut(name, "_")
		return !slices.Contains(tunedLibraries, library) || slices.Contains(threadSettings, name)
	})
}

// Installation describes an interpreter.
type Installation struct {
	// Kind is the same for two that have the same version, architecture, packages and tuning.
	Kind    string   `json:"kind"`
	Folders []string `json:"folders"`
	// Paths are those of them in which it looks for packages, in order.
	Paths []string `json:"paths"`
}

const describe = `import hashlib, json, os, sys
if sys.version_info < (3, 11):
    sys.exit("a script needs Python 3.11 or later")
paths = [p for p in sys.path[1:] if os.path.isabs(p) and p != "/" and os.path.isdir(p)]
packages = sorted(n for p in paths for n in os.listdir(p) if n.endswith(("dist-info", "egg-info")))
mark = hashlib.sha256(repr(packages + sys.argv[1:]).encode()).hexdigest()[:8]
kind = "Python %s on %s, packages %s" % (sys.version.split()[0], os.uname().machine, mark)
folders = [os.path.dirname(sys.executable)] + paths
for prefix in (sys.prefix, sys.base_prefix):
    # Any prefix but conda's may also be a project's folder, or a home folder.
    parts = [os.path.join(prefix, each) for each in ("bin", "lib", "lib64", "libexec", "include", "share", "pyvenv.cfg")]
    # Conda builds the real path into its libraries, and Python may have been started through a link.
    folders += [prefix, os.path.realpath(prefix)] if os.path.isdir(os.path.join(prefix, "conda-meta")) else [p for p in parts if not p.endswith(".local/share")]
print(json.dumps(dict(kind=kind, folders=sorted(set(folders)), paths=paths, executable=sys.executable)))
`

// Describe asks the interpreter about itself. If that was a wrapper, p is the real one afterwards.
func (p *Python) Describe(ctx context.Context) (Installation, error) {
	var said struct {
		Installation
		Executable string `json:"executable"`
	}
	var complaint strings.Builder
	command := exec.CommandContext(ctx, p.executable, append([]string{"-c", describe}, tuning()...)...)
	command.Dir, command.Stderr = "/", &complaint
	text, err := command.Output()
	if err == nil {
		err = json.Unmarshal(text, &said)
	}
	if err != nil {
		return Installation{}, fmt.Errorf("%s: %w: %.200s", p.executable, err, strings.TrimSpace(complaint.String()))
	}
	p.executable = said.Executable
	return said.Installation, nil
}

// Executable returns the interpreter's path.
func (p *Python) Executable() string { return p.executable }

// Precompile saves the client's bytecode, which an isolated script cannot.
func (p *Python) Precompile(ctx context.Context) {
	_ = exec.CommandContext(ctx, p.executable, "-I", "-m", "compileall", "-q", p.library).Run() // Without it, scripts only start later.
}
