package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
)

func TestWhatARecordKeepsIsMendedFromItsTwin(t *testing.T) {
	t.Parallel()
	folder, ctx := t.TempDir(), t.Context()
	a := archivedOnly(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100)).Archive
	object := zstd.EncodeTo(nil, []byte("inputs"))
	name, err := a.WriteExtract(ctx, 1, object)
	noError(t, err)
	h := &historypb.Horizon{Number: 1, Segments: []uint64{0, 3}, Extracts: []*historypb.Extract{{Name: name}}}
	noError(t, a.ProposeHorizon(ctx, h))
	mend := func() {
		noError(t, a.mendRecord(ctx, h, time.Hour))
		noError(t, a.mendFirst(ctx, h, 1, time.Hour))
	}
	mend()
	for _, pattern := range []string{"extracts/*", "horizon/*", "twins/*", "lane-1/000000000003.*"} {
		names, _ := filepath.Glob(filepath.Join(folder, pattern))
		if len(names) != 2 {
			t.Fatalf("%s matches %v", pattern, names)
		}
		for _, file := range names {
			want, err := os.ReadFile(file)
			noError(t, err)
			for _, spoil := range []func(string) error{os.Remove, func(file string) error { return os.WriteFile(file, make([]byte, len(want)), 0o600) }} {
				noError(t, spoil(file))
				if data, err := a.ReadExtract(ctx, name, &historypb.Section{Size: uint64(len(object)), Checksum: index.Checksum(object)}); string(data) != "inputs" {
					t.Errorf("with %s spoiled, the extract reads %q, %v", file, data, err)
				}
				mend()
				if got, err := os.ReadFile(file); string(got) != string(want) {
					t.Errorf("%s is not written again: %v", file, err)
				}
			}
		}
	}
}
