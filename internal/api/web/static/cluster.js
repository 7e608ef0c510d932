// The cluster's health: problems, lanes and, for operators, nodes.

import { call } from "./api.js";
import { card, facts, fill, h, heading, link, muted, pill, table, worker } from "./dom.js";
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
    lane.leader &&
      before?.leader === lane.leader &&
      number(lane.inputs) >= number(before.inputs) &&
      count(Math.round((number(lane.inputs) - number(before.inputs)) / seconds)),
    bytes(lane.bytes),
    count(lane.verifiedEpoch),
    count(lane.checkpointEpoch),
  ];
}

/** @param {api.NodeStatus} node @param {string[]} unreached */
function nodeRow(node, unreached) {
  return [
    node.node,
    !node.up
      ? unreached.includes(node.node ?? "")
        ? pill("unreached", "warn")
        : pill("down", "bad")
      : node.drained
        ? pill("drained", "")
        : node.ready
          ? pill("ready", "good")
          : pill("not ready", "warn"),
    node.release,
    node.up && node.startedAt && duration(Date.now() - millis(node.startedAt)),
    !node.up
      ? !unreached.includes(node.node ?? "") && muted("nothing")
      : node.replicas
        ? plural(node.replicas.length, "replica")
        : node.copies !== undefined && plural(node.copies, "copy", "copies"),
    node.diskFreeBytes && bytes(node.diskFreeBytes),
    muted(node.problems?.join("; ")),
  ];
}

/** Says which providers have devices down. */
function outages(/** @type {api.Device[]} */ devices) {
  return [...new Set(devices.filter((device) => device.down).map(({ provider = "" }) => provider))].map((text) => {
    const all = devices.filter(({ provider }) => provider === text);
    const down = all.filter((device) => device.down).length;
    return [
      link(`calendar?${new URLSearchParams({ text })}`, text),
      ` has ${down} of ${plural(all.length, "device")} down`,
    ];
  });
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
    // Without a majority the devices cannot be listed, and the lanes must still be shown.
    const listed = call("RepriseService/ListDevices", {}, AbortSignal.any([signal, AbortSignal.timeout(2000)])).then(
      ({ devices = [] }) => outages(devices),
      () => ["The state of the devices cannot be read."],
    );
    const {
      problems: ofNodes = [],
      lanes = [],
      nodes = [],
      unreached = [],
      ...cluster
    } = await call("RepriseService/GetCluster", { withNodes }, signal);
    const answered = performance.now();
    const seconds = (answered - asked) / 1000;
    const problems = [...ofNodes, ...(await listed)];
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
            lanes.map((lane) =>
              laneRow(
                lane,
                before.find((old) => old.lane === lane.lane),
                seconds,
              ),
            ),
          ),
        ),
        nodes.length > 0 &&
          card(
            "Nodes",
            null,
            table(
              nodeHeadings,
              nodes.map((node) => nodeRow(node, unreached)),
            ),
          ),
      ),
    );
    [before, asked] = [lanes, answered];
    return 2000;
  });
}
