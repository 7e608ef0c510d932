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
	if kept := loadOrigin(r.Disk); kept.GetRestore() == r.Name().GetRestore() {
		return kept.GetOrigin()
	}
	return nil
}

// loadOrigin returns nil if the file is missing or damaged. The archive supplies it again.
func loadOrigin(files disk.FS) *historypb.KeptOrigin {
	kept := new(historypb.KeptOrigin)
	if data, err := disk.ReadChecked(files, originFile); err != nil || proto.Unmarshal(data, kept) != nil || kept.Format != originFormat {
		return nil
	}
	return kept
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
