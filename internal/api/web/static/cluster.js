// The cluster's health: problems, lanes and, for operators, nodes.

import { call } from "./api.js";
import { button, card, facts, fill, h, heading, link, muted, pill, table, worker } from "./dom.js";
import { bytes, count, duration, millis, number, plural } from "./format.js";

// A larger cluster lists only the nodes that need a look, unless it is asked for all.
const FEW_NODES = 24;
const FEW_WARNINGS = 8;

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
    node.zone,
    node.release,
    node.up && node.startedAt && duration(Date.now() - millis(node.startedAt)),
    !node.up
      ? !unreached.includes(node.node ?? "") && muted("nothing")
      : node.replicas
        ? plural(node.replicas.length, "replica")
        : node.copies !== undefined && plural(node.copies, "copy", "copies"),
    node.diskFreeBytes && bytes(node.diskFreeBytes),
    muted(node.handover ?? node.problems?.join("; ")),
  ];
}

/** Counts a zone's nodes, and says what its loss would do. @param {api.ZoneStatus} status @param {api.NodeStatus[]} nodes */
function zoneRow({ zone, majorityOfLanes, copiesOfLanes }, nodes) {
  const ready = ["journal", "worker"].map((role) => {
    const all = nodes.filter((node) => node.zone === zone && !node.drained && node.node?.startsWith(role));
    const sound = all.filter((node) => node.ready).length;
    return all.length > 0 && pill(`${sound} of ${all.length} ready`, sound === all.length ? "good" : "bad");
  });
  const loss = majorityOfLanes
    ? pill(`${plural(majorityOfLanes.length, "lane")} would stop`, "bad")
    : copiesOfLanes && pill(`jobs in ${plural(copiesOfLanes.length, "lane")} would pause`, "warn");
  return [zone, ...ready, loss ?? muted("the cluster goes on")];
}

function list(/** @type {import("./dom.js").Child[]} */ items = []) {
  return (
    items.length > 0 &&
    h(
      "ul",
      "",
      items.map((item) => h("li", "", item)),
    )
  );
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
  let allNodes = false;
  const start = worker(body, signal);
  const refresh = async (/** @type {AbortSignal} */ signal) => {
    const withNodes = document.body.classList.contains("operator");
    // Without a majority the devices cannot be listed, and the lanes must still be shown.
    const listed = call("RepriseService/ListDevices", {}, AbortSignal.any([signal, AbortSignal.timeout(2000)])).then(
      ({ devices = [] }) => outages(devices),
      () => ["The state of the devices cannot be read."],
    );
    const {
      causes = [],
      warnings = [],
      tolerance,
      lanes = [],
      nodes = [],
      unreached = [],
      ...cluster
    } = await call("RepriseService/GetCluster", { withNodes }, signal);
    const answered = performance.now();
    const seconds = (answered - asked) / 1000;
    const problems = [...causes.map(({ cause, effects }) => [cause, list(effects)]), ...(await listed)];
    const health = problems.length
      ? h("div", "verdict bad", h("b", "", plural(problems.length, "problem")), list(problems))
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
    const nodeHeadings = ["Node", "State", "Zone", "Release", ">Up for", "Runs", ">Disk free", "Problems"];
    const more = warnings.length - FEW_WARNINGS;
    const troubled = nodes.filter((node) => !node.ready || node.problems).slice(0, FEW_NODES);
    const shown = allNodes || nodes.length <= FEW_NODES ? nodes : troubled;
    const showAll = () => {
      allNodes = true;
      start(refresh);
    };
    fill(
      body,
      health,
      (tolerance || warnings.length > 0) &&
        h(
          "div",
          "verdict",
          tolerance?.summary,
          list(warnings.slice(0, FEW_WARNINGS)),
          more > 0 && muted(`and ${count(more)} more, which \`reprise cluster\` lists`),
        ),
      h(
        "div",
        "stack",
        h("section", "card", epochs),
        tolerance?.zones &&
          card(
            "Zones",
            null,
            table(
              ["Zone", "Journal nodes", "Workers", "Without it"],
              tolerance.zones.map((zone) => zoneRow(zone, nodes)),
            ),
          ),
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
            shown.length < nodes.length && button(`Show all ${count(nodes.length)}`, showAll),
            shown.length > 0 &&
              table(
                nodeHeadings,
                shown.map((node) => nodeRow(node, unreached)),
              ),
          ),
      ),
    );
    [before, asked] = [lanes, answered];
    return 2000;
  };
  start(refresh);
}
