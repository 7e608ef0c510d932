package golden

import (
	"encoding/hex"
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
)

func TestARestoreBesideAStalledLaneKeepsWhatTheReleaseKept(t *testing.T) {
	const archives = "testdata/stalled"
	eachVersion(t, archives, func(t *testing.T, name string) {
		c := &stoppedCluster{dir: t.TempDir()}
		unpack(t, filepath.Join(archives, name+suffix), c.dir)
		var want struct {
			Epoch      model.Epoch
			Hash       string
			Unverified restore.Unverified
		}
		must(t, json.Unmarshal(c.read(t, "restore.json"), &want))
		end, err := restore.Node(t.Context(), c.restoring(t, rules.Set{}))
		must(t, err)
		sameEpoch := func(a, b restore.LaneEnd) bool { return a.Epoch == b.Epoch }
		if end.Epoch != want.Epoch || hex.EncodeToString(end.Hash[:]) != want.Hash || end.Unverified == nil ||
			!slices.EqualFunc(end.Unverified.Lanes, want.Unverified.Lanes, sameEpoch) {
			t.Errorf("it ends with %+v, and the release's ended with %+v", end, want)
		}
	})
}
