// The cluster's health: problems, lanes and, for operators, nodes.

import { call } from "./api.js";
import { card, facts, fill, h, heading, muted, pill, table, worker } from "./dom.js";
import { bytes, count, duration, millis, number, plural } from "./format.js";

/** @param {api.LaneStatus} lane @param {api.LaneStatus | undefined} before @param {number} seconds */
function laneRow(lane, before, seconds) {
  const shards = lane.shards ?? [];
  const replicas = (lane.replicas ?? []).map(({ node, healthy, lag, learner }) =>
    pill(
      [node, learner && " learning", number(lag) > 10 && ` ${count(lag)} behind`],
      healthy ? (node === lane.leader ? "busy" : "") : "bad",
    ),
  );
  const quarantined = shards.filter((shard) => shard.quarantined).length;
  return [
    lane.lane || "control",
    lane.leader ?? pill("none", "bad"),
    h("span", "links", replicas),
    [quarantined > 0 && pill(`${quarantined} quarantined`, "bad"), count(shards.length)],
    (shards.reduce((sum, shard) => sum + number(shard.millicores), 0) / 1000).toFixed(2),
    before?.leader && lane.leader && count(Math.round((number(lane.inputs) - number(before.inputs)) / seconds)),
    bytes(lane.bytes),
    count(lane.verifiedEpoch),
    count(lane.checkpointEpoch),
  ];
}

function nodeRow(/** @type {api.NodeStatus} */ node) {
  return [
    node.node,
    !node.up
      ? pill("down", "bad")
      : node.drained
        ? pill("drained", "")
        : node.ready
          ? pill("ready", "good")
          : pill("not ready", "warn"),
    node.release,
    node.up && node.startedAt && duration(Date.now() - millis(node.startedAt)),
    node.replicas
      ? plural(node.replicas.length, "replica")
      : node.copies !== undefined && plural(node.copies, "copy", "copies"),
    node.diskFreeBytes && bytes(node.diskFreeBytes),
    muted(node.problems?.join("; ")),
  ];
}

export async function showCluster(/** @type {import("./dom.js").Visit} */ { main, signal }) {
  const body = h("div");
  fill(main, heading("Cluster"), body);
  /** @type {api.LaneStatus[]} */
  let before = [];
  let asked = 0;
  worker(
    body,
    signal,
  )(async (signal) => {
    const withNodes = document.body.classList.contains("operator");
    const {
      problems = [],
      lanes = [],
      nodes = [],
      ...cluster
    } = await call("RepriseService/GetCluster", { withNodes }, signal);
    const seconds = (performance.now() - asked) / 1000;
    const health = problems.length
      ? h(
          "div",
          "verdict bad",
          h("b", "", plural(problems.length, "problem")),
          h(
            "ul",
            "",
            problems.map((problem) => h("li", "", problem)),
          ),
        )
      : h("div", "verdict good", h("b", "", "✓ Healthy"), "Nothing reports a problem.");
    const epochs = facts({
      Epoch: count(cluster.epoch),
      "Verified through": count(cluster.verifiedEpoch),
      Semantics: cluster.semantics,
      Topology: cluster.topologyVersion,
    });
    const laneHeadings = [
      "Lane",
      "Leader",
      "Replicas",
      ">Shards",
      ">Cores",
      ">Inputs/s",
      ">Journal",
      ">Verified",
      ">Checkpoint",
    ];
    const nodeHeadings = ["Node", "State", "Release", ">Up for", "Runs", ">Disk free", "Problems"];
    fill(
      body,
      health,
      h(
        "div",
        "stack",
        h("section", "card", epochs),
        card(
          "Lanes",
          null,
          table(
            laneHeadings,
            lanes.map((lane, i) => laneRow(lane, before[i], seconds)),
          ),
        ),
        nodes.length > 0 && card("Nodes", null, table(nodeHeadings, nodes.map(nodeRow))),
      ),
    );
    [before, asked] = [lanes, performance.now()];
    return 2000;
  });
}
