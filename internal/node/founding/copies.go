package founding

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// A copy of a granted right cannot see that another was spent. The user's account and the running cluster can tell it.

// lapseWithin is how long a node that does not answer delays a command whose client.json has a granted right.
const lapseWithin = time.Second

// receipt returns the file by which the user's account remembers the founding, or "". A local right is spent as it is granted, and needs none.
func (r *Right) receipt() string {
	dir, err := os.UserConfigDir()
	if err != nil || r.Local {
		return ""
	}
	return filepath.Join(dir, "reprise", "founded", ClusterID(r.Key))
}

func (r *Right) hasReceipt() bool {
	_, err := os.Stat(r.receipt())
	return err == nil
}

// keepReceipt reports no error, since an account without a writable home must be able to found.
func (r *Right) keepReceipt() {
	if name := r.receipt(); name != "" && os.MkdirAll(filepath.Dir(name), 0o700) == nil {
		_ = replace.File(name, nil, 0o600)
	}
}

// Lapse ends the unspent right of the client.json at path, if it has one and the cluster shows that a copy has founded it.
func Lapse(ctx context.Context, api *client.Client, path string) error {
	right, keptIn, err := Held(path)
	if right == nil || right.Lineage != "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lapseWithin)
	defer cancel()
	if _, taken := (&founder{Right: right, api: api}).survey(ctx); !taken {
		return nil
	}
	// The founding may be this very file's, and unfinished.
	if now, _, err := Held(keptIn); now == nil || now.Lineage != "" {
		return err
	}
	return GiveUp(path)
}
