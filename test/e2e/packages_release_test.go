package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestNoRunnerOfTheLastReleaseRunsAScriptWithoutItsPackagesInSilence(t *testing.T) {
	if exec.Command("python3", "-c", "import httpx, pip").Run() != nil {
		t.Skip("python3 lacks httpx or pip")
	}
	t.Parallel()
	old, upgraded := releases[len(releases)-1].users(t)
	old.ok("up", "--detach")
	upgraded.write("main.py", "# /// script\n# dependencies = ['httpx']\n# ///\nimport reprise\nreprise.set_result(1)")
	upgraded.write("needs.txt", "no-such-package")
	upgraded.fails("cluster finalize", "submit", "main.py", "--requirements", "needs.txt")
	if _, said := upgraded.run(0, "submit", "main.py", "--wait"); !strings.Contains(said, "neither installed nor checked") {
		t.Errorf("it says only: %s", said)
	}
	old.ok("down")
	upgraded.takeOver(releases[len(releases)-1])
	upgraded.json("submit", "main.py", "--wait").is("result", 1)
	if said, _ := upgraded.run(1, "submit", "main.py", "--requirements", "needs.txt", "--wait"); !strings.Contains(said, "no-such-package (here: none)") {
		t.Errorf("it says only: %s", said)
	}
}
