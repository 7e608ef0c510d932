package script

import (
	"context"
	"sync/atomic"

	"github.com/reprise-grid/reprise/client"
)

// What a step leaves in a sandbox's /tmp goes into a file that no entry lists, so that only the job's owner and its runner can read it.
// It is a cache: without it, the step runs again. scratch.py has the other half.

// maxScratchBytes bounds what one start keeps, since that counts against its owner's files.
const maxScratchBytes = 256 << 20

// scratchStore is nil unless a runner has the script.
type scratchStore struct {
	api   *client.Client
	job   uint64
	bytes atomic.Int64
}

// serveScratch fetches the file that an opScratch names, or else stores the one that it passes. The answer is its hash, unless that failed.
func (h *host) serveScratch(ctx context.Context, asked *request) (response, error) {
	s := h.scratch
	switch {
	case s == nil:
	case asked.Name != "":
		if h.fetch(ctx, asked) == nil {
			return response{Answer: encode(asked.Name)}, nil
		}
	case asked.hashFile(ctx) == nil && s.bytes.Add(asked.File.Size) <= maxScratchBytes:
		if s.api.Upload(ctx, s.job, nil, asked.content) == nil {
			return response{Answer: encode(asked.File.SHA256)}, nil
		}
	}
	return response{}, ctx.Err()
}
