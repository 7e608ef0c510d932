package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// ServeFiles lets jobs have files. It comes before Serve.
func (g *Gateway) ServeFiles(store *files.Store) {
	g.files = store
	for method, handle := range map[string]func(http.ResponseWriter, *http.Request, uint64) error{http.MethodPut: g.putPiece, http.MethodGet: g.getFile} {
		g.mux.Handle(method+" "+client.FilesPath, g.Authenticated(g.advertise(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			job, _ := strconv.ParseUint(r.URL.Query().Get("job"), 10, 64) // 0 is refused as missing.
			if err := handle(w, r, job); err != nil {
				w.Header().Del("Content-Length")
				refuseHTTP(w, r, public(r.Context(), err))
			}
		}))))
	}
}

// filesOf returns a job whose files the caller may read.
func (g *Gateway) filesOf(ctx context.Context, id uint64) (files.Job, *outline, error) {
	job, err := g.outline(ctx, id)
	if err != nil {
		return files.Job{}, nil, err
	} else if g.files == nil {
		return files.Job{}, nil, refuse(connect.CodeUnimplemented, "this node keeps no files")
	}
	return files.Job{ID: id, Submitted: job.submitted, Owner: job.owner, Lanes: job.lanes, HasEnded: job.ended}, job, nil
}

// takerOfFiles returns a job to whose files the caller may add.
func (g *Gateway) takerOfFiles(ctx context.Context, id uint64) (files.Job, error) {
	taker, job, err := g.filesOf(ctx, id)
	switch {
	case err != nil:
	case !job.takesFrom(access.CallerOf(ctx)):
		err = refuse(connect.CodePermissionDenied, "only its owner may give job %d files", id)
	case !job.mayBeScript || job.ended && access.CallerOf(ctx).Job != id: // Its runner stores what the script has left.
		err = refuse(connect.CodeFailedPrecondition, "job %d takes no files, as it has ended or is not a Python script's", id)
	}
	return taker, err
}

// KeepFiles makes files a job's, or says which pieces must be sent first.
func (g *Gateway) KeepFiles(ctx context.Context, r *connect.Request[reprisev1.KeepFilesRequest]) (*connect.Response[reprisev1.KeepFilesResponse], error) {
	job, err := g.takerOfFiles(ctx, r.Msg.Job)
	if err != nil {
		return nil, err
	}
	isList := func(file *reprisev1.FileLayout) bool { return bytes.Equal(file.Sha256, record.LeftKey[:]) }
	if access.CallerOf(ctx).Job != job.ID && slices.ContainsFunc(r.Msg.Files, isList) {
		return nil, refuse(connect.CodePermissionDenied, "only its runner may list what job %d's script has left", job.ID)
	}
	// The time decides with which segment the files are archived.
	epoch, now := g.uplink.Jobs.Seal()
	if epoch == 0 || g.uplink.Jobs.Stalled() != nil {
		return nil, refuse(connect.CodeUnavailable, "this node does not know the cluster's time; retry the same request")
	}
	lacking, err := g.files.Keep(ctx, job, now, r.Msg.Files)
	return respond(&reprisev1.KeepFilesResponse{Lacking: lacking}, err)
}

func (g *Gateway) putPiece(_ http.ResponseWriter, r *http.Request, id uint64) error {
	// Otherwise a caller who is still sending may see only that the connection has closed, and not why.
	defer io.CopyN(io.Discard, r.Body, client.PieceBytes) //nolint:errcheck // The caller may have gone.
	job, err := g.takerOfFiles(r.Context(), id)
	if err == nil {
		err = exchangeOf(r.Context()).Hold(files.MemoryFor(r.ContentLength))
	}
	if err != nil {
		return err
	}
	job.Alone = r.ContentLength == client.PieceBytes && g.runsAlone(r.Context(), id)
	return g.files.Put(r.Context(), job, r.ContentLength, r.Body)
}

// runsAlone reports whether a job is known to be the cluster's only live one.
func (g *Gateway) runsAlone(ctx context.Context, id uint64) bool {
	live, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{LiveOnly: true, Limit: 2}}})
	return err == nil && len(live.Jobs) == 1 && live.Jobs[0].Id == id
}

func (g *Gateway) findFile(ctx context.Context, id uint64, sha256 string) (files.File, error) {
	job, known, err := g.filesOf(ctx, id)
	if err == nil && known.ended {
		var ended *reprisev1.Job
		if ended, err = g.job(ctx, id); err == nil {
			err = g.mustBeKept(ctx, ended)
		}
	}
	if err == nil && known.filesOf != 0 {
		job, err = g.keeperOf(ctx, job, sha256)
	}
	if err != nil {
		return files.File{}, err
	}
	sum, err := hex.DecodeString(sha256)
	if err != nil || len(sum) != 32 {
		return files.File{}, invalid("sha256 must be 64 hexadecimal digits; `reprise files %d` lists them", id)
	} else if record.IsFoldersKey(sum) && access.CallerOf(ctx).User != known.owner {
		return files.File{}, refuse(connect.CodePermissionDenied, "only its owner may read what job %d found in its folders", id)
	}
	return g.files.Find(ctx, job, sum)
}

