package script

import (
	"context"
	"errors"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxManifestBytes leaves a little of what a job's arguments may have.
const maxManifestBytes = 1<<20 - 4<<10

// FitCluster is for one that may have runners of the last release, which install nothing. It refuses requirements that the user
// has given. A script's own block is passed over with a warning, so that the script runs as it did under that release.
func (b *Bundle) FitCluster(ctx context.Context, api *client.Client, isGiven bool, warn func(format string, args ...any)) error {
	if b.Manifest.Times != nil {
		if keeps, err := keepsFolders(ctx, api); err != nil {
			return err
		} else if !keeps {
			b.Manifest.Times = nil
		} else if len(encode(b.Manifest)) > maxManifestBytes {
			warn("Warning: the inputs' names leave no room to record their times, so a runner or a rerun dates them anew.")
			b.Manifest.Times = nil
		}
	}
	if len(b.Manifest.Requirements) == 0 {
		return nil
	}
	if semantics, err := api.Semantics(ctx); err != nil || !hosting.MayGoBack(semantics) {
		return err
	} else if isGiven {
		return errors.New("this cluster's jobs can have no packages of their own until an operator ends its upgrade with `reprise cluster finalize`")
	}
	warn("Warning: the script's dependencies are neither installed nor checked, since this cluster's upgrade awaits `reprise cluster finalize`.")
	if b.Manifest.Requirements = nil; !notebook.Is(b.Manifest.Main) {
		b.Manifest.Format = min(b.Manifest.Format, record.Version)
	}
	return nil
}
