package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// archivingOperator starts a cluster that archives every half second.
func archivingOperator(t *testing.T, flags ...string) user {
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok(append([]string{"up", "--detach", "--lanes", "1", "--archive", "archive", "--checkpoint-every", "500ms"}, flags...)...)
	u.start("busy", "def main(args):\n    while True:\n        sleep(0.05)\n        emit('n', 1)\n")
	return u
}

// stopOnceArchived returns once the archive holds all that has happened so far.
func (u user) stopOnceArchived() {
	wanted := u.json("cluster").number("epoch") + 100
	u.eventually("all is archived", func() bool {
		return !slices.ContainsFunc(u.json("cluster").pluck("lanes", "archived_epoch"), func(text string) bool {
			epoch, _ := strconv.ParseFloat(text, 64)
			return epoch < wanted
		})
	})
	u.ok("down")
}

// copyFolder makes the backup that the manual asks for.
func (u user) copyFolder(to string) {
	u.must(os.CopyFS(filepath.Join(u.dir, to, "credentials"), os.DirFS(filepath.Join(u.dir, ".reprise", "credentials"))))
	for _, name := range []string{config.FileName, config.ClientFileName} {
		u.write(filepath.Join(to, name), u.read(filepath.Join(".reprise", name)))
	}
}

// upRestored restores the default cluster into a folder, and returns its operator.
func (u user) upRestored(dir string, flags ...string) user {
	u.ok(append([]string{"restore", "--from", ".reprise/archive", "--dir", dir}, flags...)...)
	u.Cleanup(func() { u.ok("down", "--dir", dir) })
	u.ok("up", "--detach", "--dir", dir)
	return u.with("REPRISE_CONFIG", dir+"/client.json")
}

func TestARestoreKeepsTheAgentsNamesAndTheFirstToken(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "acme,alpha")
	u.contains(u.change("add-agent", "alpha"), "agent-3", "remove agent-2")
	u.change("remove", "agent-2")
	u.mistype("name = 'agent-2'\nquantum = 2", "name = 'agent-3'\nquantum = 3")
	u.ok("up", "--detach")
	u.stopOnceArchived()

	drill := u.upRestored("drill", "--providers", "alpha,beta")
	drill.wantNodes("journal-1", "journal-2", "journal-3", "worker-1", "worker-2", "worker-3", "agent-3", "agent-4", "runner-1")
	drill.contains(drill.ok("devices"), "acme/q0", "alpha/q2", "beta/q0")
	drill.contains(drill.change("add-agent", "acme", "--dir", "drill"), "agent-5", "remove agent-1")
	drill.change("remove", "agent-1", "--dir", "drill")

	first, err := client.LoadConfig(filepath.Join(u.dir, ".reprise/client.json"))
	u.must(err)
	settings, err := client.LoadConfig(filepath.Join(u.dir, "drill/client.json"))
	u.must(err)
	settings.Token = first.Token
	u.must(settings.Save(filepath.Join(u.dir, "first.json")))
	holder := u.with("REPRISE_CONFIG", "first.json")
	u.eventually("the first token is valid", func() bool { return holder.command(t.Context(), "token", "list").Run() == nil })
}

func TestARestoreSimulatesOnlyTheStockProvidersThatTheClusterHad(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "acme,beta")
	u.stopOnceArchived()
	drill := u.upRestored("drill")
	drill.wantNodes("journal-1", "journal-2", "journal-3", "worker-1", "worker-2", "worker-3", "agent-2", "runner-1")
	if devices := drill.ok("devices"); strings.Contains(devices, "alpha") {
		t.Errorf("the restored cluster has devices that the old one never had:\n%s", devices)
	}
	said, err := u.command(t.Context(), "restore", "--from", ".reprise/archive", "--dir", "again").CombinedOutput()
	u.must(err)
	u.contains(string(said), "The devices of acme will be down")
}

