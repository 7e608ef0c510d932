package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
)

func TestFilesFollowTheirReplicasAndComeBackWithARestore(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("a script needs Python")
	}
	u := archivingOperator(t, "--providers", "", "--runners", "0")
	data := strings.Repeat("0123456789", 500_000)
	u.write("data", data)
	job := u.json("run", u.write("twice.py", "import reprise\nreprise.save('twice', 2 * open('data').read())"), "--input", "data").text("job")

	pieces := func(node string) int {
		found, _ := os.ReadDir(filepath.Join(u.dir, ".reprise/data", node, "files/pieces"))
		return len(found)
	}
	all := max(pieces("journal-1"), pieces("journal-2"))
	u.change("add-journal")
	u.change("drain", "journal-1")
	u.eventually("the files have moved", func() bool { return all > 0 && pieces("journal-4") >= all && pieces("journal-1") == 0 })

	u.stopOnceArchived()
	drill := u.upRestored("drill")
	if drill.ok("files", job, "twice", "--out", "-") != data+data {
		t.Error("the restored cluster has another output")
	}
	drill.json("rerun", job).is("state", "succeeded", "differs", "")
}

func TestDisksThatAreReplacedInTurnLoseNoFile(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("a script needs Python")
	}
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "1", "--providers", "", "--runners", "0")
	u.ok("down")
	u.write(".reprise/reprise.toml", "files_mib_per_second = 1\n"+u.read(".reprise/reprise.toml"))
	u.ok("up", "--detach")
	job := u.json("run", u.write("noise.py", "import os, reprise\nreprise.save('noise', os.urandom(12 << 20))")).text("job")
	for _, name := range []string{"journal-1", "journal-2"} {
		u.must(u.cluster().Kill(config.ID(name)))
		u.must(os.RemoveAll(u.cluster().DataDir(config.ID(name))))
		u.ok("up", "--detach")
		if u.ok("cluster", "wait"); u.bytesIn(".reprise/data/"+name+"/files/pieces/*") < 12<<20 {
			t.Fatalf("the cluster is healthy before %s has its files", name)
		}
	}
	u.must(u.cluster().Kill(config.ID("journal-3")))
	u.ok("files", job, "--out", "fetched")
}
