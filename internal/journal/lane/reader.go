package lane

import (
	"fmt"
	"path"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// reader is the actor at a ReaderPort. It does the lane's waiting on the disk.
type reader struct {
	env  actor.Env
	lane model.LaneID
	log  *wal.Log
	disk disk.FS
}

// saveLedger keeps a ledger on disk, which spares a restart the entries before it.
// It holds only the newest, since a replica that catches up passes checkpoints faster than they can be written.
type saveLedger struct{ newest atomic.Pointer[func() []byte] }

func (r *reader) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *feed.Read:
		r.env.Send(from, m.Do(r.log, r.lane))
	case *meshpb.GetChunk:
		if from.Node.Role() != model.Agent {
			r.sendChunk(from, m)
		}
	case *saveLedger:
		if save := m.newest.Swap(nil); save == nil {
			return
		} else if err := disk.WriteChecked(r.disk, ledgerFile(r.lane), (*save)()); err != nil {
			r.env.Log().Warn("cannot save a lane's ledger; a restart will take longer", "lane", r.lane, "error", err)
		}
	}
}

func (*reader) Flush() {}

// sendChunk needs no proof that the entry is committed: a source and seq name one chunk for ever.
func (r *reader) sendChunk(to actor.Addr, m *meshpb.GetChunk) {
	entries, err := r.log.Entries(r.lane, m.Index, m.Index+1, 1)
	if err != nil || len(entries) == 0 {
		return
	}
	for in := range model.Inputs(entries[0].Data) {
		var chunk journalpb.Chunk
		if in.Kind == model.KindChunk && in.Source == m.Source && in.Seq == m.Seq && proto.Unmarshal(in.Body, &chunk) == nil {
			r.env.Send(to, &meshpb.GotChunk{Source: m.Source, Seq: m.Seq, Data: chunk.Data})
		}
	}
}

// ForgetLedger deletes a lane's saved ledger, if it has one.
func ForgetLedger(fs disk.FS, lane model.LaneID) {
	if name := ledgerFile(lane); fs.Remove(name) == nil {
		_ = fs.SyncDir(path.Dir(name)) // A disk that fails here takes no new entries either.
	}
}

// LedgersFolder, in a node's data folder, holds the saved ledgers.
const LedgersFolder = "ledgers"

func ledgerFile(lane model.LaneID) string { return fmt.Sprintf("%s/lane-%d", LedgersFolder, lane) }

// loadLedger returns the newest ledger that the log can carry on from. The
// saved file is only a shortcut, so one that is damaged is passed over, and one that does not fit is deleted.
func (l *Lane) loadLedger() *ledger.Ledger {
	snapshot := l.log.Store.Snapshot(l.log.Lane)
	if file, err := disk.ReadChecked(l.config.Disk, ledgerFile(l.log.Lane)); err == nil {
		saved, err := ledger.Load(l.log.Lane, file)
		if err == nil && saved.Index >= snapshot.Index && saved.Index <= min(l.log.Store.State(l.log.Lane).Commit, l.log.Store.Last(l.log.Lane)) {
			return saved
		}
		// After a recovery the log may reach that index again, with other entries.
		ForgetLedger(l.config.Disk, l.log.Lane)
	}
	restored, err := ledger.Load(l.log.Lane, snapshot.Data)
	if err != nil {
		l.env.Fail(err)
		return ledger.New(l.log.Lane)
	}
	return restored
}
