package founding

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb/journalpbconnect"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

const (
	fileName        = "founding"
	archiveLimit    = 8 * time.Second
	maxRequestBytes = 64 << 10
	// answerLeaves is time for an answer to reach the socket. One that is lost costs only a repeat.
	answerLeaves = 10 * time.Millisecond
	// rollCallFor is how long workers that are up may take to be heard after a start.
	rollCallFor = 2 * time.Second
)

// Node is a journal node's part in a founding. It is safe for concurrent use.
type Node struct {
	record *identity.Record
	// archive is a location, or empty.
	archive string
	// workers is how many the configuration names.
	workers int
	started time.Time

	mu sync.Mutex
	// leave is done once the node may begin its lanes.
	leave context.Context
	allow func()
}

// NewNode returns one that has no leave to begin a lane.
func NewNode(record *identity.Record, archive string, workers int) *Node {
	leave, allow := context.WithCancel(context.Background())
	return &Node{record: record, archive: archive, workers: workers, started: time.Now(), leave: leave, allow: allow}
}

// Run runs the node, and starts it afresh if it is given leave to begin its lanes.
func (n *Node) Run(ctx context.Context, run func(context.Context) error) error {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(n.leave, stop)()
	if err := run(waiting); err != nil || ctx.Err() != nil || !n.mayBegin() {
		return err
	}
	return run(ctx)
}

func (n *Node) mayBegin() bool { return n.leave.Err() != nil }

// Topology returns the first one. Without leave, it says that every lane has begun, so that empty replicas wait.
func (n *Node) Topology() *journalpb.Topology {
	first := proto.CloneOf(n.record.Founding)
	for _, lane := range first.Lanes {
		lane.Moved = !n.mayBegin()
	}
	for _, name := range n.load().Names {
		first.Claims = append(first.Claims, &journalpb.NameClaim{Node: name})
	}
	return first
}

// load takes a damaged file for none, which makes the folder a stranger to any right that is spent.
func (n *Node) load() *journalpb.Founding {
	saved := new(journalpb.Founding)
	if data, err := disk.ReadChecked(n.record.Disk, fileName); err != nil || proto.Unmarshal(data, saved) != nil {
		return new(journalpb.Founding)
	}
	return saved
}

func (n *Node) save(file *journalpb.Founding) error {
	return disk.WriteChecked(n.record.Disk, fileName, model.Marshal(file))
}

// Handler serves the holder of the right, beside a running journal. It needs no token.
func (n *Node) Handler(journal *server.Node) (string, http.Handler) {
	return journalpbconnect.NewFoundingServiceHandler(service{n, journal}, serving.Options(maxRequestBytes))
}

type service struct {
	node    *Node
	journal *server.Node
}

func refuse(err error) error { return connect.NewError(connect.CodeFailedPrecondition, err) }

func (s service) Found(ctx context.Context, request *connect.Request[journalpb.FoundRequest]) (*connect.Response[journalpb.FoundResponse], error) {
	n, r, asked := s.node, s.node.record, request.Msg
	if ClusterID(asked.Key) != r.ID {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s has the id %q in its configuration, which is not of this client.json", r.Self, r.ID))
	}
	remembered := n.workerKnowsOtherThan(asked.Lineage)
	n.mu.Lock()
	defer n.mu.Unlock()
	said := &journalpb.FoundResponse{Node: uint32(r.Self), Founders: r.Founding.Nodes, Taken: remembered || s.holdsOtherThan(asked.Lineage)}
	acts := asked.Step != journalpb.FoundRequest_STEP_UNSPECIFIED
	if said.Taken && !acts {
		return connect.NewResponse(said), nil
	}
	file := n.load()
	if file.Folder == "" {
		file.Folder = rand.Text()
		if err := n.save(file); err != nil {
			return nil, err
		}
	}
	said.Folder, said.Begun = file.Folder, n.mayBegin() || s.hasBegun()
	switch {
	case said.Taken:
		return nil, fmt.Errorf("another command has founded the cluster at %s", r.Self)
	case said.Begun:
		return connect.NewResponse(said), nil
	case asked.Lineage != "" && !slices.Contains(asked.Folders, file.Folder), acts && asked.Lineage == "":
		return nil, refuse(fmt.Errorf("the right to found was spent on another data folder than %s has now; check that its disk is mounted. "+
			"To go on from an archive, use `reprise restore`, and to begin again, `reprise init`", r.Self))
	}
	var err error
	if said.ArchiveUnnamed, err = n.meetArchive(ctx, asked); err == nil && asked.Step == journalpb.FoundRequest_STEP_BEGIN && !said.ArchiveUnnamed {
		file.Names, said.Begun = asked.Names, true
		err = n.begin(ctx, file, asked.Lineage)
	}
	return connect.NewResponse(said), err
}

