// The summary tiles and the nodes.

import { createElement, createRow, createText, formatNumber, getElement, updateChildren } from "./dom.js";
import { compareNames, createActionButton, createBadge, createMeter, filterRows, formatState } from "./widgets.js";

// Laying out 600 rows would take most of the page's load time.
const MAX_NODE_ROW_COUNT = 100;
const ITEM_NAMES = { ingest: "publishers", merger: "channels", edge: "viewers" };

function getNodeState(node) {
  if (node.is_drained && node.state !== "lost") return "drained";
  return node.is_avoided && node.state === "up" ? "avoided" : node.state;
}

function createTile(title, value, className, ...details) {
  return createElement("div", { class: "tile", "data-key": title },
    createText("muted", title),
    createElement("strong", { class: className }, typeof value === "number" ? formatNumber(value) : value), ...details);
}

/** Counts the channels with any of `problems`. Each problem is a button that filters the table by the same list. */
function createProblemTile(title, problems, className, cluster) {
  const presentProblems = problems.filter((problem) => cluster.channels_by_problem[problem].length > 0);
  const names = new Set(presentProblems.flatMap((problem) => cluster.channels_by_problem[problem]));
  return createTile(title, names.size, names.size > 0 ? className : "", ...presentProblems.map((problem) =>
    createElement("button", { class: "link", "data-key": problem, "data-filter": formatState(problem) },
      `${formatNumber(cluster.channels_by_problem[problem].length)} ${formatState(problem)}`)));
}

/** Shows the resource, cores or tracks, that limits the pool. */
function createPoolTile(title, pool) {
  if (pool.node_count === 0) return createTile(title, "no node", "bad");
  const getShare = (reserved, usable) => reserved === 0 || usable === null ? 0 : reserved / usable;
  const coreShare = getShare(pool.reserved_cores, pool.usable_cores);
  const trackShare = getShare(pool.reserved_track_count, pool.usable_track_count);
  const share = Math.max(coreShare, trackShare);
  const text = trackShare > coreShare
    ? `${formatNumber(pool.reserved_track_count)} of ${formatNumber(pool.usable_track_count)} tracks`
    : `${pool.reserved_cores.toFixed(1)} of ${pool.usable_cores.toFixed(1)} cores`;
  return createTile(title, Number.isFinite(share) ? `${Math.round(share * 100)}%` : "full", share > 1 ? "bad" : "",
    createText("muted", text), createMeter(Math.min(share, 1)));
}

/** Shows the role that would be fullest if its largest zone failed, and the other nodes shared its load evenly. */
function createZoneLossTile(nodes) {
  const loads = [...new Set(nodes.map((node) => node.role))].map((role) => {
    const members = nodes.filter((node) => node.role === role);
    const zoneSizes = [...new Set(members.map((node) => node.zone))]
      .map((zone) => members.filter((node) => node.zone === zone).length);
    const survivorCount = members.length - Math.max(...zoneSizes);
    return { role, load: survivorCount === 0 ? Infinity : members.reduce((sum, node) => sum + node.pressure, 0) / survivorCount };
  });
  const { role = "", load = Infinity } = loads.sort((first, second) => second.load - first.load)[0] ?? {};
  return createTile("Load without a zone", Number.isFinite(load) ? `${Math.round(load * 100)}%` : "outage",
    load > 1 ? "warning" : "", createText("muted", formatState(role)));
}

function createRecoveryTile(nodes, gauges) {
  const busyCount = nodes.filter((node) => node.has_busy_network).length;
  return createTile("Replicas recovering", nodes.reduce((sum, node) => sum + (node.recovering_replica_count ?? 0), 0), "",
    createText("muted", `${formatNumber(gauges.moving_channel_count ?? 0)} moving`),
    createText(busyCount > 0 ? "warning" : "muted", `${formatNumber(busyCount)} congested`));
}

function createRecordingTile({ running_recording_count = 0, running_push_count = 0, failing_export_count = 0 }) {
  return createTile("Recordings", running_recording_count, "", createText("muted", `${formatNumber(running_push_count)} pushes`),
    createText(failing_export_count > 0 ? "bad" : "muted", `${formatNumber(failing_export_count)} failing`));
}

export function renderSummary(cluster) {
  const { coordinators, gauges, pools } = cluster;
  updateChildren(getElement("coordinators"), coordinators.map((node) =>
    createBadge(node.state, `${node.name ?? node.address}: ${formatState(node.state)}`)));
  const countNodes = (state) => cluster.nodes.filter((node) => getNodeState(node) === state).length;
  const runningNodes = cluster.nodes.filter((node) => node.state === "up");
  const otherStates = ["down", "lost", "avoided", "draining", "drained"].filter(countNodes);
  updateChildren(getElement("summary"), [
    createTile("Channels", gauges.live_channel_count, "",
      createText("muted", `${formatNumber(cluster.channels_by_condition.healthy?.length ?? 0)} healthy`),
      createText("muted", `${formatNumber(gauges.cluster_viewer_count)} viewers`)),
    createProblemTile("No output", ["no_quorum", "stalled", "suspended", "no_input", "no_edge"], "bad", cluster),
    createProblemTile("Degraded", ["falling_behind", "no_picture", "no_audio", "fallback", "lagging", "late"], "bad", cluster),
    createProblemTile("Under-replicated", ["under_replicated"], "warning", cluster),
    createTile("Nodes up", countNodes("up"), "",
      ...otherStates.map((state) => createText(state === "down" ? "bad" : "muted", `${countNodes(state)} ${state}`))),
    createPoolTile("Video pool reserved", pools.video),
    createPoolTile("Audio pool reserved", pools.audio),
    createZoneLossTile(runningNodes),
    createRecoveryTile(runningNodes, gauges),
    createRecordingTile(gauges),
  ]);
}

const listNodeStates = (node) => [getNodeState(node), node.has_busy_network && "congested",
  node.is_connected && node.recovering_replica_count > 0 && "recovering"].filter(Boolean);

export function renderNodes(cluster) {
  const nodes = filterRows(cluster.nodes, "node-filter", (node) => [node.name, node.role, node.zone, ...listNodeStates(node)]);
  const healthyNodes = new Set(nodes.filter((node) => listNodeStates(node).join() === "up"));
  nodes.sort((first, second) => healthyNodes.has(first) - healthyNodes.has(second) || compareNames(first.name, second.name));
  getElement("node-note").textContent = nodes.length > MAX_NODE_ROW_COUNT
    ? `${formatNumber(nodes.length - MAX_NODE_ROW_COUNT)} more; use the filter to find them.` : "";
  updateChildren(getElement("nodes"), nodes.slice(0, MAX_NODE_ROW_COUNT).map((node) => createRow(
    node.node_id, node.name, node.role.replace("_processor", ""),
    createText("", ...listNodeStates(node).map((state) => createBadge(state))), node.zone,
    `${formatNumber(node.item_count)} ${ITEM_NAMES[node.role] ?? "tracks"}`, createMeter(node.pressure), node.state === "up" ? createActionButton("Drain", node.name) : "")));
}
