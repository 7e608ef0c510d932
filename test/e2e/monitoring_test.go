package e2e

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// get returns the status 0 if the server cannot be reached.
func get(address string) (status int, body string) {
	response, err := http.Get("http://" + address)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (u user) metricsAddresses() map[string]string {
	status, addresses := u.json("cluster"), map[string]string{}
	for i, node := range status.pluck("nodes", "node") {
		addresses[node] = status.pluck("nodes", "metrics_address")[i]
	}
	return addresses
}

func TestPrometheusScrapesEveryRoleAndRaisesAlerts(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	u := newOperator(t)
	l := u.startLoad()
	u.write("nodes.json", u.ok("cluster", "targets"))
	u.write("agents.json", `[{"targets": ["`+u.metricsAddresses()["agent-1"]+`"]}]`)
	// Ten years' notice stands in for credentials that are about to expire.
	p := u.startPrometheus("nodes.json, agents.json", func(rules string) string { return strings.Replace(rules, "60 * 86400", "3660 * 86400", 1) })
	holds := p.holds

	holds(`sum(up) == 8 and sum(reprise_ready) == 8 and count(count by (role) (reprise_node_info)) == 4`, `reprise_runner_scripts == 0`,
		`sum(reprise_replica_leader) == 3 and sum(reprise_lane_replica_healthy) == 9`,
		`sum(reprise_worker_copies) == sum(reprise_shard_copies) > 0`,
		`delta(reprise_verified_epoch[5s]) > 0`, `rate(reprise_lane_inputs_total[5s]) > 0`,
		`histogram_quantile(0.99, rate(reprise_stage_seconds_bucket{stage="commit"}[5s])) > 0`, `count(reprise_stage_seconds_sum{stage="log"} > 0) == 3`,
		`reprise_api_calls_total{method="Send", code="ok"} > 0`, `count(process_cpu_seconds_total) == 8`)
	if _, body := get(p.address + "/api/v1/rules"); strings.Contains(body, `"health":"err"`) {
		t.Errorf("a rule fails: %s", body)
	}
	l.verify()

	holds(`ALERTS{alertname="RepriseCredentialsExpiring", holder="agent-2"}`, `sum(reprise_wrong_clocks) == 0`)
	skewed := u.cluster()
	u.write("skew", "-1h")
	skewed.Flags = func(model.NodeID) []string { return []string{"--skew-clock-by", filepath.Join(u.dir, "skew")} }
	u.must(skewed.StopNode(config.ID("agent-2")))
	u.must(skewed.StartNode(config.ID("agent-2")))
	holds(`ALERTS{alertname="RepriseClockWrong"}`, `reprise_wrong_clock_ahead_seconds{clock="agent-2"} < -3599`)

	u.must(u.cluster().Kill(config.ID("journal-2")))
	holds(`ALERTS{alertname="RepriseNodeDown", instance="journal-2"}`, `ALERTS{alertname="RepriseReplicaUnhealthy", replica="journal-2"}`)
	u.must(u.cluster().Kill(config.ID("journal-3")))
	holds(`ALERTS{alertname="RepriseLaneWithoutLeader", lane="0"}`, `ALERTS{alertname="RepriseNodeUnhealthy", instance="journal-1"}`,
		`absent(ALERTS{alertname="RepriseClusterDown"})`)
	u.must(u.cluster().Kill(config.ID("journal-1")))
	holds(`ALERTS{alertname="RepriseClusterDown", severity="page"}`, `count(ALERTS{alertname="RepriseLaneWithoutLeader"}) == 3`)
}

func TestAReplicaThatWaitsForItsPeersSaysWhy(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	for node, address := range u.metricsAddresses() {
		if status, body := get(address + "/readyz"); status != http.StatusOK {
			t.Errorf("%s is not ready: %s", node, body)
		}
	}
	u.contains(u.read(".reprise/logs/journal-1.log"), `"node":"journal-1"`, `"leader":"journal-`)

	// With one of three replicas down, another cannot come back from a restart.
	cluster := u.cluster()
	cluster.Binary = reprise
	u.must(cluster.Kill(config.ID("journal-3")))
	u.must(cluster.Kill(config.ID("journal-2")))
	u.must(cluster.StartNode(config.ID("journal-2")))
	const why = "journal-2: lane 0: waiting to hear from journal-3"
	u.eventually("the status says why", func() bool { return strings.Contains(u.ok("cluster"), why) })
	u.contains(u.ok("cluster"), "lane 1 has no leader", "journal-3 does not answer journal-", "start it if it is down")
	address := u.metricsAddresses()["journal-2"]
	alive, _ := get(address + "/healthz")
	if ready, body := get(address + "/readyz"); alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.Contains(body, why) {
		t.Errorf("/healthz gives %d, and /readyz %d: %s", alive, ready, body)
	}
	u.fails("stopped waiting", "cluster", "wait", "--timeout", "2s")

	u.ok("up", "--detach", "--lanes", "2")
	u.change("wait")
}
