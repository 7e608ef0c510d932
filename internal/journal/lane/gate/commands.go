package gate

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A lone vote is remembered for keptSweeps, or until maxLone more have come. That outlasts the wait between two repeats of the largest command.
const keptSweeps, maxLone = 20, 1 << 16

// Commands is the part of a gate that matches commands, which a relay also uses while their lane is silent. They need no order
// and no answer, since agents sort them, and copies repeat each until its outcome is in the log. The zero value is ready for use.
type Commands struct {
	// These name the one worker that has vouched for each mark since it last passed.
	recent, older map[uint64]model.NodeID
	sweeps        int
}

// EncodeCommand returns the body for which a copy vouches.
func EncodeCommand(out *meshpb.Output) []byte {
	return model.Marshal(&meshpb.Command{
		Address: out.Address, Cell: out.Cell, Epoch: out.Epoch, Reservation: out.Reservation, Number: out.Number, Tag: out.Tag, Payload: out.Payload,
		AfterFailure: out.AfterFailure,
	})
}

// Take counts a worker's word for some encoded commands, and returns those that another worker has sent too.
func (c *Commands) Take(worker model.NodeID, bodies [][]byte) (passed []*meshpb.Command) {
	for _, body := range bodies {
		mark := Mark(body)
		if cmp.Or(c.recent[mark], c.older[mark], worker) == worker {
			if c.recent == nil || len(c.recent) >= maxLone {
				c.turn()
			}
			c.recent[mark] = worker
			continue
		}
		delete(c.recent, mark)
		delete(c.older, mark)
		if command := new(meshpb.Command); proto.Unmarshal(body, command) == nil {
			passed = append(passed, command)
		}
	}
	return passed
}

// Sweep is called about once a second.
func (c *Commands) Sweep() {
	if c.sweeps++; c.sweeps >= keptSweeps {
		c.turn()
	}
}

func (c *Commands) turn() { *c = Commands{recent: map[uint64]model.NodeID{}, older: c.recent} }
