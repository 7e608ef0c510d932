package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// Settings are what an operator chooses for a runner.
type Settings struct {
	Cores, MemoryMiB uint32
	// Environments has the interpreter of each, by name.
	Environments map[string]string
	// Owner is the one researcher whose scripts it takes if it has no sandbox.
	Owner string
	// PackageIndex, if set, has the packages that scripts may ask for. PackageCacheMiB bounds those that it keeps.
	PackageIndex    string
	PackageCacheMiB uint32
}

type environment struct {
	process.Installation
	python *process.Python
}

// survey finds out what this machine can offer. Only an environment that was asked for by name has to work.
func (r *Runner) survey(ctx context.Context) error {
	hash := pki.HashToken(r.secret)
	r.offer = &journalpb.RunnerOffer{Node: r.Node, Started: time.Now().UnixNano(), SecretHash: hash[:], Cores: r.Cores, MemoryMib: r.MemoryMiB}
	var err error
	r.installer, err = packages.NewInstaller(r.PackageIndex, r.PackageFolder, cmp.Or(int64(r.PackageCacheMiB), packages.DefaultCacheMiB))
	if errors.Is(err, packages.ErrNoUV) {
		r.Log.Warn("this runner installs no packages", "error", err)
	} else if err != nil {
		return err
	}
	interpreters := map[string]string{record.DefaultEnvironment: ""} // the python3 on the PATH
	maps.Copy(interpreters, r.Environments)
	for _, name := range slices.Sorted(maps.Keys(interpreters)) {
		var found environment
		var err error
		if found.python, err = process.FindPython(interpreters[name]); err == nil {
			found.Installation, err = found.python.Describe(ctx)
		}
		switch {
		case err == nil:
			r.add(name, found)
			if r.installer != nil {
				r.add(name+record.InstallingMark, found)
			}
		case interpreters[name] != "":
			return fmt.Errorf("the environment %q: %w", name, err)
		default:
			r.Log.Warn("there is no default environment", "error", err)
		}
	}
	if err := process.PrepareIsolation(ctx); err != nil {
		r.offer.OnlyFor = r.Owner
		r.Log.Warn("without a sandbox, this runner takes only the scripts of "+r.Owner, "error", err)
	}
	return nil
}

func (r *Runner) add(name string, e environment) {
	r.environments[name] = e
	r.offer.Environments = append(r.offer.Environments, &journalpb.RunnerEnvironment{Name: name, Kind: e.Kind})
}

// Offers puts what the runner offers into words.
func (r *Runner) Offers() string {
	names := strings.Join(slices.Sorted(maps.Keys(r.environments)), ", ")
	if names == "" {
		names = "none, as it found no Python 3.11"
	}
	text := fmt.Sprintf("%d cores, %d MiB; environments: %s", r.Cores, r.MemoryMiB, names)
	if r.PackageIndex != "" && r.installer == nil {
		text += "; no uv, so it installs no packages"
	}
	if r.offer.OnlyFor != "" {
		text += "; no sandbox, so only for " + r.offer.OnlyFor
	}
	return text
}
