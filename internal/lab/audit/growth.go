package audit

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// sayGrowth shows what a long run could pile up.
func (r *run) sayGrowth(ctx context.Context) {
	usage, err := client.CallSlow(ctx, r.cluster.api, time.Second, client.API.ListNodeUsage, &reprisev1.ListNodeUsageRequest{})
	if err != nil {
		r.say("the nodes' memory is unknown: %v", err)
		return
	}
	var all, largest uint64
	for _, node := range usage.Nodes {
		all, largest = all+node.ResidentBytes, max(largest, node.ResidentBytes)
	}
	r.say("%d nodes hold %d MiB of memory, the largest %d, with %d MiB of files and %d KiB of logs", len(usage.Nodes), all>>20, largest>>20,
		sizeOf(r.cluster.Resolve(r.cluster.Data))>>20, sizeOf(filepath.Dir(r.cluster.LogPath(r.cluster.Nodes()[0])))>>10)
}

// sizeOf leaves out the files that vanish meanwhile.
func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
