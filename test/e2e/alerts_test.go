package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

func needPrometheus(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("Prometheus is not installed: put prometheus on the PATH")
	}
}

// prometheus is a real one, with the shipped configuration.
type prometheus struct {
	user
	address string
}

// startPrometheus scrapes every second the targets in the user's files, and has the shipped alerts with some edits.
func (u user) startPrometheus(targetFiles string, edit func(rules string) string) prometheus {
	deploy := filepath.Join(examples, "../deploy")
	u.write("alerts.yml", edit(u.read(filepath.Join(deploy, "alerts.yml"))))
	u.write("prometheus.yml", strings.NewReplacer("10s", "1s", "/var/lib/prometheus/reprise.json", targetFiles).Replace(u.read(filepath.Join(deploy, "prometheus.yml"))))
	free := must(ports.Free(1))(u.T)
	server := exec.CommandContext(u.Context(), "prometheus", "--web.listen-address", free[0], "--log.level", "error")
	server.Dir, server.Stderr = u.dir, u.Output()
	u.must(server.Start())
	u.Cleanup(func() { _ = server.Wait() })
	return prometheus{u, free[0]}
}

// holds waits until each query in turn has a result.
func (p prometheus) holds(queries ...string) {
	p.Helper()
	for _, query := range queries {
		p.eventually(query, func() bool {
			status, body := get(p.address + "/api/v1/query?query=" + url.QueryEscape(query))
			return status == http.StatusOK && p.lastLine(body).number("data.result.#") > 0
		})
	}
}

func firing(alert, labels string) string {
	return fmt.Sprintf(`ALERTS{alertname="Reprise%s", alertstate="firing", %s}`, alert, labels)
}

// impatient has alerts fire after a second, and rates look back only a few.
func impatient(rules string) string {
	rules = regexp.MustCompile(`for: \w+`).ReplaceAllString(rules, "for: 1s")
	return strings.NewReplacer("[1m]", "[5s]", "[1m:10s]", "[4s:1s]", "lane_bytes_total[5m]", "lane_bytes_total[5s]").Replace(rules)
}

const holdsAll = `
def hold(device):
    book(device, 3600)
    sleep(3600)

def main(args):
    for i in range(24):
        spawn(hold, "alpha/q%d" % i, domain = "quantum")
    sleep(3600)
`

const queues = `
def ask():
    book("beta/q0", 1, queue = True)

def main(args):
    spawn(ask, domain = "quantum", watch = True)
    recv(kind = "exit")
`

func TestOperatorsArePagedForWhatResearchersLose(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "1", "--archive", "archive", "--checkpoint-every", "500ms")
	u.ok("down")
	u.mistype("name = 'agent-1'\nquantum = 2", "name = 'agent-1'\nquantum = 24")
	u.ok("up", "--detach")
	u.write("nodes.json", u.ok("cluster", "targets"))
	p := u.startPrometheus("nodes.json", impatient)
	u.start("holder", holdsAll)
	u.start("busy", "def main(args):\n    while True:\n        sleep(0.05)\n        emit('n', 1)\n")
	u.ok("submit", u.write("queues.star", queues), "--wait")
	u.run(1, "submit", "queues.star", "--link", "none", "--wait")
	p.holds(`count(reprise_device_state{state="reserved"}) == 3 * 24`, `reprise_queue_wait_seconds_count == 1`, `reprise_refused_jobs_total{reason="link_down"} == 1`,
		`absent(ALERTS{alertname=~"RepriseReserved.*|RepriseQueue.*|RepriseDevice.*|RepriseLaneAwaits.*|RepriseArchive.*"})`)

	u.ok("devices", "fail", "alpha", "--for", "1h")
	u.ok("devices", "fail", "beta", "--for", "1h")
	u.ok("submit", "queues.star")
	p.holds(firing("ReservedTimeLost", `provider="alpha", severity="page"`), firing("QueueStranded", `provider="beta", severity="page"`),
		firing("DeviceDown", `device="beta/q1"`), `reprise_reserved_lost_seconds_total{cause="device_down"} > 60`, `reprise_faults_total >= 1`)
	u.contains(strings.Join(u.json("cluster").pluck("causes", "cause"), "\n"), "the devices of alpha have lost", "device_down")
	u.contains(u.ok("cluster"), "devices of beta are down")
	u.change("wait")
	u.ok("devices", "restore", "beta")
	p.holds(`absent(ALERTS{alertname="RepriseQueueStranded"})`)

	archive := filepath.Join(u.dir, ".reprise/archive")
	u.must(os.Rename(archive, archive+"-away"))
	p.holds(`min(reprise_replica_archive_lag_seconds) > 3`)
	u.must(os.Rename(archive+"-away", archive))
	p.holds(`max(reprise_replica_archive_lag_seconds) < 3`)

	// A power cut takes a machine for good, and then a disk turns slow.
	cluster := u.cluster()
	cluster.Flags = func(id model.NodeID) []string {
		return []string{"--slow-disk-while", filepath.Join(u.dir, id.String()+".slow")}
	}
	for _, name := range []string{"journal-1", "journal-2", "journal-3"} {
		u.must(cluster.Kill(config.ID(name)))
	}
	u.must(cluster.StartNode(config.ID("journal-1")))
	u.must(cluster.StartNode(config.ID("journal-2")))
	u.eventually("the status names the way out", func() bool {
		out, _ := u.command(t.Context(), "cluster").Output() // No node answers at first.
		return strings.Contains(string(out), "reprise cluster lost journal-3")
	})
	u.write("nodes.json", u.ok("cluster", "targets")) // A local node has new ports at each start.
	p.holds(firing("LaneAwaitsLost", `lane="0", severity="page"`))
	u.ok("cluster", "lost", "journal-3")
	u.write("journal-2.slow", "")
	p.holds(`absent(ALERTS{alertname="RepriseLaneAwaitsLost"})`, firing("DiskSlow", `instance="journal-2"`))
	u.must(os.Remove(filepath.Join(u.dir, "journal-2.slow")))
}

// The other tests cause all other alerts on a cluster. These would take hours, or a faulty machine.
func TestAlertsOnSlowAndRareTroublesFire(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	u, began := newUser(t), time.Now()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, `reprise_lane_bytes_total{lane="1"} %f
reprise_shard_cores{lane="1",shard="2"} 0.9
reprise_shard_quarantined{lane="1",shard="2"} 1
reprise_disk_lasts_seconds 86400
reprise_disk_free_bytes 1e9
reprise_verified_epoch 7
reprise_agent_up{agent="agent-1"} 0
reprise_replica_archive_lag_seconds{lane="1"} 21
reprise_replica_archive_lag_seconds{lane="2"} 19
`, 40e6*time.Since(began).Seconds())
	}))
	defer node.Close()
	u.write("nodes.json", `[{"targets": ["`+node.Listener.Addr().String()+`"]}]`)
	p := u.startPrometheus("nodes.json", impatient)
	for _, alert := range []string{"LaneSaturated", "ShardSaturated", "CopiesDisagree", "DiskFillingInDays", "DiskFilling", "VerificationStalled", "AgentDown", "ArchiveBehind"} {
		p.holds("count(" + firing(alert, "") + ") == 1")
	}
}
