package admission

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// inspect checks that a node may offer these inputs, and returns the epoch that they must wait for.
func (d *Desk) inspect(node model.NodeID, inputs []byte) (epoch model.Epoch, _ error) {
	epoch = d.log.AfterEpoch() + 1
	var in model.Input
	for len(inputs) > 0 {
		n, err := in.Read(inputs)
		if err == nil {
			err = d.permitted(node, &in)
		}
		if err != nil {
			return 0, err
		}
		epoch, inputs = max(epoch, in.Epoch), inputs[n:]
	}
	return epoch, nil
}

func (d *Desk) permitted(node model.NodeID, in *model.Input) error {
	control, role := d.log.Lane == model.ControlLane, node.Role()
	own := model.SourceNode(in.Source) == node
	allowed := false
	switch in.Kind {
	case model.KindResults:
		allowed = !control && role == model.Agent && own
	case model.KindClient:
		allowed = !control && role == model.Journal
	case model.KindControl:
		allowed = control && own && role != model.Worker
	case model.KindCrossing:
		allowed = role == model.Journal
	case model.KindChunk:
		allowed = role == d.log.CopyRole() && own
	default:
	}
	if !allowed {
		return fmt.Errorf("%s may not offer lane %d an input of kind %d from source %x", node, d.log.Lane, in.Kind, in.Source)
	}
	if err := WellFormed(d.log.Lane, in); err != nil || in.Kind != model.KindChunk {
		return err
	}
	return d.checkChunk(in)
}

// WellFormed returns why that lane would take the input from nobody, or nil.
func WellFormed(lane model.LaneID, in *model.Input) error {
	switch {
	case in.Cell.Lane() != lane || lane == model.ControlLane && in.Cell != model.Grid:
		return fmt.Errorf("%s is not in lane %d", in.Cell, lane)
	case len(in.Body) > model.MaxBody:
		return fmt.Errorf("an input of %d bytes is past the limit of %d", len(in.Body), model.MaxBody)
	case in.Seq == 0 && in.Kind != model.KindControl:
		return errors.New("inputs are numbered from 1")
	case in.Followed:
		return errors.New("only a lane may say that a crossing is followed")
	case in.Kind == model.KindCrossing && (len(in.Body) == 0 || in.Check != model.Checksum(in.Body)):
		return errors.New("a crossing does not match its hash")
	}
	return nil
}

// checkChunk takes a checkpoint only under a digest that the lane has journaled. The ledger ignores one that is no later than the latest.
func (d *Desk) checkChunk(in *model.Input) error {
	c, err := ledger.ReadChunk(in.Body)
	if err != nil || int(c.Shard) >= d.log.Lane.Shards() || c.Total != 1 || !packs.WellFormed(c) {
		return errors.New("a checkpoint's chunk is malformed")
	}
	agreed := func(s *journalpb.StateDigest) bool { return s.Epoch == c.Epoch && s.Digest == c.Digest }
	if c.Epoch > d.log.Ledger.Checkpoints[c.Shard].GetEpoch() && !slices.ContainsFunc(d.log.Ledger.States[c.Shard], agreed) {
		return errors.New("no two copies have agreed on this checkpoint")
	}
	return nil
}
