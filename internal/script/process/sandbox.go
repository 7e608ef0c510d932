package process

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// ErrNoSandbox marks a machine on which a script cannot be confined.
var ErrNoSandbox = errors.New("another's script runs in a sandbox, which needs bubblewrap")

// apart are the options of bubblewrap under which a script has no network, sees no other process, and ends with its caller.
var apart = []string{"--unshare-all", "--cap-drop", "ALL", "--new-session", "--die-with-parent", "--dev", "/dev", "--proc", "/proc"}

// sandbox returns what to put before a script's command, and its environment. It sees what it would on a runner,
// but writes in its real working folder, and in scratch folders.
func (p *Python) sandbox(ctx context.Context, s *Script, scratch string) (prefix, environment []string, err error) {
	if err := prepareSandbox(ctx); err != nil {
		return nil, nil, err
	}
	installed, err := p.Describe(ctx)
	if err != nil {
		return nil, nil, err
	}
	i := &Isolation{Shown: installed.Folders, Hidden: s.Secrets}
	var mounts [][]string
	for _, folder := range temporary {
		mounts = append(mounts, []string{"--tmpfs", folder})
	}
	prefix = i.view(p, s, append(mounts, []string{"--bind", s.Dir, s.Dir}, []string{"--bind", scratch, scratch}))
	if PrepareIsolation(ctx) == nil { // An older bubblewrap cannot.
		prefix = append(prefix, noMounts...)
	}
	return append(prefix, "--chdir", s.Dir, "--"), append(i.environment(p), "HOME="+scratch, "TMPDIR="+scratch), nil
}

// SpareMiB is the memory that a script can take without starving this machine: three quarters of what is available.
func SpareMiB() int64 {
	available := int64(math.MaxInt64)
	_, rest, _ := strings.Cut(procFile("meminfo"), "\nMemAvailable:")
	_, _ = fmt.Sscan(rest, &available) // It is in kilobytes, and only Linux has a sandbox.
	if bytes, err := memlimit.FromCgroup(); err == nil {
		available = min(available, int64(bytes>>10))
	}
	return max(available>>10*3/4, 1)
}
