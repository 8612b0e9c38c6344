// Shows the health of nodes, replicas and partitions, from /v1/cluster.

import { createElement, createTable, getElement, setText } from "./dom.js";
import { formatCount, formatMebibytes } from "./format.js";

const NODE_COLOR_COUNT = 6;
const NO_LEADER = 0;

const NODE_COLUMNS = [
  { title: "Node", render: createNodeName },
  { title: "Address", render: (node) => node.address },
  { title: "State", render: createStateBadge },
  { title: "Leads", style: "number", render: (node) => formatCount(node.leader_count) },
  { title: "Replicas ready", style: "number", render: formatReadyReplicas },
  { title: "Memory", style: "number", render: (node) => formatMebibytes(node.resident_bytes) },
];

let nodes = [];
let silentNodeId = null;

export function showCluster(cluster) {
  nodes = cluster.nodes;
  showHealth(...(cluster.is_healthy ? ["Healthy", "good"] : ["Degraded", "bad"]));
  setText(getElement("cluster-error"), "");
  getElement("problems").replaceChildren(
    ...cluster.problems.map((problem) => createElement("li", {}, problem)),
  );
  showNodes(nodes);
  showPartitions(cluster.partition_leader_ids);
}

export function showClusterError(error) {
  showStaleNodes();
  setText(getElement("cluster-error"), `The health of the nodes is out of date. ${error.message}`);
}

export function showSilentNode(nodeId) {
  silentNodeId = nodeId;
  showStaleNodes();
}

function showStaleNodes() {
  showHealth("Unknown", "caution");
  if (nodes.length > 0) {
    showNodes(
      nodes.map((node) => ({ ...node, isStale: true, isSilent: node.id === silentNodeId })),
    );
  }
}

function showNodes(rows) {
  getElement("nodes").replaceChildren(createTable(NODE_COLUMNS, rows, "No nodes."));
}

function showHealth(text, tone) {
  setText(getElement("health"), text);
  getElement("health").className = `badge ${tone}`;
}

function showPartitions(leaderIds) {
  const ledCount = leaderIds.filter((id) => id !== NO_LEADER).length;
  setText(getElement("partition-summary"), `${ledCount} of ${leaderIds.length} have a leader`);
  getElement("partitions").replaceChildren(...leaderIds.map(createPartitionCell));
}

function createPartitionCell(leaderId, index) {
  const [style, leader] =
    leaderId === NO_LEADER
      ? ["leaderless", "no leader"]
      : [getNodeStyle(leaderId), `led by node ${leaderId}`];
  return createElement("span", { class: style, title: `Partition ${index + 1}: ${leader}` });
}

function createNodeName(node) {
  return createElement(
    "span",
    {},
    createElement("span", { class: `swatch ${getNodeStyle(node.id)}` }),
    node.id,
  );
}

function createStateBadge(node) {
  const [text, tone] = getNodeState(node);
  return createElement("span", { class: `badge ${tone}` }, text);
}

function getNodeState(node) {
  if (node.isSilent) {
    return ["No answer", "bad"];
  }
  if (node.isStale) {
    return ["Unknown", "caution"];
  }
  if (!node.is_up) {
    return ["Down", "bad"];
  }
  if (node.recovering_replica_count > 0) {
    return ["Recovering", "caution"];
  }
  return node.is_draining ? ["Draining", "caution"] : ["Up", "good"];
}

function formatReadyReplicas(node) {
  return `${node.replica_count - node.recovering_replica_count} of ${node.assigned_replica_count}`;
}

export function getNodeStyle(nodeId) {
  return `node-${(nodeId - 1) % NODE_COLOR_COUNT}`;
}
