package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A runner keeps whatever lies in an ended script's folder, and no rule can tell which of that is secret.
// So a job's other readers get only the files that its owner gave it, or that its script saved.

// sharedJobs bounds the jobs whose shared files are remembered.
const sharedJobs = 32

// jobKey tells a job from one that a restore has given its id.
type jobKey struct {
	id        uint64
	submitted time.Time
}

// sharedFiles has the hashes of the files that all of a job's readers may read, as far as its log has been read. It never changes.
type sharedFiles struct {
	hashes  map[string]bool
	through uint64
}

// readShared goes on in a job's log from an earlier look.
func (g *Gateway) readShared(ctx context.Context, job *reprisev1.Job, script *record.Manifest, last sharedFiles) (sharedFiles, error) {
	if final(job) && last.through >= job.EndEpoch {
		return last, nil
	}
	named := record.NewNamed(script)
	err := g.readTelemetrySoFar(ctx, job, last.through, func(response *reprisev1.LogsResponse) error {
		last.through = max(last.through, response.ThroughEpoch)
		return named.Add(response)
	})
	maps.Copy(named.Read, named.Chosen)
	maps.Copy(named.Read, last.hashes)
	return sharedFiles{named.Read, last.through}, err
}

// mustBeShared fails if a job's file is for its owner and the operators alone, and the caller is neither.
func (g *Gateway) mustBeShared(ctx context.Context, id uint64, sha256 string) error {
	known, err := g.outline(ctx, id)
	if caller := access.CallerOf(ctx); err != nil || caller.Operator || caller.User == known.owner {
		return err
	}
	key := jobKey{id, known.submitted}
	last, _ := g.scripts.shared.Get(key)
	if last.hashes[sha256] {
		return nil
	}
	job, err := g.wholeJob(ctx, id)
	script := record.ManifestOf(job.GetSpec())
	if err != nil || script == nil || job.Spec.Hosting == nil || slices.ContainsFunc(script.Files, func(f record.File) bool { return f.SHA256 == sha256 }) {
		return err
	}
	if last, err = g.readShared(ctx, job, script, last); err != nil {
		return err
	}
	if g.scripts.shared.Add(key, last); last.hashes[sha256] {
		return nil
	} else if mayHaveLeft(job) {
		left, err := g.readLeft(ctx, job)
		if err != nil || left != nil && slices.ContainsFunc(left.Files, func(f record.File) bool { return f.SHA256 == sha256 && f.IsExecutedNotebook() }) {
			return err
		}
	}
	return refuse(connect.CodePermissionDenied, "only its owner may read a file that job %d left on its runner; a script shares one with `reprise.save`", id)
}
