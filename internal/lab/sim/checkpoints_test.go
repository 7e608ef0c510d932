package sim

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

const keepsAValue = `
def main(args):
    kept = "energy=%d" % (6 if now() > 0 else 5)
    sleep(9)
    return kept
`

// newSpoiled flips the last bit of a text in the checkpoints that wait on one node. Later that node restarts, or all of its role do.
func newSpoiled(text string, bad model.NodeID, all bool) *world {
	w := newWorld(1, nil)
	w.calm, w.crew, w.linger = true, 3, 7*time.Second
	wrong := []byte(text)
	wrong[len(wrong)-1] ^= 1
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		if from.Node != bad || !rotInCheckpoints.after(msg) || w.net.Now() > 7*time.Second {
			return true
		}
		for _, place := range placesIn(w.net.Node(bad).Actor(from.Port), rotInCheckpoints.held) {
			if piece, _ := reflect.TypeAssert[stored.Memory](place); bytes.Contains(piece, []byte(text)) {
				place.Set(reflect.ValueOf(stored.Memory(bytes.Replace(piece, []byte(text), wrong, 1))))
				w.corrupted[bad] = true
			}
		}
		return true
	})
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(compiled("keeps.star", []byte(keepsAValue))(), new(reprisev1.JobSpec))
		w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
	})
	w.net.After(7*time.Second, func() {
		for _, n := range w.machines() {
			if n.ID() == bad || all && n.ID().Role() == bad.Role() {
				n.Crash()
				n.Start()
			}
		}
	})
	return w
}

func TestNoCopyStartsFromACheckpointThatChangedAfterItsDigest(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for role, text := range map[model.Role]string{model.Worker: "energy=6", model.Journal: "calibration"} {
		for _, all := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, all restart: %t", role, all), func(t *testing.T) {
				t.Parallel()
				refused := false
				for number := 1; number <= 3; number++ {
					w := newSpoiled(text, model.NodeOf(role, number), all)
					w.net.Observe = func(_, _ actor.Addr, msg any) {
						find, _ := msg.(*meshpb.FindCheckpoint)
						refused = refused || find.GetBefore() > 0
					}
					mustKeepPromises(t, w)
					if job := w.client.spared[0].job; job.Result.GetJson() != `"energy=6"` || len(w.journal.ledgers[0].Divergences) > 0 {
						t.Errorf("the job returned %v, and these were outvoted: %v", job.Result, w.journal.ledgers[0].Divergences)
					}
				}
				if !refused {
					t.Error("no copy was given a changed checkpoint")
				}
			})
		}
	}
}

// The planted bug is a loader that skips the check.
func TestALoaderThatTrustsOneWorkerIsNoticed(t *testing.T) {
	t.Parallel()
	for number := 1; number <= 3; number++ {
		w := newSpoiled("energy=6", model.NodeOf(model.Worker, number), true)
		w.tamper = append(w.tamper, skipChecksOfCheckpoints)
		if len(w.run().Violations) > 0 {
			return
		}
	}
	t.Error("the planted bug went unnoticed")
}

func skipChecksOfCheckpoints(_, _ actor.Addr, msg any) bool {
	if m, _ := msg.(*meshpb.FoundCheckpoint); m.GetCheckpoint() != nil {
		m.Checkpoint = proto.CloneOf(m.Checkpoint)
		m.Checkpoint.Digest = 0
	}
	return true
}

func TestALaneTakesNoCheckpointUnderADigestThatWasNotAgreed(t *testing.T) {
	t.Parallel()
	w, offered := newWorld(1, nil), 0
	w.calm = true
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		offer, _ := msg.(*meshpb.Offer)
		for in := range model.Inputs(offer.GetInputs()) {
			if in.Kind == model.KindChunk && from.Node.Role() == model.Worker {
				chunk := must[journalpb.Chunk](in.Body)
				chunk.Digest ^= 1
				in.Body = model.Marshal(chunk)
				offer.Inputs, offered = in.Append(nil), offered+1
			}
		}
		return true
	})
	mustKeepPromises(t, w)
	for _, ref := range w.journal.ledgers[1].Checkpoints {
		if ref != nil || offered == 0 {
			t.Fatalf("of %d offered, the lane took %v", offered, ref)
		}
	}
}