func TestARestoreKeepsAnAddedJournalNode(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "")
	u.change("add-journal")
	u.stopOnceArchived()
	u.copyFolder("copy")
	restored := u.upRestored("copy")
	restored.wantNodes("journal-1", "journal-2", "journal-3", "journal-4", "worker-1", "worker-2", "worker-3", "runner-1")
	restored.change("remove", "journal-4", "--dir", "copy")
}

func TestAnOlderCopyOfTheFolderGivesNoNameTwice(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	for _, dir := range []string{"backup", "oldest"} {
		u.copyFolder(dir)
	}
	// None of these nodes is ever started.
	u.contains(u.change("add-agent", "acme"), "agent-3")
	u.contains(u.change("add-agent", "bolt", "--dir", "backup"), "agent-4")
	u.contains(u.change("add-worker", "2", "--dir", "backup"), "worker-4, worker-5")
	u.contains(u.change("add-worker", "--dir", "oldest"), "worker-6")
	u.change("may-stop", "worker-6")

	u.change("add-journal")
	u.change("remove", "journal-4")
	u.write(".reprise/"+config.FileName, u.read("oldest/"+config.FileName))
	u.must(os.Remove(filepath.Join(u.dir, ".reprise/credentials/journal-4.removed")))
	u.contains(u.change("add-journal"), "Added journal-5")

	u.ok("down")
	u.fails("only before its founding", "cluster", "add-agent", "cirq", "--dir", "backup", "--offline")
}

func TestTheOfflineFlagStillTellsAClusterThatIsUp(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	u.copyFolder("backup")
	u.contains(u.change("add-agent", "acme", "--offline"), "agent-3")
	u.contains(u.change("add-agent", "bolt", "--dir", "backup"), "agent-4")
}

func TestANodeThatNeverWasIsRefused(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	for _, command := range []string{"may-stop worker-99", "may-stop agent-99", "drain worker-99", "resume worker-99", "lost journal-9"} {
		words := strings.Fields(command)
		u.fails(words[1], "cluster", words[0], words[1])
	}
}

func TestNoClusterIsFoundedOverAFailedRestore(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "")
	u.stopOnceArchived()
	u.copyFolder("copy")
	u.fails("typo", "restore", "--from", "typo", "--dir", "copy")
	u.fails("journal-9", "restore", "--from", ".reprise/archive", "--dir", "drill", "journal-9")
	for _, dir := range []string{"copy", "drill"} {
		t.Cleanup(func() { u.ok("down", "--dir", dir) })
		u.fails("has not finished", "up", "--detach", "--dir", dir)
		restored := u.upRestored(dir)
		restored.json("status", "1").is("state", "running")
		u.ok("down", "--dir", dir)
	}
}

func TestAnInterruptedRestoreSaysWhichNodesAreLeft(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "", "--journals", "3")
	u.stopOnceArchived()
	restore := []string{"restore", "--from", ".reprise/archive", "--dir", "drill"}
	u.ok(append(restore, "journal-1")...)
	u.fails("has left: journal-2 journal-3", restore...)
	u.ok(append(restore, "journal-2", "journal-3")...)
}

func TestInitRefusesAnAddressOrAProviderTwice(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.fails("both listen at", "init", "j1.invalid", "j2.invalid", "J1.invalid:7400")
	u.fails("both listen at", "init", "j1.invalid:7400", "j1.invalid:7401")
	u.fails("used once", "init", "--providers", "alpha,alpha", "j1.invalid")
	u.ok("init", "j1.invalid:7400", "j1.invalid:7402")
}

func TestAPathAfterABucketIsRefused(t *testing.T) {
	t.Parallel()
	const location, meant = "s3://journal/cluster-a?region=eu-west-1&use_path_style=true&endpoint=", "s3://journal?prefix=cluster-a/"
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	u := newUser(t).with("AWS_ACCESS_KEY_ID", "test").with("AWS_SECRET_ACCESS_KEY", "test").with("AWS_EC2_METADATA_DISABLED", "true")
	u.fails(meant, "init", "--archive", location+store.URL, "127.0.0.1:1")
	u.fails(meant, "restore", "--from", location+store.URL, "--dir", "drill")
	u.fails(meant, "replay", "--archive", location+store.URL)
}
