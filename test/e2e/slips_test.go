package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

// mistype edits the cluster's file, and returns a function that puts it right.
func (u user) mistype(right, wrong string) (undo func()) {
	const file = ".reprise/reprise.toml"
	text := u.read(file)
	u.contains(text, right)
	u.write(file, strings.Replace(text, right, wrong, 1))
	return func() { u.write(file, text) }
}

func TestAnEditedConfigurationHarmsNoCluster(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	counter := u.submit("counter.star")
	u.json("send", counter, "5", "--reply").is("reply", 5)

	undo := u.mistype("data = 'data'", "data = 'dta'")
	u.fails("holds no journal", "up", "--detach")
	u.ok("down")
	undo()
	if u.cluster().Running() {
		t.Fatal("down has stopped nothing")
	}

	u.write(".reprise/typo.toml", strings.Replace(u.read(".reprise/reprise.toml"), "replicas = 3", "replicas = 1", 1))
	wrong := []string{"node", "journal-2", "--cluster", ".reprise/typo.toml"}
	u.fails("founded with lanes = 2, replicas = 3", wrong...)
	u.must(os.RemoveAll(filepath.Join(u.dir, ".reprise/data/journal-2")))
	for _, id := range u.cluster().Nodes() {
		if id.String() != "journal-2" {
			u.must(u.cluster().StartNode(id))
		}
	}
	u.fails("founded with lanes = 2, replicas = 3", wrong...)

	u.ok("up", "--detach")
	u.json("send", counter, "2", "--reply").is("reply", 7)
}

func TestAnEarlierReleasesFolderKnowsItsShape(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	u.ok("down")
	u.mistype("id = '"+u.cluster().ID+"'", "")
	left, _ := filepath.Glob(filepath.Join(u.dir, ".reprise/data/*/identity"))
	for _, file := range append(left, filepath.Join(u.dir, ".reprise/started")) {
		u.must(os.Remove(file))
	}
	for wrong, slip := range map[string][2]string{"founded with lanes = 2": {"lanes = 2", "lanes = 1"}, "holds no journal": {"data = 'data'", "data = 'dta'"}} {
		undo := u.mistype(slip[0], slip[1])
		u.fails(wrong, "up", "--detach")
		undo()
		u.ok("down")
	}
	u.ok("up", "--detach")
}

func TestCommandsLeaveAnotherClusterAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.ok("init", "--dir", ".reprise", "127.0.0.1:1")
	u.ok("init", "--dir", "grid", "127.0.0.1:3")
	key := u.read(".reprise/credentials/agent-1.key")
	real := u.with("REPRISE_CONFIG", "grid/client.json")
	for _, command := range [][]string{{"revoke", "agent-1"}, {"remove", "worker-3"}, {"renew"}, {"replace-authority"}} {
		command = append([]string{"cluster"}, command...)
		real.fails("another cluster", command...)
		u.fails("another cluster", append(command, "--config", "grid/client.json")...)
	}
	if real.ok("cluster", "renew", "--dir", "grid"); u.read(".reprise/credentials/agent-1.key") != key {
		t.Error("the trial's key has changed")
	}
}

func TestAnAddedJournalNodeThatTheFolderCannotTakeIsNamed(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	// Unlike a folder's mode, this stops any user.
	obstacle := filepath.Join(u.dir, ".reprise/credentials/journal-4.key")
	u.must(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	u.fails("journal-4 is now a member", "cluster", "add-journal")
	u.must(os.RemoveAll(obstacle))
	u.contains(u.change("add-journal"), "Added journal-4")
}

func TestARemovalThatTheFolderCannotNoteIsNamed(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	for node, command := range map[string]string{"worker-1": "remove", "worker-2": "replace"} {
		// Unlike a folder's mode, this stops any user.
		obstacle := filepath.Join(u.dir, ".reprise/credentials", node+".key")
		u.must(os.Remove(obstacle))
		u.must(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
		u.fails(node+" has been removed from the cluster", "cluster", command, node)
		u.must(os.RemoveAll(obstacle))
		u.contains(u.change("remove", node), "Removed "+node)
	}
}

func TestAddingAJournalNodeIsFinishedOrUndoneAndReplacesAnother(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	api, err := u.cluster().Client()
	u.must(err)
	defer api.Close()
	// This is how far an add-journal gets before it writes to the folder.
	interrupted := func(node string) string {
		free, err := ports.Free(2)
		u.must(err)
		add := &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: &reprisev1.AddJournal{Node: node, ApiAddress: free[0], MeshAddress: free[1]}}
		u.must(operator.Cluster{API: api}.Change(t.Context(), &reprisev1.ChangeTopologyRequest{Change: add}))
		return free[0]
	}
	host := interrupted("journal-4")
	u.contains(u.change("add-journal"), "Added journal-4")
	interrupted("journal-5")
	u.contains(u.change("remove", "journal-5"), "Removed journal-5")

	u.fails("cannot replace itself", "cluster", "replace", "journal-4", host)
	u.fails("already at work", "cluster", "replace", "journal-1", host)
	u.change("wait")
	u.json("cluster").is("nodes.0.node", "journal-1", "nodes.3.node", "journal-4")
}

func TestAJobsErrorCannotSteerATerminal(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	job := u.start("escapes", `def main(args): fail("\x1b[2J" + args["text"])`, "--args", `{"text": "\r\u009b"}`)
	for _, command := range [][]string{{"status", job, "--wait", "--json"}, {"finish", job, "--json"}, {"rerun", job, "--program", "escapes.star"}} {
		if out, err := u.run(1, command...); strings.ContainsAny(err, "\x1b\r\u009b") || strings.ContainsAny(out, "\x1b\r\u009b") {
			t.Errorf("%s writes %q and %q", command[0], out, err)
		}
	}
}
