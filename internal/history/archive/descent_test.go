package archive

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// forked returns a lane that lost all after some epoch, and went on under a new leader.
func forked(after, last model.Epoch) *historytest.Script {
	return historytest.NewForkedScript(1, 1, after, last, 100)
}

func found(t *testing.T, location, id string) *owner {
	o := &owner{id: id, lineage: NewLineage(rand.Reader)}
	noError(t, mustOpen(t, location).Found(t.Context(), o.Name()))
	o.NoteArchive()
	return o
}

// recovered returns the cluster after a recovery from a log of lane 1 that began after a cut.
func (o *owner) recovered(cut *historypb.Position) *owner {
	child := &owner{id: o.id, lineage: NewLineage(rand.Reader), origin: Descend(o.Name(), o.origin, []*historypb.Position{{}, cut})}
	child.NoteArchive()
	return child
}

// archiveAll returns a stopped replica that has archived a script, and whose answers a new replica gets from the archive too.
func archiveAll(t *testing.T, location string, cluster Cluster, script *historytest.Script, after *historypb.Position) *replica {
	t.Helper()
	r := startReplica(t, location, script, replicaOptions{cluster: cluster, compacted: after.GetIndex()})
	r.awaitCompacted(t)
	r.checkAnswers(t)
	r.stop()
	r.wantKept(t)
	return r
}

func (r *replica) wantKept(t *testing.T) {
	t.Helper()
	added := startReplica(t, r.Archive.Location(), r.script, replicaOptions{number: 1, cluster: r.Cluster, compacted: r.first() - 1})
	defer added.stop()
	added.checkAnswers(t)
	if last, err := added.Archive.Last(t.Context(), 1); err != nil || !proto.Equal(last, r.segment(t, releasable-1)) {
		t.Errorf("lineage %s ends with %v: %v", added.Archive.Lineage(), last, err)
	}
}

func (r *replica) segment(t *testing.T, number uint64) *historypb.Summary {
	segment, err := r.Index.Summary(number)
	noError(t, err)
	return segment
}

// The first recovery is from a stale disk, and the second from a better one. The third and the fourth go on from the first, and the third never has the archive.
func checkLineages(t *testing.T, location string) {
	founded := found(t, location, "ours")
	better := archiveAll(t, location, founded, historytest.NewScript(1, 1, 0, lastEpoch, 100), nil)
	early, late := better.segment(t, 1).End, better.segment(t, 5).End

	// Folders that are only put back stay in their lineage, and give nothing up.
	stalled := startReplica(t, location, forked(80, lastEpoch), replicaOptions{cluster: founded, keepLocal: time.Hour})
	stalled.awaitProblem(t, "(segment 3 of lane 1 differs); data folders that were put back from a copy need a recovery")
	stalled.stop()

	stale := founded.recovered(early)
	first := archiveAll(t, location, stale, forked(80, lastEpoch), early)
	own := first.segment(t, 4).End
	fourth := archiveAll(t, location, stale.recovered(own).recovered(own), first.script, own)
	second := archiveAll(t, location, founded.recovered(late), forked(170, lastEpoch), late)
	for _, r := range []*replica{better, first, second, fourth} {
		r.wantKept(t)
	}
	if _, _, err := OpenAt(t.Context(), location, nil); !errors.Is(err, ErrSeveral) {
		t.Errorf("with no lineage named: %v", err)
	}
}

func TestEachRecoveryIsArchivedBesideTheOthers(t *testing.T) {
	t.Parallel()
	checkLineages(t, t.TempDir())
}

func TestALaneThatARecoveryBeganAgainIsArchivedBesideItsPast(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	ours := found(t, folder, "ours")
	ours.start(t, folder, 1).awaitCompacted(t)
	startReplica(t, folder, historytest.NewScript(2, 1, 3, lastEpoch, 100), replicaOptions{cluster: ours.recovered(new(historypb.Position))}).awaitCompacted(t)
}

func TestARecoveryEntersNoOtherClustersArchive(t *testing.T) {
	t.Parallel()
	named, nameless := t.TempDir(), filledFolder(t)
	found(t, named, "theirs")
	for folder, ours := range map[string]*owner{named: {id: "ours"}, nameless: {}} {
		child := ours.recovered(&historypb.Position{Index: 100, Time: 1})
		child.start(t, folder, 1).wantNothingWritten(t, "another cluster", filepath.Join(folder, prefixOf(child.lineage)))
	}
}

