package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
)

// The removed agent's entry stays in the file, and the provider's devices are counted once.
func TestUpDoesNotWaitForTheDevicesOfARemovedAgent(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	u.contains(u.change("add-agent", "beta"), "agent-3 speaks for beta")
	u.change("remove", "agent-2")
	u.ok("down")
	u.write(".reprise/"+config.FileName, u.read(".reprise/"+config.FileName)+"\n[[agent]]\nname = 'agent-3'\nquantum = 2\nanalog = 1\n")
	u.ok("up", "--detach")
	u.wantNodes("journal-1", "journal-2", "journal-3", "worker-1", "worker-2", "worker-3", "agent-1", "agent-3", "runner-1")
}

func TestPrintedCommandsCanBePastedIntoAShell(t *testing.T) {
	t.Parallel()
	const odd = "$HOME `id` \"it's\" \\n é!"
	u := newUser(t)
	t.Cleanup(func() { u.ok("down", "--dir", odd) })
	export := u.ok("up", "--detach", "--dir", odd)
	paste := func(line string) string {
		shell := exec.Command("sh", "-ec", export+line)
		shell.Env = append(os.Environ(), "PATH="+filepath.Dir(reprise))
		output, err := shell.CombinedOutput()
		if err != nil {
			t.Fatalf("%s%s: %v\n%s", export, line, err, output)
		}
		return string(output)
	}
	added := u.with("REPRISE_CONFIG", odd+"/client.json").ok("maintenance", "add", "alpha/q0", "--for", "1h", "--name=-"+odd)
	_, advice, _ := strings.Cut(added, "To end that early: ")
	advice, _, _ = strings.Cut(advice, "\n")
	u.contains(paste(advice), "no maintenance named -"+odd+" now")
}
