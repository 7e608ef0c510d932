package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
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
