package lineages

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// archiveAll starts every node, and archives some epochs of which no log lets go. It calls meddle before it stops them.
func (w *world) archiveAll(meddle func(*shift)) {
	s := &shift{world: w}
	for i := range w.journals() {
		s.members = append(s.members, w.start(i, archiveSetting))
	}
	s.author = w.newAuthor(s.members)
	for _, n := range s.members {
		s.addArchivers(n)
		defer n.stop()
	}
	for _, a := range s.archivers {
		a.KeepLocal = 24 * time.Hour
	}
	s.settle()
	s.settle()
	meddle(s)
}

// leave has a replica keep only the entries of a lane that are after one and through another. The first ends segment 0, if it is not 0.
func (s *shift) leave(n *node, lane model.LaneID, after, through uint64) {
	write := &wal.Write{Lane: lane, State: &wal.State{Term: n.log.State(lane).Term, Commit: through}}
	if after > 0 {
		write.Snapshot = &wal.Snapshot{Index: after, Term: n.term(lane, after), Data: got(s.archivers[0].Archive.State(s.ctx, lane, 0))}
	}
	for entry, err := range n.log.Range(lane, after+1, through+1) {
		write.Entries = append(write.Entries, got(entry, err))
	}
	must(n.log.Seed(&wal.Write{Lane: lane, Drop: true}))
	must(n.log.Seed(write))
}

// keeping returns what is left of a replica's log. It is given where the lane's first segment ends, and its log.
type keeping func(lane model.LaneID, replica int, end, last uint64) (after, through uint64)

// recoverFrom accepts a loss of all the rest, without the archive.
func recoverFrom(t *testing.T, keeps keeping) error {
	w := newWorld(t.Context(), 1, nil)
	defer w.release()
	w.foundSite()
	return w.recoverFrom(keeps)
}

func (w *world) recoverFrom(keeps keeping) error {
	w.archiveAll(func(s *shift) {
		for _, r := range s.author.lanes {
			end := got(s.archivers[0].Archive.Summary(s.ctx, r.lane, 0)).End.Index
			for i, n := range r.nodes {
				after, through := keeps(r.lane, i, end, n.log.Last(r.lane))
				s.leave(n, r.lane, after, through)
			}
		}
	})
	lineage, err := w.acceptLoss(unset, nobody, "")
	if err == nil {
		w.begin(lineage)
		w.archiveAll(func(*shift) {})
		for _, l := range w.survey(w.site) {
			w.audit(w.site, l)
		}
	}
	return err
}

// One replica has just been sent a snapshot, and the others' logs end with the same entry, though their indexes have seen the next.
func TestALogThatIsOnlyASnapshotYieldsToOneWithItsEntries(t *testing.T) {
	for short := range model.LaneID(2) {
		for bare := range 3 {
			err := recoverFrom(t, func(lane model.LaneID, replica int, end, last uint64) (uint64, uint64) {
				if lane != short {
					return 0, last
				} else if replica == bare {
					return end, end
				}
				return 0, end
			})
			if err != nil {
				t.Errorf("lane %d, replica %d: %v", short, bare, err)
			}
		}
	}
}

// A lane that ended at the start of its best log would inherit a segment without the entry that shows its end.
func TestALaneThatEndsNearTheStartOfItsBestLogIsArchivedOrRefused(t *testing.T) {
	outcomes := map[bool]int{}
	for compacted := range model.LaneID(2) {
		for _, length := range []uint64{0, 1, 1000} {
			for others := range uint64(8) {
				err := recoverFrom(t, func(lane model.LaneID, replica int, end, last uint64) (uint64, uint64) {
					if lane == compacted && replica == 0 {
						return end, min(end+length, last)
					}
					return 0, min(end+others-2, last)
				})
				if outcomes[err == nil]++; err != nil && !strings.Contains(err.Error(), "some have let go") {
					t.Errorf("lane %d, with %d entries: %v", compacted, length, err)
				}
			}
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the recoveries that succeed and fail are %v", outcomes)
	}
}

// A lineage that has archived less than it began with is read as it began. Its heir inherits segments that the lineage itself does not,
// and never reaches the archive. So the next heir must look for them in the same way. Seed 2701091702488 found this.
func TestAnHeirFindsWhatItsParentTookFromAYoungLineage(t *testing.T) {
	w := newWorld(t.Context(), 1, nil)
	defer w.release()
	w.foundSite()
	w.archiveAll(func(*shift) {})
	recoverAs := func(kind weather, named string) string {
		parent, lineage := w.site.now.run.lineage, got(w.acceptLoss(kind, nobody, named))
		w.begin(lineage)
		maps.Copy(w.truth.hashes[lineage], w.truth.hashes[parent])
		return lineage
	}
	young := recoverAs(sound, "")
	record := got(identity.Open(w.identityOf(0, archiveSetting)))
	must(w.site.open().Begin(w.ctx, record.Name(), record.Origin()))
	for _, folder := range w.site.now.disks {
		folder.Wipe()
	}
	recoverAs(sound, young)
	recoverAs(unset, "")
	w.archiveAll(func(*shift) {})
	for _, l := range w.survey(w.site) {
		w.audit(w.site, l)
	}
}

// shortOfASegment has the data lanes' logs end that many entries before their first segments do, which one control replica has let go.
func shortOfASegment(short uint64) keeping {
	return func(lane model.LaneID, replica int, end, last uint64) (uint64, uint64) {
		if lane != model.ControlLane {
			return 0, end - short
		} else if replica == 0 {
			return end, last
		}
		return 0, last
	}
}

// The same markers then come again, at the same entries, with other inputs between them.
func TestAnIndexThatHasMoreThanTheBestLogIsBuiltAgain(t *testing.T) {
	for short := range uint64(8) {
		if err := recoverFrom(t, shortOfASegment(short)); err != nil {
			t.Errorf("%d entries short: %v", short, err)
		}
	}
}

// Hashes were late, so the control lane keeps a seal that no data lane has. The grid of a replica that has let it go could never send its marker.
func TestAControlReplicaThatHasLetGoOfAMissingMarkerStartsAfresh(t *testing.T) {
	w := newWorld(t.Context(), 1, nil)
	defer w.release()
	w.foundSite()
	var nodes []*node
	for i := range w.journals() {
		nodes = append(nodes, w.start(i, archiveSetting))
	}
	a := w.newAuthor(nodes)
	for _, checkpoint := range []bool{false, false, true, false} {
		steps := a.steps(checkpoint)
		for _, step := range steps[:len(steps)-1] {
			step()
		}
	}
	for _, n := range nodes {
		n.stop()
	}
	if err := w.recoverFrom(shortOfASegment(7)); err != nil {
		t.Error(err)
	}
}
