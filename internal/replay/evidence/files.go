package evidence

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

func fileName(sha256 string) string { return "files/" + sha256 }

// Files writes those that a rerun of a script's job needs as far as an epoch, each to the writer that add returns for its SHA-256.
// That is nil for a file which the evidence has already.
type Files func(through model.Epoch, add func(sha256 string) (io.Writer, error)) error

// addFile does not compress, which would take a journal node half a minute for each gigabyte.
func (w *writer) addFile(sha256 string) (io.Writer, error) {
	if w.added[sha256] {
		return nil, nil
	}
	w.added[sha256] = true
	return w.archive.CreateHeader(&zip.FileHeader{Name: fileName(sha256), Method: zip.Store, Modified: w.job.SubmittedAt.AsTime()})
}

// Fetcher returns the Fetch of a script's record. A file counts by its hash, so the evidence need not be verified again.
func Fetcher(file *os.File) (func(ctx context.Context, sha256 string, to io.Writer) error, error) {
	size, err := file.Seek(-int64(trailerBytes), io.SeekEnd)
	if err != nil {
		return nil, err
	}
	members, err := zip.NewReader(file, size)
	return func(_ context.Context, hash string, to io.Writer) error {
		member, err := members.Open(fileName(hash))
		if errors.Is(err, fs.ErrNotExist) {
			return connect.NewError(connect.CodeNotFound, err)
		} else if err != nil {
			return err
		}
		defer member.Close()
		return script.CopyChecked(to, member, hash, fmt.Errorf("the evidence's %s has another hash", fileName(hash)))
	}, err
}

// noteOutputs adds the files that a block of a script's job says were saved.
func noteOutputs(outputs map[string]script.File, block []byte) {
	if outputs == nil || !bytes.Contains(block, []byte(script.OpSave)) {
		return
	}
	for packed := range record.All(block) {
		r, _ := packed.Decode() // The replay has just made it.
		if e, isEntry := script.Decode(r.GetTelemetry()).(*script.Entry); isEntry && e.Output() != nil {
			outputs[e.File.Name] = *e.File
		}
	}
}
