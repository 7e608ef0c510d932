package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// change runs a subcommand of `reprise cluster`, which says what it waits for if it never ends.
func (u user) change(args ...string) string {
	u.Helper()
	return u.ok(append([]string{"cluster"}, append(args, "--timeout", (commandLimit/2).String())...)...)
}

func (u user) must(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

// pluck returns one field of each element of a list.
func (v value) pluck(list, field string) (texts []string) {
	v.Helper()
	for i := range v.at(list).([]any) {
		texts = append(texts, v.text(fmt.Sprintf("%s.%d.%s", list, i, field)))
	}
	return texts
}

func (u user) wantNodes(want ...string) {
	u.Helper()
	u.change("wait")
	if got := u.json("cluster").pluck("nodes", "node"); !slices.Equal(got, want) {
		u.Fatalf("the nodes are %v, not %v", got, want)
	}
}

func (u user) runsShards(worker string) bool {
	return strings.Contains(fmt.Sprint(u.json("cluster").at("lanes")), worker)
}

func TestLanesAndWorkersChangeUnderLoad(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	l := u.startLoad()

	u.contains(u.change("add-lane"), "3 data lanes")
	u.eventually("a job runs on the new lane", func() bool { _, ran := l.lanes.Load(model.LaneID(3)); return ran || t.Failed() })

	u.contains(u.change("add-worker"), "worker-4")
	u.eventually("the new worker runs shards", func() bool { return u.runsShards("worker-4") })
	u.change("drain", "worker-1")
	if u.runsShards("worker-1") {
		t.Fatal("a drained worker runs shards")
	}
	u.change("resume", "worker-1")
	u.eventually("the resumed worker runs shards", func() bool { return u.runsShards("worker-1") })

	// A copy of the folder stands for the removed worker's own machine, which still has its certificate.
	stolen := filepath.Join(t.TempDir(), "machine")
	u.must(os.CopyFS(filepath.Join(stolen, "credentials"), os.DirFS(filepath.Join(u.dir, ".reprise", "credentials"))))
	u.must(os.WriteFile(filepath.Join(stolen, config.FileName), []byte(u.read(".reprise/"+config.FileName)), 0o600))
	u.must(u.cluster().Kill(config.ID("worker-2")))
	u.contains(u.change("replace", "worker-2"), "worker-5 has replaced worker-2")
	_, log := u.run(0, "node", "worker-2", "--cluster", filepath.Join(stolen, config.FileName))
	u.contains(log, "has been removed from the cluster")

	u.contains(u.change("add-agent", "gamma"), "agent-3 speaks for gamma")
	u.write(".reprise/"+config.FileName, u.read(".reprise/"+config.FileName)+"\n[[agent]]\nname = 'agent-3'\nquantum = 1\n")
	u.ok("up", "--detach", "--lanes", "2")
	u.contains(u.ok("devices"), "gamma/q0")
	u.change("remove", "agent-3")

	u.change("remove", "worker-3")
	u.change("drain", "worker-4")
	u.fails("start another first", "cluster", "drain", "worker-5")
	u.fails("is not a node of the cluster", "cluster", "remove", "worker-9")
	u.fails("cannot be used again", "cluster", "resume", "worker-3")
	researcher, _ := u.researcher("ada")
	researcher.fails("only an operator", "cluster", "add-lane")
	researcher.contains(researcher.ok("cluster"), "LEADER", "No problems.")
	l.verify()

	u.ok("down")
	u.ok("up", "--detach")
	u.wantNodes("journal-1", "journal-2", "journal-3", "worker-1", "worker-4", "worker-5", "agent-1", "agent-2", "runner-1")
}

func TestEveryJournalNodeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	l := u.startLoad()
	u.fails("add one first", "cluster", "drain", "journal-1")

	credentials, err := u.cluster().NodeCredentials(config.ID("journal-1"))
	u.must(err)
	asJournal1 := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.APIClient(), ForceAttemptHTTP2: true}}
	defer asJournal1.CloseIdleConnections()
	readHistory := func() error {
		stream, err := historypbconnect.NewHistoryServiceClient(asJournal1, "https://"+u.cluster().Journals[1].API).
			Read(t.Context(), connect.NewRequest(&historypb.ReadRequest{Topic: historypb.Topic_TOPIC_STATUS}))
		u.must(err)
		defer stream.Close()
		stream.Receive()
		return stream.Err()
	}
	u.must(readHistory())
	u.contains(u.change("replace", "journal-1"), "journal-4 has replaced journal-1")
	u.eventually("its certificate is refused, with a code that sends its clients elsewhere", func() bool {
		return connect.CodeOf(readHistory()) == connect.CodeUnavailable
	})
	if files, _ := filepath.Glob(filepath.Join(u.dir, ".reprise/data/journal-1/history/lane-*/*")); len(files) > 0 {
		t.Errorf("the node that was drained still has %v", files)
	}

	// The second has lost its disk for good.
	u.must(u.cluster().Kill(config.ID("journal-2")))
	if shown := u.ok("cluster"); !strings.Contains(shown, "journal-2 does not answer") { // That is all, while a lane counts it as healthy.
		u.contains(shown, "journal-2 is down")
	}
	u.fails("journal-2", "cluster", "may-stop", "journal-3", "--timeout", "3s")
	u.eventually("it is called down", func() bool { return strings.Contains(u.ok("cluster"), "journal-2 is down") })
	u.change("replace", "journal-2")

	// The third gives up a lane and takes it back, as a founder with an empty log, before it goes.
	u.change("add-journal")
	u.change("replicas", "0", "journal-4", "journal-5", "journal-6")
	u.eventually("journal-3 has deleted the control lane", func() bool {
		return !slices.Contains(u.json("cluster").pluck("nodes.0.replicas", "lane"), "0")
	})
	u.change("replicas", "0", "journal-3", "journal-5", "journal-6")
	u.change("remove", "journal-3")
	u.wantNodes("journal-4", "journal-5", "journal-6", "worker-1", "worker-2", "worker-3", "agent-1", "agent-2", "runner-1")
	l.verify()

	// No founder is left to ask, and one node of each kind has lost even its copy of the topology.
	u.ok("down")
	for _, name := range []string{"journal-5", "worker-1", "agent-1"} {
		u.must(os.RemoveAll(u.cluster().DataDir(config.ID(name))))
	}
	u.ok("up", "--detach", "--lanes", "2")
	u.change("wait")
	l.runJob(shot)
	u.ok("replay")
}

