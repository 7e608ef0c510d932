package restore

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// errLetGo says that the lanes fit together only at a place that some log has left to the archive.
var errLetGo = errors.New("the logs that are left fit together only at an epoch that some have let go")

// bestLogs reads the best log of each lane.
type bestLogs interface {
	reach(context.Context, *historypb.ReachRequest) (*historypb.ReachResponse, error)
	examine(context.Context, *historypb.ExamineRequest) (*historypb.ExamineResponse, error)
}

// fit returns the longest starts of the lanes' logs that a crash of the whole cluster could have left.
//
// A marker rests on its seal, a hash on every lane's digests, a settled epoch on the stamps of all its crossings,
// and a stamp on the inputs that made its sender send it. Cutting what rests on a lost entry may take the ground from
// under more, so it goes round until nothing moves. Logs that fit as they are lose nothing.
func fit(ctx context.Context, topology *journalpb.Topology, whole uint64, logs bestLogs) ([]*historypb.ReachResponse, error) {
	const none = math.MaxUint64
	limits := make([]*historypb.ReachRequest, len(topology.Lanes))
	for lane := range limits {
		limits[lane] = &historypb.ReachRequest{
			Lane: uint32(lane), Whole: whole, Epoch: none, Settled: none, Chained: none, Sent: slices.Repeat([]uint64{none}, len(limits)),
		}
	}
	var before []*historypb.ReachResponse
	// examined has where each lane ended when its crossings were last looked at. Until it is cut again, no more can become orphans.
	examined := make([]*historypb.EntryId, len(limits))
	for {
		ends, err := reachAll(ctx, limits, logs)
		if err != nil {
			return nil, err
		}
		if slices.EqualFunc(before, ends, func(a, b *historypb.ReachResponse) bool { return proto.Equal(a.Last, b.Last) }) {
			orphans, err := examineAll(ctx, ends, examined, logs)
			if err != nil || len(orphans) == 0 {
				return ends, err
			}
			for _, l := range limits {
				l.Orphans = append(l.Orphans, orphans...)
			}
		}
		tighten(limits, ends, topology)
		before = ends
	}
}

func reachAll(ctx context.Context, limits []*historypb.ReachRequest, logs bestLogs) ([]*historypb.ReachResponse, error) {
	ends := make([]*historypb.ReachResponse, len(limits))
	reading, ctx := errgroup.WithContext(ctx)
	for lane := range limits {
		reading.Go(func() (err error) {
			if ends[lane], err = logs.reach(ctx, limits[lane]); ends[lane].GetGone() {
				return errLetGo
			}
			return err
		})
	}
	return ends, reading.Wait()
}

// examineAll returns the marks of the stamps whose causes are not kept. No log shows which input of an
// epoch caused a crossing, so for the last epoch of each lane it has the senders run again.
func examineAll(ctx context.Context, ends []*historypb.ReachResponse, examined []*historypb.EntryId, logs bestLogs) ([]uint64, error) {
	stamps, orphans := make([][]byte, len(ends)), make([][]uint64, len(ends))
	for _, end := range ends {
		for in, packed := range model.Inputs(end.Edge) {
			from := model.CellID(in.Source).Lane()
			stamps[from] = append(stamps[from], packed...)
		}
	}
	reading, ctx := errgroup.WithContext(ctx)
	for lane, end := range ends {
		if proto.Equal(examined[lane], end.Last) {
			continue
		}
		examined[lane] = end.Last
		reading.Go(func() error {
			answer, err := logs.examine(ctx, &historypb.ExamineRequest{Lane: uint32(lane), Last: end.Last.Index, Stamps: stamps[lane]})
			if orphans[lane] = answer.GetOrphans(); answer.GetStranded() {
				return errLetGo
			}
			return err
		})
	}
	err := reading.Wait()
	return slices.Concat(orphans...), err
}

// tighten lowers each lane's limits to what the others hold.
func tighten(limits []*historypb.ReachRequest, ends []*historypb.ReachResponse, topology *journalpb.Topology) {
	control := ends[model.ControlLane]
	verified, sent := uint64(math.MaxUint64), make([]uint64, len(ends))
	for lane, end := range ends {
		if lane != int(model.ControlLane) {
			verified = min(verified, max(end.Verified, topology.Lanes[lane].AfterEpoch))
		}
		sent[lane] = end.Epoch
	}
	balanced := balancedThrough(ends, min(verified, control.Settled))
	for lane, l := range limits {
		if l.Chained = min(l.Chained, verified); balanced < min(verified, control.Settled) {
			l.Chained = min(l.Chained, balanced)
		}
		if lane != int(model.ControlLane) {
			l.Epoch = min(l.Epoch, sealedThrough(ends[lane], control))
		} else if balanced < control.Settled {
			l.Settled = min(l.Settled, balanced)
		}
		for from := range sent {
			l.Sent[from] = min(l.Sent[from], sent[from])
		}
	}
}

// balancedThrough returns the epoch, up to last, through which the lanes hold the stamps of all that they sent, and no others.
func balancedThrough(ends []*historypb.ReachResponse, last uint64) uint64 {
	var first uint64
	for _, end := range ends {
		first = max(first, end.First)
	}
	for epoch := first; epoch <= last; epoch++ {
		var sum uint64
		for _, end := range ends {
			if at := epoch - end.First; at < uint64(len(end.Balances)) {
				sum += end.Balances[at]
			}
		}
		known := func(d *journalpb.Divergence) bool { return d.FromEpoch <= epoch && epoch <= d.ThroughEpoch }
		if sum != 0 && !slices.ContainsFunc(ends[model.ControlLane].Unbalanced, known) {
			return epoch - 1
		}
	}
	return last
}

// sealedThrough returns the last epoch that the control lane has sealed and that a lane's markers do not contradict.
// Only the time tells a history from one that an earlier recovery gave up.
func sealedThrough(lane, control *historypb.ReachResponse) uint64 {
	for epoch := max(lane.First, control.First); epoch <= min(lane.Epoch, control.Epoch); epoch++ {
		if marked, sealed := lane.Times[epoch-lane.First], control.Times[epoch-control.First]; marked != 0 && sealed != 0 && marked != sealed {
			return epoch - 1
		}
	}
	return control.Epoch
}