func TestOnlyAnEmptyArchiveIsFounded(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "new")
	ours := found(t, folder, "ours")
	noError(t, mustOpen(t, folder).Found(t.Context(), ours.Name()))
	for _, used := range []string{folder, filledFolder(t)} {
		again := &owner{id: "ours", lineage: NewLineage(rand.Reader)}
		if err := mustOpen(t, used).Found(t.Context(), again.Name()); !errors.Is(err, ErrHasHistory) {
			t.Error(err)
		}
	}
}

func TestAMissingParentArchiveStopsNoArchivingAfterARecovery(t *testing.T) {
	t.Parallel()
	parent, folder := filepath.Join(t.TempDir(), "parent"), t.TempDir()
	script, restored := historytest.NewScript(1, 1, 0, lastEpoch, 100), &owner{id: "ours", lineage: NewLineage(rand.Reader)}
	old := archiveAll(t, parent, nil, script, nil)
	const inherited = releasable - 3
	noError(t, mustOpen(t, folder).Begin(t.Context(), restored.Name(), &historypb.Origin{Archive: parent, Segments: []uint64{0, inherited}}))
	cut := old.segment(t, inherited-1).End
	archiveAll(t, folder, restored, script, cut)

	noError(t, os.Rename(parent, parent+".away"))
	indexed := archivedOnly(t, t.TempDir(), script)
	indexed.stop()
	r := startReplica(t, folder, script, replicaOptions{cluster: restored.recovered(cut), compacted: cut.Index, disk: indexed.disk, keepLocal: time.Hour})
	historytest.Eventually(t, "the last segment, or a problem", func() bool { return r.Epoch() == 200 || r.Problem() != nil })
	noError(t, r.Problem())
	if r.takeStock(t.Context()) == nil {
		t.Error("nothing says that a restore needs the parent")
	}
}

func TestANodeThatAnOldForkGaveUpAddsNothing(t *testing.T) {
	t.Parallel()
	folder := filledFolder(t)
	noError(t, mustOpen(t, folder).createMessage(t.Context(), forkKey(1, 1), &historypb.Fork{Segments: 3, Era: 1}, new(historypb.Fork)))
	startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{keepLocal: time.Hour}).awaitProblem(t, "gave up")
	if last, err := mustOpen(t, folder).Last(t.Context(), 1); err != nil || last.Number != 2 {
		t.Errorf("the lane ends with %v: %v", last, err)
	}
	startReplica(t, folder, forked(80, lastEpoch), replicaOptions{era: 1}).awaitCompacted(t)
}

func TestARunDoesNotGoOnFromAnothersSegmentWithTheSameSummary(t *testing.T) {
	t.Parallel()
	mustNotJoinRunsThatDifferIn(t, 2)
}

// The lane was behind, or the runs began with the same seal.
func TestNorFromOneThatASegmentWithTheSameBytesFollows(t *testing.T) {
	t.Parallel()
	mustNotJoinRunsThatDifferIn(t, 1)
}

// mustNotJoinRunsThatDifferIn has one run archive three segments, and changes the last input of one of them.
func mustNotJoinRunsThatDifferIn(t *testing.T, number uint64) {
	folder, script, other := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	whole := archivedOnly(t, t.TempDir(), script)
	end, changed := whole.segment(t, 2).End, false
	for at := whole.segment(t, number).End.Index; !changed; at-- {
		for in := range model.Inputs(other.Entries[at-1]) {
			if in.Kind == model.KindResults || in.Kind == model.KindClient {
				in.Body[0], changed = in.Body[0]+1, true
			}
		}
	}
	other.Entries = other.Entries[:end.Index+1]
	first := startReplica(t, folder, other, replicaOptions{keepLocal: time.Hour})
	historytest.Eventually(t, "three segments", func() bool { return uint64(first.Epoch()) == end.Epoch })
	startReplica(t, folder, script, replicaOptions{keepLocal: time.Hour}).awaitProblem(t, "is not the one in the log")
}