// workerKnowsOtherThan first gives the workers time to be heard.
func (n *Node) workerKnowsOtherThan(lineage string) bool {
	for ; ; time.Sleep(rollCallFor / 200) {
		if met, other := n.record.Workers(lineage); other || met >= n.workers || time.Since(n.started) >= rollCallFor {
			return other
		}
	}
}

// holdsOtherThan asks the log too, since a node whose identity is damaged is blank.
func (s service) holdsOtherThan(lineage string) bool {
	r, log := s.node.record, s.journal.Log()
	used := !r.Blank() || slices.ContainsFunc(log.Lanes(), func(lane model.LaneID) bool { return log.Last(lane) > 0 })
	return used && (lineage == "" || lineage != r.Name().GetLineage())
}

func (s service) hasBegun() bool {
	lanes := s.journal.Lanes()
	return len(lanes) > 0 && !slices.ContainsFunc(lanes, func(lane model.LaneID) bool { return s.journal.Log().State(lane).Commit == 0 })
}

// meetArchive refuses an archive that has any other history, and names it if asked to.
func (n *Node) meetArchive(ctx context.Context, asked *journalpb.FoundRequest) (unnamed bool, _ error) {
	if n.archive == "" {
		return false, nil
	}
	kept, err := archive.Open(n.archive)
	if err != nil {
		return false, refuse(err)
	}
	defer kept.Close()
	if err := archive.CheckLocation(n.archive); err != nil { // No wait would mend that.
		return false, refuse(err)
	}
	ctx, cancel := context.WithTimeout(ctx, archiveLimit)
	defer cancel()
	name := &journalpb.ClusterName{Id: n.record.ID, Lineage: asked.Lineage}
	if err = kept.CanFound(ctx, name); err == nil && asked.Step == journalpb.FoundRequest_STEP_NAME_ARCHIVE {
		err = kept.Found(ctx, name)
	}
	if errors.Is(err, archive.ErrHasHistory) {
		return false, refuse(err)
	} else if err != nil {
		return false, connect.NewError(connect.CodeUnavailable, err)
	}
	held, _ := kept.Lineages(ctx) // One that is not there yet holds none.
	at := slices.IndexFunc(held, func(l archive.Lineage) bool { return l.ID == asked.Lineage })
	// Only a founder of other lanes can be late to a history. Any other has an image of its folder from before that.
	if at >= 0 && held[at].Epoch > 0 && slices.Contains(n.record.Founding.Lanes[model.ControlLane].Founders, uint32(n.record.Self)) {
		return false, refuse(fmt.Errorf("archive %s already has this founding's history; to go on from it, use `reprise restore`", kept.Location()))
	}
	// A naming that broke off may have left the lineage's folder without its origin.
	return at < 0 || held[at].Origin == nil, nil
}

// begin gives leave once the call has ended, since the node's new start closes its connections.
func (n *Node) begin(call context.Context, file *journalpb.Founding, lineage string) error {
	if err := n.save(file); err != nil {
		return err
	}
	if n.archive != "" {
		n.record.NoteArchive()
	}
	if err := n.record.Found(lineage); err != nil {
		return err
	}
	n.record.Log.Info("founding the cluster", "lineage", lineage)
	context.AfterFunc(call, func() { time.AfterFunc(answerLeaves, n.allow) })
	return nil
}

// Problems tells the operator of a node that waits for a founding what would help.
func (n *Node) Problems(journal *server.Node) func() []string {
	return func() []string {
		switch self := n.record.Self.String(); {
		case n.record.Blank():
			return []string{self + ": its data folder is empty, and it has met no node with a journal. " +
				"If the cluster is new, `reprise cluster wait` founds it; otherwise check the folders' names, and that their disks are mounted"}
		case n.missedItsTurn(journal):
			return []string{self + ": it has yet to begin all its lanes. If the founding was interrupted, `reprise cluster wait` finishes it"}
		}
		return nil
	}
}

// missedItsTurn reports whether a founding has seen this folder, and left one of its first lanes without an entry.
func (n *Node) missedItsTurn(journal *server.Node) bool {
	first := n.record.Founding.GetLanes()
	return !n.mayBegin() && slices.ContainsFunc(journal.Lanes(), func(lane model.LaneID) bool {
		return int(lane) < len(first) && slices.Contains(first[lane].Founders, uint32(n.record.Self)) && journal.Log().Last(lane) == 0
	}) && n.load().Folder != ""
}

// Stuck is the journal's, unless the node has one of those problems.
func (n *Node) Stuck(journal *server.Node) func() string {
	return func() string { return append(n.Problems(journal)(), journal.Stuck())[0] }
}
