package identity

import (
	"errors"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// The origin has a file of its own, since the record is shown to every peer.
const (
	originFile   = "origin"
	originFormat = 1
)

// Origin returns what the cluster was restored from, or nil if it was not or this node does not know.
func (r *Record) Origin() *historypb.Origin {
	var kept historypb.KeptOrigin
	data, err := disk.ReadChecked(r.Disk, originFile)
	if err != nil || proto.Unmarshal(data, &kept) != nil || kept.Format != originFormat || kept.Restore != r.Name().GetRestore() {
		return nil // The archive supplies it again.
	}
	return kept.Origin
}

// NoteOrigin keeps the origin of the cluster's archive.
func (r *Record) NoteOrigin(origin *historypb.Origin) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if proto.Equal(r.Origin(), origin) {
		return nil
	}
	return writeOrigin(r.Disk, r.Name(), origin)
}

func writeOrigin(files disk.FS, name *journalpb.ClusterName, origin *historypb.Origin) error {
	return disk.WriteChecked(files, originFile, model.Marshal(&historypb.KeptOrigin{Format: originFormat, Restore: name.GetRestore(), Origin: origin}))
}

func forgetOrigin(files disk.FS) error {
	if err := files.Remove(originFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
