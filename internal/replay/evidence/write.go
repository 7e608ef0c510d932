package evidence

import (
	"archive/zip"
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"path"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Write writes the evidence of a job, through its end or, while it runs, through
// the latest verified epoch. Its memory does not grow with the job.
func Write(ctx context.Context, out io.Writer, src history.Source, job *reprisev1.Job, key ed25519.PrivateKey, files ...Files) error {
	return WriteLinked(ctx, out, src, job, key, func(uint64) (*reprisev1.Job, Files, error) { return nil, nil, nil }, files...)
}

// WriteLinked is Write, and adds the jobs whose results that one rests on.
func WriteLinked(ctx context.Context, out io.Writer, src history.Source, job *reprisev1.Job, key ed25519.PrivateKey, find Earlier, files ...Files) error {
	sum := sha512.New()
	signed := io.MultiWriter(out, sum)
	w := &writer{archive: zip.NewWriter(signed), src: src, version: 1, added: map[string]bool{}}
	if err := w.writeJob(ctx, ".", job, files...); err != nil {
		return err
	}
	if err := eachSource(job, func(id uint64) ([]uint64, error) {
		earlier, files, err := find(id)
		if earlier == nil {
			return nil, err
		}
		return study.Sources(earlier), w.writeJob(ctx, folderOf(id), earlier, files)
	}); err != nil {
		return err
	}
	if err := w.archive.Close(); err != nil {
		return err
	}
	if _, err := io.WriteString(signed, label(w.version)); err != nil {
		return err
	}
	signature, err := key.Sign(nil, sum.Sum(nil), signing)
	if err == nil {
		_, err = out.Write(signature)
	}
	return err
}

func (w *writer) writeJob(ctx context.Context, folder string, job *reprisev1.Job, files ...Files) error {
	if w.folder, w.job, w.through, w.program = folder, job, model.Epoch(job.EndEpoch), nil; job.Unstarted {
		w.program = new(journalpb.Program) // An array's is in its members.
		return w.writeDescription()
	}
	if w.through == 0 {
		head, err := w.src.Head(ctx)
		if err != nil {
			return err
		}
		w.through = max(head.Chained, model.Epoch(job.StartEpoch))
	}
	for part, cell := range cellsOf(job) {
		if err := w.writePart(ctx, part, cell); err != nil {
			return fmt.Errorf("export %v: %w", cell, err)
		}
	}
	if err := w.writeDescription(); err != nil {
		return err
	}
	for _, write := range files {
		if err := write(w.through, w.addFile); err != nil {
			return err
		}
	}
	return nil
}

func cellsOf(job *reprisev1.Job) []model.CellID {
	cells := make([]model.CellID, max(job.GetSpec().GetParts(), 1))
	for part := range cells {
		cells[part] = model.CellOf(model.JobID(job.Id), part, int(job.Lanes))
	}
	return cells
}

type writer struct {
	archive *zip.Writer
	src     history.Source
	version int
	added   map[string]bool
	// The rest is of the job that is being written.
	folder  string
	job     *reprisev1.Job
	through model.Epoch
	// program is taken from the first start on a tape.
	program *journalpb.Program
}

func (w *writer) create(name string) (io.Writer, error) {
	return w.archive.CreateHeader(&zip.FileHeader{Name: path.Join(w.folder, name), Method: zip.Deflate, Modified: w.job.SubmittedAt.AsTime()})
}

func (w *writer) writePart(ctx context.Context, part int, cell model.CellID) error {
	from := model.Epoch(w.job.StartEpoch)
	err := w.writeRuns(inputsName(part), func(runs *runWriter) error {
		return history.OwnTape(ctx, w.src, cell, from, w.through, func(inputs []byte) error {
			for in := range model.Inputs(inputs) {
				if w.program == nil {
					w.program = starts.Of(in).GetProgram()
				}
				if err := runs.set(redact(*in).Append(runs.run)); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return w.writeRuns(digestsName(part), func(runs *runWriter) error {
		return w.src.CellDigests(ctx, cell, from, w.through, func(digests []model.CellDigest) error {
			for _, d := range digests {
				if d.Contents != 0 {
					w.version = Version
				}
				if err := runs.set(model.AppendDigests(runs.run, d)); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// redact drops the numbers that only the journal needs. Agents and other cells
// number their inputs per lane, so the gaps would count other jobs' traffic.
func redact(in model.Input) *model.Input {
	if in.Kind == model.KindResults || in.Kind == model.KindCrossing {
		in.Seq, in.Prev = 0, 0
	}
	return &in
}

func (w *writer) writeDescription() error {
	if w.program == nil {
		return fmt.Errorf("the journal holds no start of job %d in epoch %d", w.job.Id, w.job.StartEpoch)
	}
	job, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(w.job)
	if err != nil {
		return err
	}
	description, err := json.MarshalIndent(manifest{Job: job, Filename: w.program.Filename, Through: w.through}, "", "  ")
	if err != nil {
		return err
	}
	for _, member := range []struct {
		name    string
		content []byte
	}{{manifestName, description}, {sourceName, []byte(w.program.Source)}, {bytecodeName, w.program.Bytecode}} {
		out, err := w.create(member.name)
		if err != nil {
			return err
		}
		if _, err := out.Write(member.content); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) writeRuns(name string, fill func(*runWriter) error) error {
	out, err := w.create(name)
	if err != nil {
		return err
	}
	runs := &runWriter{out: out}
	if err := fill(runs); err != nil {
		return err
	}
	return runs.flush()
}

// runWriter writes packed items in runs, each after its length, so that a reader needs only one in memory.
type runWriter struct {
	out io.Writer
	run []byte
}

// set replaces the open run by a longer one.
func (r *runWriter) set(run []byte) error {
	if r.run = run; len(run) < runBytes {
		return nil
	}
	return r.flush()
}

func (r *runWriter) flush() error {
	if len(r.run) == 0 {
		return nil
	}
	if _, err := r.out.Write(binary.AppendUvarint(nil, uint64(len(r.run)))); err != nil {
		return err
	}
	_, err := r.out.Write(r.run)
	r.run = r.run[:0]
	return err
}
