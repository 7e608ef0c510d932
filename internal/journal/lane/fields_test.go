package lane

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestNoUnknownFieldOfAnAgentOrWorkerIsSaved(t *testing.T) {
	for _, node := range []model.NodeID{model.NodeOf(model.Agent, 1), pacedWorker.Node} {
		down := &journalpb.DevicesDown{Devices: []string{"p/0"}}
		control := &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: down}}
		pack := func() []byte {
			return (&model.Input{Kind: model.KindControl, Source: model.SourceOf(node, 0), Body: model.Marshal(control)}).Append(nil)
		}
		want, later := pack(), protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
		control.ProtoReflect().SetUnknown(later)
		down.ProtoReflect().SetUnknown(later)

		l := newPacedLane()
		if l.admit(actor.Addr{Node: node}, &meshpb.Offer{Inputs: pack()}, unpaced); !bytes.Equal(l.entry, want) {
			t.Errorf("%s: saved %x, want %x", node, l.entry, want)
		}
	}
}