// upArchivingAtOnce starts a cluster whose nodes let go of a segment as soon as it is archived.
func (u user) upArchivingAtOnce(checkpointEvery string) {
	u.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "1", "--archive", "archive", "--checkpoint-every", checkpointEvery)
	u.ok("down")
	u.write(".reprise/"+config.FileName, "keep_local = '1ms'\n"+u.read(".reprise/"+config.FileName))
	u.ok("up", "--detach")
}

func TestHistoryFollowsALaneThatIsPartlyArchived(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.upArchivingAtOnce("500ms")
	l := u.startLoad()
	u.eventually("both lanes are archived and compacted", func() bool {
		status := u.json("cluster")
		return !slices.Contains(status.pluck("lanes", "archived_epoch"), "0") && !slices.Contains(status.pluck("nodes.0.replicas", "first_index"), "1")
	})
	u.change("replace", "journal-1")
	u.change("replace", "journal-2")
	u.change("replace", "journal-3")
	archived := u.json("cluster").pluck("lanes", "archived_epoch")
	u.eventually("the new nodes archive", func() bool {
		now := u.json("cluster").pluck("lanes", "archived_epoch")
		return now[0] != archived[0] && now[1] != archived[1]
	})
	l.verify()
}

// A recovery may list a node again that was removed from this folder.
func TestReplaceGoesByTheClusterForAJournalNodeThatItsFolderTakesForRemoved(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	u.must(u.cluster().Kill(config.ID("journal-1")))
	u.must(u.cluster().Retire(config.ID("journal-1")))
	u.contains(u.change("replace", "journal-1"), "journal-4 has replaced journal-1")
	u.fails("is not a node of the cluster", "cluster", "replace", "journal-1")
}
