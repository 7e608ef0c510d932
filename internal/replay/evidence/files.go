package evidence

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func fileName(sha256 string) string { return "files/" + sha256 }

// Files writes those that a rerun of a script's job needs as far as an epoch, each to the writer that add returns for its SHA-256.
type Files func(through model.Epoch, add func(sha256 string) (io.Writer, error)) error

// addFile does not compress, which would take a journal node half a minute for each gigabyte.
func (w *writer) addFile(sha256 string) (io.Writer, error) {
	return w.archive.CreateHeader(&zip.FileHeader{Name: fileName(sha256), Method: zip.Store, Modified: w.job.SubmittedAt.AsTime()})
}

// Fetcher returns the Fetch of a script's record, for the evidence at a path. A file counts by its hash, so the evidence need not be verified again.
func Fetcher(path string) func(ctx context.Context, sha256 string, to io.Writer) error {
	return func(_ context.Context, hash string, to io.Writer) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		size, err := file.Seek(-int64(trailerBytes), io.SeekEnd)
		if err != nil {
			return err
		}
		members, err := zip.NewReader(file, size)
		if err != nil {
			return err
		}
		member, err := members.Open(fileName(hash))
		if errors.Is(err, fs.ErrNotExist) {
			return connect.NewError(connect.CodeNotFound, err)
		} else if err != nil {
			return err
		}
		defer member.Close()
		sum := sha256.New()
		if _, err = io.Copy(io.MultiWriter(to, sum), member); err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
			return fmt.Errorf("the file %s in %s has another hash", hash, path)
		}
		return err
	}
}
