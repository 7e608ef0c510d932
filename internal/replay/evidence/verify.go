package evidence

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

var (
	// ErrNotEvidence marks a file that has no trailer.
	ErrNotEvidence = errors.New("it is not an evidence file, or its end is cut off or changed")
	// ErrSignature marks a file that the key did not sign as it stands.
	ErrSignature = errors.New("its signature does not match: the file was changed, or another cluster's key signed it")
)

// Verdict is what a signed file says, and how its replay compared.
type Verdict struct {
	Job *reprisev1.Job
	*replay.Report
	// Outputs has the last file that a script saved under each name.
	Outputs map[string]script.File
	// Earlier counts the jobs whose results it rests on, and that were replayed too. Missing are those that the file leaves out.
	Earlier int
	Missing []uint64
	// logged has the blocks of a script's job, if the replay was watched.
	logged [][]byte
}

// Script returns the record of a script's job, as a watched replay has derived it. Its Fetch is for the caller to set.
func (v *Verdict) Script() (*script.Record, error) {
	whole, err := script.New(v.Job)
	if err != nil {
		return nil, err
	}
	for _, block := range v.logged {
		for packed := range record.All(block) {
			r, err := packed.Decode()
			if err == nil {
				err = whole.Add(&reprisev1.Block{Records: []*reprisev1.Record{r}})
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return whole, nil
}

// Verify checks that the key signed the file, and replays its job against the
// digests in it. A divergence is part of the verdict, not an error. progress may be nil.
func Verify(ctx context.Context, file io.ReaderAt, size int64, key ed25519.PublicKey, progress func(verified, total uint64)) (*Verdict, error) {
	return Watch(ctx, file, size, key, progress, nil)
}

// Watch is Verify with a watcher for each part, unless watch is nil.
func Watch(ctx context.Context, file io.ReaderAt, size int64, key ed25519.PublicKey, progress func(verified, total uint64),
	watch func(model.CellID) replay.Watcher,
) (*Verdict, error) {
	if err := checkSignature(file, size, key); err != nil {
		return nil, err
	}
	members, err := zip.NewReader(file, size-int64(trailerBytes))
	if err != nil {
		return nil, err
	}
	verdict, err := replayFolder(ctx, members, progress, watch)
	if err != nil {
		return nil, err
	} else if err := verdict.checkLinks(ctx, members); err != nil {
		return nil, err
	}
	return verdict, nil
}

// replayFolder checks one job of a file.
func replayFolder(ctx context.Context, members fs.FS, progress func(verified, total uint64), watch func(model.CellID) replay.Watcher) (*Verdict, error) {
	job, program, through, err := readDescription(members)
	switch {
	case err != nil:
		return nil, err
	case job.Unstarted && watch != nil:
		return nil, fmt.Errorf("job %d is an array, which runs nothing itself; export one of its members", job.Id)
	case job.Unstarted:
		return &Verdict{Job: job, Report: &replay.Report{From: model.Epoch(job.StartEpoch) - 1, Through: through}}, nil
	}
	cells := cellsOf(job)
	src, err := openSource(members, cells, through)
	if err != nil {
		return nil, err
	}
	var result *reprisev1.Payload
	var logged [][]byte
	var outputs map[string]script.File
	if script.ManifestOf(job.Spec) != nil {
		outputs = map[string]script.File{}
	}
	report, err := replay.Job(ctx, src, job, replay.JobOptions{Through: through, Progress: progress, Watch: watch, Block: func(d model.CellDigest, records []byte) {
		if noteOutputs(outputs, records); watch != nil && outputs != nil {
			logged = append(logged, bytes.Clone(records))
		}
		if d.Cell == cells[0] {
			result = record.LastResult(records, result)
		}
	}})
	switch {
	case err != nil:
		return nil, err
	case report.Divergence != nil:
	case !proto.Equal(src.parts[cells[0]].program, program) || !bytes.Equal(starts.ProgramHash(program), job.ProgramHash):
		return nil, errors.New("the program that it shows is not the one that ran")
	case len(job.Spec.GetAfter()) > 0 && src.parts[cells[0]].args != job.Spec.ArgsJson:
		return nil, errors.New("the results that it shows as given are not those that the job ran with")
	case job.Mismatch != nil: // The file itself says that its result may be wrong.
	case job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED && !proto.Equal(result, job.Result):
		return nil, errors.New("the result that it shows is not the one that the replay returns")
	}
	return &Verdict{Job: job, Report: report, Outputs: outputs, logged: logged}, nil
}

func checkSignature(file io.ReaderAt, size int64, key ed25519.PublicKey) error {
	trailer := make([]byte, trailerBytes)
	if size < int64(trailerBytes) {
		return ErrNotEvidence
	} else if _, err := io.ReadFull(io.NewSectionReader(file, size-int64(trailerBytes), int64(trailerBytes)), trailer); err != nil {
		return err
	}
	found := string(trailer[:labelBytes])
	version, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(found, trailerPrefix)))
	if err != nil || version < 1 || found != label(version) {
		return ErrNotEvidence
	} else if version > Version {
		return fmt.Errorf("it has format %d, and this release reads up to %d; use a newer reprise", version, Version)
	}
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("the cluster key has %d bytes, not %d", len(key), ed25519.PublicKeySize)
	}
	sum := sha512.New()
	if _, err := io.Copy(sum, io.NewSectionReader(file, 0, size-ed25519.SignatureSize)); err != nil {
		return err
	}
	if ed25519.VerifyWithOptions(key, sum.Sum(nil), trailer[labelBytes:], signing) != nil {
		return ErrSignature
	}
	return nil
}

func readDescription(members fs.FS) (*reprisev1.Job, *journalpb.Program, model.Epoch, error) {
	description, err1 := fs.ReadFile(members, manifestName)
	source, err2 := fs.ReadFile(members, sourceName)
	bytecode, err3 := fs.ReadFile(members, bytecodeName)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, nil, 0, err
	}
	var m manifest
	if err := json.Unmarshal(description, &m); err != nil {
		return nil, nil, 0, fmt.Errorf("%s: %w", manifestName, err)
	}
	job := new(reprisev1.Job)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(m.Job, job); err != nil {
		return nil, nil, 0, fmt.Errorf("%s: %w", manifestName, err)
	}
	if job.Lanes == 0 || job.GetSpec().GetParts() > model.MaxParts || m.Through == 0 {
		return nil, nil, 0, fmt.Errorf("%s: the lanes, parts or last epoch are out of range", manifestName)
	}
	return job, &journalpb.Program{Filename: m.Filename, Source: string(source), Bytecode: bytecode}, m.Through, nil
}