// findNamedFile is findFile, and tells a file that the job's log names, and so has been lost, from one that it never had.
func (g *Gateway) findNamedFile(ctx context.Context, id uint64, sha256 string) (files.File, error) {
	file, absent := g.findFile(ctx, id, sha256)
	if connect.CodeOf(absent) != connect.CodeNotFound {
		return file, absent
	}
	job, err := g.wholeJob(ctx, id)
	script := record.ManifestOf(job.GetSpec())
	if err != nil || script == nil || script.Format < 2 || mustHaveRun(job) != nil {
		return file, absent
	}
	// A script begins only once its own files are saved. A helper's are another job's.
	named, isOwn := false, func(f record.File) bool { return f.SHA256 == sha256 }
	err = g.readTelemetrySoFar(ctx, job, 0, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, r := range block.Records {
				switch logged := record.Decode(r.GetTelemetry()).(type) {
				case *record.Entry:
					named = named || slices.ContainsFunc(logged.Files(), isOwn)
				case *record.Environment:
					named = named || script.Helps == nil && slices.ContainsFunc(script.Files, isOwn)
				}
			}
		}
		return nil
	})
	if !named {
		return file, cmp.Or(err, absent)
	}
	// It may have been saved since the first look.
	if file, err = g.findFile(ctx, id, sha256); connect.CodeOf(err) == connect.CodeNotFound {
		err = refuse(connect.CodeDataLoss, "job %d had the file %s, but no node or archive has it now; a recovery or a partial restore may have lost it", id, sha256)
	}
	return file, err
}

// AwaitsFiles reports whether a job may yet have a runner read its files. It says so too if it cannot tell.
func (g *Gateway) AwaitsFiles(ctx context.Context, id uint64) bool {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}})
	return err != nil || slices.ContainsFunc(answer.Jobs, func(job *reprisev1.Job) bool {
		return !final(job) && (job.Unstarted || job.Spec.GetHosting() != nil)
	})
}

// keeperOf returns the array or schedule that has a member's script and inputs, if a file is one of those, and otherwise the member.
func (g *Gateway) keeperOf(ctx context.Context, member files.Job, sha256 string) (files.Job, error) {
	job, err := g.wholeJob(ctx, member.ID)
	if script := record.ManifestOf(job.GetSpec()); script != nil && slices.ContainsFunc(script.Files, func(f record.File) bool { return f.SHA256 == sha256 }) {
		member, _, err = g.filesOf(access.SeeingAll(ctx), job.FilesOf)
	}
	return member, err
}

func (g *Gateway) getFile(w http.ResponseWriter, r *http.Request, id uint64) error {
	ctx, query := r.Context(), r.URL.Query()
	file, err := g.findNamedFile(ctx, id, query.Get("sha256"))
	if err == nil {
		err = g.mustBeShared(ctx, id, query.Get("sha256"))
	}
	if err != nil {
		return err
	}
	offset, err := strconv.ParseInt("0"+query.Get("offset"), 10, 64)
	if err != nil || offset > file.Size() {
		return invalid("offset must be from 0 to the file's size, %d", file.Size())
	} else if err := exchangeOf(ctx).Hold(files.MemoryFor(file.Size())); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(file.Size()-offset, 10))
	out := &pieceWriter{send: func(_ uint64, data []byte) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		_, err := w.Write(data)
		return err
	}}
	if key, _ := hex.DecodeString(query.Get("sha256")); record.IsFoldersKey(key) {
		content, err := file.ReadKeyed(ctx, record.MaxFoldersBytes)
		if err == nil {
			_, _ = w.Write(content[offset:]) // The caller may have gone.
		}
		return err
	}
	// An answer that has begun ends short. Its caller learns why on asking for the rest.
	if err := file.Copy(ctx, offset, out); out.offset == 0 {
		return err
	}
	return nil
}

// readSource returns a small file of a job, if it has the size that the job states.
func (g *Gateway) readSource(ctx context.Context, id uint64, sha256 string, size int64) ([]byte, error) {
	file, err := g.findFile(ctx, id, sha256)
	if err != nil {
		return nil, err
	} else if file.Size() != size {
		return nil, io.ErrShortBuffer
	}
	var content bytes.Buffer
	err = file.Copy(ctx, 0, &content)
	return content.Bytes(), err
}

// neededFiles gives evidence all that a script reads. Outputs are left out, since a rerun makes them again.
func (g *Gateway) neededFiles(ctx context.Context, job *reprisev1.Job) evidence.Files {
	return func(through model.Epoch, add func(sha256 string) (io.Writer, error)) error {
		script := record.ManifestOf(job.Spec)
		if script == nil {
			return nil
		}
		named := record.NewNamed(script)
		query := records.Query{Request: &reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"telemetry"}, ThroughEpoch: uint64(through)}, Job: job}
		if err := g.streamLogs(ctx, query, named.Add); err != nil {
			return err
		}
		for _, sha256 := range slices.Sorted(maps.Keys(named.Read)) {
			file, err := g.findFile(ctx, job.Id, sha256)
			if connect.CodeOf(err) == connect.CodeNotFound {
				continue // The job stopped before it was saved, or a recovery lost it. The rest can still be proved.
			} else if err != nil {
				return err
			}
			to, err := add(sha256)
			if err != nil {
				return err
			} else if to == nil {
				continue
			} else if err := file.Copy(ctx, 0, to); err != nil {
				return err
			}
		}
		return nil
	}
}
