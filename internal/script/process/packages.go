package process

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// siteFolder of the library is on the path only of a script that has Packages.
const siteFolder = "reprise-site"

// siteHook puts those ahead of the interpreter's own, in every Python that the script starts. On PYTHONPATH they would hide
// the standard library, and their .pth files would not be read.
const siteHook = `import os, site, sys
from importlib import machinery, util

_here, _own = os.path.dirname(__file__), os.environ.get("REPRISE_PACKAGES")
sys.path.remove(_here)
if _own:
    _library = os.path.dirname(os.__file__)
    _ahead = (os.path.dirname(_here), _library, os.path.join(_library, "lib-dynload"))
    sys.path.append(_own)
    sys.path.sort(key=lambda each: 0 if each in _ahead else 1 if each == _own else 2)
    site.addsitedir(_own)
_next = machinery.PathFinder.find_spec("sitecustomize")
if _next and _next.loader:
    _next.loader.exec_module(util.module_from_spec(_next))
`

// withPackages adds a script's own to its environment, in which the last setting of a name counts.
func (p *Python) withPackages(environment []string, folder string) []string {
	if folder == "" {
		return environment
	}
	ahead := func(name, first string) string {
		for _, each := range slices.Backward(environment) {
			if rest, is := strings.CutPrefix(each, name+"="); is && rest != "" {
				return name + "=" + first + string(os.PathListSeparator) + rest
			}
		}
		return name + "=" + first
	}
	return append(environment, "REPRISE_PACKAGES="+folder, ahead("PYTHONPATH", filepath.Join(p.library, siteFolder)), ahead("PATH", filepath.Join(folder, "bin")))
}

// RunLimited runs a program that works for a script, under limits as in Script. None of its processes outlives the call.
func RunLimited(ctx context.Context, command *exec.Cmd, memoryMiB int64, cores int) (Ending, error) {
	group, err := newGroup("", "", "")
	if err != nil {
		return Ending{}, err
	}
	defer group.end()
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true, Pgid: group.id()}, time.Second
	return (&Script{MemoryMiB: memoryMiB, Cores: cores}).supervise(ctx, command, new(requests))
}
