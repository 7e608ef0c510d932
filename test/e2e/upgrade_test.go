package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// nextRelease builds this source as a release that also knows the next semantics version.
func (u user) nextRelease() string {
	source := filepath.Join(examples, "../internal/core/model/doc.go")
	declaration := func(version int) string { return fmt.Sprint("const Semantics = ", version) }
	u.write("doc.go", strings.Replace(u.read(source), declaration(model.Semantics), declaration(model.Semantics+1), 1))
	u.write("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q}}`, source, filepath.Join(u.dir, "doc.go")))
	binary := filepath.Join(u.dir, "reprise-next")
	output, err := exec.Command("go", "build", "-overlay", filepath.Join(u.dir, "overlay.json"), "-o", binary,
		"-ldflags", "-X github.com/reprise-grid/reprise/internal/cli/commands.release=next", "../../cmd/reprise").CombinedOutput()
	if err != nil {
		u.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	upgraded := newUser(t)
	upgraded.binary = upgraded.nextRelease()
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "2", "--archive", "archive")
	upgraded.dir = u.dir
	l, current, next := u.startLoad(), model.Semantics, fmt.Sprint(model.Semantics+1)

	u.fails("upgrade it first", "cluster", "semantics", next)
	upgraded.change("restart", "journal-1", "journal-2", "journal-3", "worker-1", "worker-2")
	u.fails("worker-3 runs release", "cluster", "semantics", next)
	// Neither the new release nor another change may switch the version unasked.
	u.change("add-lane")
	u.json("cluster").is("semantics", current, "nodes.0.release", "next", "nodes.0.semantics", current+1, "nodes.5.semantics", current)
	upgraded.change("restart", "worker-3")
	u.change("semantics", next)
	switched := u.json("cluster").is("semantics", current+1).number("epoch")
	u.fails("no way back", "cluster", "semantics", fmt.Sprint(current))
	l.verifyAs(upgraded)

	// The old release must refuse what follows the switch, as a worker, as a journal node, in replay and in a restore.
	const archive = ".reprise/archive"
	u.fails("upgrade", "replay")
	u.eventually("the archive passes the switch", func() bool {
		upgraded.ok("checkpoint")
		replay := upgraded.command(t.Context(), "replay", "--archive", archive, "--json")
		verdict, err := replay.Output()
		return err == nil && u.lastLine(string(verdict)).number("through_epoch") > switched
	})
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
