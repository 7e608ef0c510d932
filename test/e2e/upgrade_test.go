package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/test/tier"
)

// underSemantics builds this source as a release whose newest semantics is another.
func (u user) underSemantics(version int) string {
	source := filepath.Join(examples, "../internal/core/model/doc.go")
	declaration := func(version int) string { return fmt.Sprint("const Semantics = ", version) }
	u.write("doc.go", strings.Replace(u.read(source), declaration(model.Semantics), declaration(version), 1))
	u.write("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q}}`, source, filepath.Join(u.dir, "doc.go")))
	binary := filepath.Join(u.dir, "reprise-other")
	build := exec.Command("go", "build", "-overlay", filepath.Join(u.dir, "overlay.json"), "-o", binary,
		"-ldflags", "-X github.com/reprise-grid/reprise/internal/cli/commands.release=other", "../../cmd/reprise")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		u.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func TestAnUpgradeToTheNextSemanticsUnderLoad(t *testing.T) {
	t.Parallel()
	upgraded := newUser(t)
	upgraded.binary = upgraded.underSemantics(model.Semantics + 1)
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "2", "--archive", "archive")
	upgraded.dir = u.dir
	l, next := u.startLoad(), fmt.Sprint(model.Semantics+1)

	u.change("add-lane")
	upgraded.change("restart")
	u.json("cluster").is("semantics", model.Semantics)
	upgraded.change("finalize")
	switched := u.json("cluster").is("semantics", model.Semantics+1, "nodes.0.release", "other").number("epoch")
	l.verifyAs(upgraded)

	// The old release must refuse what follows the switch, as a worker, as a journal node, in replay and in a restore.
	const archive = ".reprise/archive"
	u.fails("upgrade", "replay")
	upgraded.archiveReplaysPast(switched)
	u.fails("upgrade", "replay", "--archive", archive)
	u.fails("upgrade", "restore", "--from", archive, "--dir", "drill")
	for _, name := range []string{"worker-3", "journal-3"} {
		u.must(u.cluster().Kill(config.ID(name)))
		// A worker meets the version in a seal or in a checkpoint's bytecode, whichever comes first.
		u.fails("semantics version "+next+", but this release", "node", name, "--cluster", u.cluster().Path())
	}
	upgraded.ok("up", "--detach", "--lanes", "2")
	upgraded.change("wait")
}

// The trial's agent is of this source, so the cluster of semantics 2 is too.
func TestNoCommandRunsTwiceThroughALossFromBeforeLeases(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	before, recorder := newUser(t).underSemantics(2), trace.NewRecorder("", 0)
	for _, restore := range []bool{false, true} {
		trials.Loss{Restore: restore, Dir: t.TempDir(), Before: before, Semantics: 2, Binary: reprise}.Try(t.Context(), recorder)
	}
	for _, trial := range recorder.Trace().Trials {
		if trial.Got != trial.Want {
			t.Errorf("%s: got %s, want %s", trial.What, trial.Got, trial.Want)
		}
	}
}
