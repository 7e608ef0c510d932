package commands

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const packageIndexEnv = "REPRISE_PACKAGE_INDEX"

// packageIndex is where a script that runs on this machine gets its packages.
type packageIndex string

func (p *packageIndex) addFlag(flags *pflag.FlagSet) {
	flags.StringVar((*string)(p), "package-index", "", "install the script's packages with uv from the index at this `URL`, or a folder of wheels (default: $"+packageIndexEnv+", or none)")
}

// installer returns nil if there is no index.
func (p packageIndex) installer() (*packages.Installer, error) {
	index := cmp.Or(string(p), os.Getenv(packageIndexEnv))
	if index == "" {
		return nil, nil
	}
	if found, err := os.Stat(index); err == nil && found.IsDir() {
		index, _ = filepath.Abs(index) // It has been found from the working folder.
	}
	cache, err := process.CacheFolder()
	if err != nil {
		return nil, err
	}
	return packages.NewInstaller(index, filepath.Join(cache, "packages"), packages.DefaultCacheMiB)
}

// chooseRunners has a script with requirements ask for a runner that installs them, if there is one or it can wait for one.
// Otherwise it goes to one that only checks them, which will do if the environment has them already.
func (o *hostingOptions) chooseRunners(ctx context.Context, r remote) error {
	status, err := client.Call(ctx, r.api, client.API.GetCluster, &reprisev1.GetClusterRequest{WithEnvironments: true})
	if err != nil {
		return err
	}
	installing := strings.TrimSuffix(o.needs.Environment, record.InstallingMark) + record.InstallingMark
	if slices.Contains(status.Environments, installing) || len(o.requirements) > 0 && (o.await || len(status.Environments) == 0) {
		o.needs.Environment = installing
	}
	return nil
}
