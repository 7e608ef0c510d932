package identity

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	originFile   = "origin"
	originFormat = 1
)

// Origin returns what the node's lineage goes on from, or nil if a founding began it or the node has yet to hear.
func (r *Record) Origin() *historypb.Origin {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.origin()
}

func (r *Record) origin() *historypb.Origin {
	if r.kept.GetLineage() != word(r.known.Name) {
		return nil
	}
	return r.kept.GetOrigin()
}

// NoteOrigin keeps the origin that the archive has for the node's lineage.
func (r *Record) NoteOrigin(origin *historypb.Origin) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keep(r.known.Name, origin)
}

func (r *Record) keep(name *journalpb.ClusterName, origin *historypb.Origin) error {
	next := &historypb.KeptOrigin{Format: originFormat, Lineage: word(name), Origin: origin}
	if proto.Equal(next, r.kept) {
		return nil
	}
	err := disk.WriteChecked(r.Disk, originFile, model.Marshal(next))
	if err == nil {
		r.kept = next
	}
	return err
}

func loadOrigin(files disk.FS) (*historypb.KeptOrigin, error) {
	kept := new(historypb.KeptOrigin)
	data, err := disk.ReadChecked(files, originFile)
	if err == nil {
		err = proto.Unmarshal(data, kept)
	}
	if err == nil {
		err = model.Later("the file "+originFile+" has format", uint64(kept.Format), originFormat)
	}
	if err != nil {
		return nil, err
	}
	return kept, nil
}

func originIn(said *journalpb.Identity) *historypb.Origin {
	origin := new(historypb.Origin)
	if len(said.Origin) == 0 || proto.Unmarshal(said.Origin, origin) != nil {
		return nil
	}
	return origin
}
