package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestNoRunnerOfTheLastReleaseRunsAScriptWithoutItsPackagesInSilence(t *testing.T) {
	if exec.Command("python3", "-c", "import httpx, pip").Run() != nil {
		t.Skip("python3 lacks httpx or pip")
	}
	besideEachRelease(t, askForPackages)
}

func askForPackages(t *testing.T, r release) {
	t.Parallel()
	old, upgraded := r.users(t)
	old.ok("up", "--detach")
	upgraded.write("main.py", "# /// script\n# dependencies = ['httpx']\n# ///\nimport reprise\nreprise.set_result(1)")
	upgraded.write("needs.txt", "no-such-package")
	upgraded.fails("cluster finalize", "submit", "main.py", "--requirements", "needs.txt")
	if _, said := upgraded.run(0, "submit", "main.py", "--wait"); !strings.Contains(said, "neither installed nor checked") {
		t.Errorf("it says only: %s", said)
	}
	old.ok("down")
	upgraded.ok("up", "--detach")
	upgraded.write("edition.py", "import json, os, reprise\nreprise.set_result(json.loads(os.environ['REPRISE_SCRIPT'])['edition'])")
	upgraded.json("submit", "edition.py", "--wait").is("result", hosting.CommonEdition)
	upgraded.change("finalize")
	upgraded.json("submit", "edition.py", "--wait").is("result", record.Edition)
	upgraded.json("submit", "main.py", "--wait").is("result", 1)
	if said, _ := upgraded.run(1, "submit", "main.py", "--requirements", "needs.txt", "--wait"); !strings.Contains(said, "no-such-package (here: none)") {
		t.Errorf("it says only: %s", said)
	}
}
