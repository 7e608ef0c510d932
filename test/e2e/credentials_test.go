package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestEveryCredentialIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	ada, adaToken := u.researcher("ada")
	ada.write("one.star", "def main(args): return 1")
	job := fmt.Sprint(ada.json("submit", "one.star", "--wait").number("job"))
	ada.ok("export", job, "--out", "old.evidence")
	u.write("stale.json", u.read("ada.json"))
	leaked := u.read(".reprise/credentials/worker-1.crt")
	leakedKey := u.read(".reprise/credentials/worker-1.key")

	u.contains(u.change("replace-authority"), "Step 1 of 3")
	u.change("update-clients", "ada.json")
	l := u.startLoad()
	u.contains(u.change("replace-authority"), "Step 2 of 3")
	u.contains(u.change("replace-authority"), "Step 3 of 3")
	u.eventually("every node trusts one authority", func() bool {
		status := u.json("cluster")
		for i := range status.at("nodes").([]any) {
			if len(status.at(fmt.Sprintf("nodes.%d.trusted_authorities", i)).([]any)) != 1 {
				return false
			}
		}
		return true
	})
	ada.ok("jobs")
	u.with("REPRISE_CONFIG", "stale.json").fails("certificate", "jobs")

	// Files that do not fit are named, and stop nothing.
	u.write(".reprise/credentials/worker-1.key", leakedKey)
	u.write(".reprise/credentials/worker-1.crt", leaked)
	u.eventually("the old authority's certificate is refused", func() bool {
		return strings.Contains(u.ok("cluster"), "worker-1: it keeps its former credentials")
	})
	u.change("renew")
	u.change("wait")

	for _, node := range []string{"journal-1", "worker-2", "agent-2"} {
		u.revoke(node)
	}

	u.change("replace-signing-key")
	u.eventually("evidence is signed with the new key", func() bool {
		ada.ok("export", job, "--out", "new.evidence", "--force")
		return ada.command(t.Context(), "verify", "new.evidence").Run() != nil
	})
	u.change("update-clients", "ada.json")
	ada.ok("verify", "old.evidence")
	ada.ok("verify", "new.evidence")

	u.ok("token", "create", "ada", "--out", "ada-2.json")
	u.ok("token", "revoke", adaToken)
	u.with("REPRISE_CONFIG", "ada-2.json").ok("status", job)

	u.contains(u.change("add-agent", "alpha"), "agent-3")
	u.change("remove", "agent-1")
	u.write(".reprise/reprise.toml", strings.Replace(u.read(".reprise/reprise.toml"), "'agent-1'", "'agent-3'", 1))
	u.must(u.cluster().StartNode(config.ID("agent-3")))
	u.write("alpha.star", `
def measure():
    for _ in range(3):
        outcome = run(book("alpha/q0", 5.0), "qubit q; bit c; x q; c = measure q;", shots = 1)
        if outcome.ok:
            return True
def main(args):
    spawn(measure, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`)
	u.eventually("the successor is heard", func() bool { return strings.Contains(u.ok("cluster"), "agent-3") })
	u.change("wait")
	u.json("submit", "alpha.star", "--wait").is("result", true)
	l.verify()
}

// revoke demands that a journal node then refuses the old certificate, and takes the new one.
func (u user) revoke(node string) {
	cluster, id := u.cluster(), config.ID(node)
	old, err := cluster.NodeCredentials(id)
	u.must(err)
	ask := func(credentials *pki.Credentials) error {
		asker := &http.Client{Transport: credentials.APITransport()}
		defer asker.CloseIdleConnections()
		response, err := asker.Get("https://" + cluster.Journals[1].API + "/")
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	u.must(ask(old))
	u.contains(u.change("revoke", node), "are refused")
	renewed, err := cluster.NodeCredentials(id)
	u.must(err)
	if u.must(ask(renewed)); ask(old) == nil {
		u.Errorf("the old certificate of %s is still taken", node)
	}
	u.change("wait")
}
