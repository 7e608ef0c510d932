package golden

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// The log and the archive hold much the same bytes, so they are compressed as one stream.
const suffix = ".tar.zst"

func pack(t testing.TB, folder, path string) {
	t.Helper()
	var packed bytes.Buffer
	compressor, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	must(t, err)
	files := tar.NewWriter(compressor)
	must(t, errors.Join(files.AddFS(os.DirFS(folder)), files.Close(), compressor.Close()))
	must(t, os.WriteFile(path, packed.Bytes(), 0o644))
}

func unpack(t testing.TB, path, folder string) {
	t.Helper()
	packed, err := os.ReadFile(path)
	must(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(packed))
	must(t, err)
	defer decompressor.Close()
	for files := tar.NewReader(decompressor); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		must(t, err)
		data, err := io.ReadAll(files)
		must(t, err)
		if target := filepath.Join(folder, header.Name); header.Typeflag == tar.TypeDir {
			must(t, os.MkdirAll(target, 0o700))
		} else {
			must(t, os.WriteFile(target, data, 0o600))
		}
	}
}
