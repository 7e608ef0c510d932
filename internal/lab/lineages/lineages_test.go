package lineages

import (
	"bytes"
	"flag"
	"maps"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/test/tier"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Int("seeds", 60, "how many seeds to run")
)

func TestHistoriesStayApart(t *testing.T) {
	summary := RunSeeds(t.Context(), *firstSeed, *seeds)
	for _, v := range summary.Violations {
		t.Errorf("seed %d breaks %q: %s", v.Seed, v.Rule, v.Detail)
	}
	for _, event := range []string{
		"recoveries", "recoveries_refused", "restores", "copies_made_later", "lineages_asked_for", "folders_put_back", "returning_nodes", "nodes_that_followed", "archive_faults", "compactions", "segments_read",
	} {
		if summary.Coverage[event] == 0 {
			t.Errorf("there were no %s", event)
		}
	}
	t.Log(summary.Coverage)
}

// playAsFound runs a seed under the semantics of its time. Later rules make other requests of the store, so that the seed would draw another play.
func playAsFound(t *testing.T, seed uint64, semantics uint32) {
	w := newWorld(t.Context(), seed, nil)
	w.founding.Semantics, w.hastyGrid = semantics, true
	for _, v := range w.run().Violations {
		t.Errorf("seed %d breaks %q: %s", seed, v.Rule, v.Detail)
	}
}

// One replica has let go of the segment with which the lane now ends, and another still has it.
func TestALaneThatIsCutAtASegmentsEndIsArchived(t *testing.T) {
	playAsFound(t, 620003621, 5)
}

// One entry has the hash of the last verified epoch, and later ones that rest on what a stalled lane has not archived.
func TestARestoreBesideAStallKeepsTheHashThatItNames(t *testing.T) {
	playAsFound(t, 2701092201818, 6)
	playAsFound(t, 2701092201928, 6)
}

// The control lane goes on after a leap of the clock, and the hash of the last verified epoch lies among entries that are cut.
func TestARestoreThatLeavesVerifiedEpochsUnhashedKeepsTheirInputs(t *testing.T) {
	for _, seed := range []uint64{2701101803097, 2701101803470, 2701101805794} {
		if summary := Run(t.Context(), seed, nil); len(summary.Violations) > 0 {
			t.Error(summary.Violations)
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	tier.Long(t)
	// Stores in memory are numbered across runs, so an object that names one differs.
	namesAStore := func(object []byte) bool { return bytes.Contains(object, []byte("memory://")) }
	same := func(a, b []byte) bool { return bytes.Equal(a, b) || namesAStore(a) && namesAStore(b) }
	for seed := range uint64(5) {
		a, b := newWorld(t.Context(), seed, nil), newWorld(t.Context(), seed, nil)
		if !reflect.DeepEqual(a.run(), b.run()) || !maps.Equal(a.truth.before, b.truth.before) || !maps.EqualFunc(a.site.store.Objects(), b.site.store.Objects(), same) {
			t.Errorf("seed %d gives two runs", seed)
		}
	}
}

// keepsPrefix is a node that goes on writing where its parent did.
type keepsPrefix struct{ *identity.Record }

func (k keepsPrefix) Name() *journalpb.ClusterName {
	if origin := k.Origin(); origin.GetLineage() != "" && origin.Archive == "" {
		return &journalpb.ClusterName{Id: clusterID, Lineage: origin.Lineage}
	}
	return k.Record.Name()
}

// inheritsAll is a node whose lineage takes all that its parent has archived, although it gave some up.
type inheritsAll struct {
	*identity.Record
	world *world
}

func (i inheritsAll) Origin() *historypb.Origin {
	origin := proto.CloneOf(i.Record.Origin())
	if len(origin.GetCuts()) > 0 {
		if _, at, err := archive.OpenAt(i.world.ctx, i.world.site.store.Location(), &historypb.Origin{Lineage: origin.Lineage}); err == nil {
			origin.Segments = at.Extent
		}
	}
	return origin
}

// forgetsAncestors is a node that knows only its parent, which may never have reached the archive.
type forgetsAncestors struct{ *identity.Record }

func (f forgetsAncestors) Origin() *historypb.Origin {
	origin := proto.CloneOf(f.Record.Origin())
	if origin != nil {
		origin.Before = nil
	}
	return origin
}

func TestPlantedBugsAreCaught(t *testing.T) {
	tier.Long(t)
	for name, bug := range map[string]struct {
		plant  func(*world, *identity.Record) archive.Cluster
		breaks Rule
	}{
		"a recovery keeps its parent's prefix": {func(_ *world, r *identity.Record) archive.Cluster { return keepsPrefix{r} }, Apart},
		"a lineage inherits what it gave up":   {func(w *world, r *identity.Record) archive.Cluster { return inheritsAll{r, w} }, Apart},
		"a lineage forgets its grandparent":    {func(_ *world, r *identity.Record) archive.Cluster { return forgetsAncestors{r} }, GoesOn},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				w := newWorld(t.Context(), seed, nil)
				w.asCluster = func(r *identity.Record) archive.Cluster { return bug.plant(w, r) }
				if found := w.run().Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == bug.breaks }) {
					t.Log(found)
					return
				}
			}
			t.Error("no seed catches it")
		})
	}
}

func TestNoWorkerGoesBackToAReplacedLineage(t *testing.T) {
	playAsFound(t, 730006925, 5)
}

// Both start from one image with their clocks behind, so their first seals have one time.
func TestTwoRunsThatSealTheSameTimeAreNotJoined(t *testing.T) {
	for _, seed := range []uint64{2701101003949, 2701101004457} {
		for _, v := range Run(t.Context(), seed, nil).Violations {
			t.Error(v)
		}
	}
}

// A lane has let a segment go, and a recovery cuts off the hashes of its last epochs.
func TestTheChainGoesOnAfterARecoveryHasCutOffHashes(t *testing.T) {
	for _, v := range Run(t.Context(), 2701101803664, nil).Violations {
		t.Error(v)
	}
}
