package packs

import (
	"crypto/sha256"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Single lays out a small checkpoint as one pack, whose bytes it returns too. It is for simulators that run no copies.
func Single(shard uint32, epoch uint64, checkpoint []byte) (*journalpb.Layout, []byte) {
	size := uint32(len(checkpoint))
	pack, head := newPack(shard, epoch, []chunk{{sha256.Sum256(checkpoint), size}})
	return &journalpb.Layout{Packs: []*journalpb.Pack{pack}, Ranges: []uint32{0, uint32(len(head)), size}}, append(head, checkpoint...)
}
