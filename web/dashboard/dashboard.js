// Polls the admin API. Only the channels of the current page are inspected, so the cost to the mergers does not
// grow with the number of channels. All text enters the page as text nodes.

const REFRESH_INTERVAL_MS = 2000;
const PAGE_SIZE = 12;
const MAX_TIMELINE_ROW_COUNT = 200;
const HIGH_LAG_MS = 500;
const STATE_CLASSES = {
  up: "good", live: "good", active: "good", standby: "muted", ended: "muted",
  down: "bad", lost: "bad", unreachable: "bad",
};

const state = { cluster: null, channels: [], details: new Map(), pageIndex: 0, refreshSerial: 0, timer: 0 };

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getSelectedName = () => new URLSearchParams(location.hash.slice(1)).get("channel");
const getStateClass = (name) => STATE_CLASSES[name] ?? "warning";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createText = (className, ...content) => createElement("span", { className }, ...content);
const createBadge = (name, text = name) => createText(`badge ${getStateClass(name)}`, text);
const createMeter = (value) => createElement("meter", { value, low: 0.8, high: 0.95, optimum: 0 });

function createRow(...cells) {
  const createCell = (cell) => typeof cell === "number"
    ? createElement("td", { className: "number" }, cell.toLocaleString("en"))
    : createElement("td", {}, cell ?? "–");
  return createElement("tr", {}, ...cells.map(createCell));
}

/** Replaces only the children that differ, which keeps the focus and the selection elsewhere. */
function updateChildren(id, children) {
  const parent = getElement(id);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(10_000),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

function createTile(title, value, className, ...details) {
  return createElement("div", { className: "tile" },
    createText("muted", title), createElement("strong", { className }, String(value)), ...details);
}

function createPoolTile(title, pool) {
  const coreShare = pool.reserved_cores === 0 ? 0 : pool.reserved_cores / pool.usable_cores;
  const share = Math.max(coreShare, pool.usable_track_count ? pool.reserved_track_count / pool.usable_track_count : 0);
  const text = `${pool.reserved_cores.toFixed(2)} of ${pool.usable_cores.toFixed(2)} cores, ${pool.reserved_track_count} tracks`;
  const value = pool.node_count === 0 ? "no node" : `${Math.round(share * 100)}%`;
  return createTile(title, value, share > 1 || pool.node_count === 0 ? "bad" : "", createText("muted", text),
    createMeter(Math.min(share, 1)));
}

function renderSummary({ coordinators, gauges, counters, pools }) {
  updateChildren("coordinators", coordinators.map((node) => createBadge(node.state, `${node.name ?? node.address}: ${node.state}`)));
  const degradedCount = gauges.under_replicated_channel_count;
  updateChildren("summary", [
    createTile("Live channels", gauges.live_channel_count, "",
      createText("muted", `${gauges.starting_channel_count} starting, ${counters.refused_channel_count} refused`)),
    createTile("Under-replicated channels", degradedCount, degradedCount ? "bad" : "",
      createText("muted", `${gauges.moving_channel_count} moving a replica`)),
    createTile("Nodes up", gauges.up_node_count, "", createText(gauges.down_node_count ? "bad" : "muted",
      `${gauges.down_node_count} down, ${gauges.draining_node_count} draining, ${gauges.lost_node_count} lost`)),
    createPoolTile("Video capacity reserved", pools.video),
    createPoolTile("Audio capacity reserved", pools.audio),
  ]);
}

function filterRows(rows, inputId, getFields) {
  const text = getElement(inputId).value.trim().toLowerCase();
  return rows.filter((row) => getFields(row).some((field) => field?.toLowerCase().includes(text)));
}

function renderNodes() {
  const nodes = filterRows(state.cluster.nodes, "node-filter", (node) => [node.name, node.role, node.zone]);
  nodes.sort((first, second) => (first.state === "up") - (second.state === "up") || compareNames(first.name, second.name));
  updateChildren("nodes", nodes.map((node) =>
    createRow(node.name, createBadge(node.state), node.zone, node.item_count, createMeter(node.pressure))));
}

/** Returns the channels of the current page, and updates the page controls. */
function selectPage() {
  const channels = filterRows(state.channels, "channel-filter", (channel) => [channel.name, ...channel.replicas]);
  const pageCount = Math.max(1, Math.ceil(channels.length / PAGE_SIZE));
  state.pageIndex = Math.min(state.pageIndex, pageCount - 1);
  getElement("page").textContent = `${state.pageIndex + 1} / ${pageCount}`;
  getElement("previous-page").disabled = state.pageIndex === 0;
  getElement("next-page").disabled = state.pageIndex === pageCount - 1;
  return channels.slice(state.pageIndex * PAGE_SIZE, (state.pageIndex + 1) * PAGE_SIZE);
}

function createTrackBadge(track) {
  const lagMs = Math.round(track.lag_us / 1000);
  const className = track.is_in_fallback ? "bad" : lagMs > HIGH_LAG_MS ? "warning" : "muted";
  return createText(`badge ${className}`, track.name, createElement("b", {}, track.is_in_fallback ? "raw" : String(lagMs)));
}

function renderChannels() {
  const rows = selectPage().map((channel) => {
    const tracks = state.details.get(channel.name)?.tracks ?? [];
    return createRow(
      createElement("a", { href: `#${new URLSearchParams({ channel: channel.name })}` }, channel.name),
      createBadge(channel.state), channel.leader, createText("", ...tracks.map(createTrackBadge)),
      tracks.reduce((sum, track) => sum + track.fallback_count, 0));
  });
  updateChildren("channels", rows.length > 0 ? rows : [createRow(createText("muted", "No channel"), "", "", "", "")]);
}

function renderDetail() {
  const channel = state.details.get(getSelectedName());
  getElement("detail").hidden = !channel;
  if (!channel) return;
  getElement("detail-title").textContent =
    `${channel.name}: incarnation ${channel.incarnation} on ${channel.replicas.join(", ")}`;
  updateChildren("diagnosis", channel.diagnosis.length > 0
    ? channel.diagnosis.map((text) => createElement("li", { className: "warning" }, text))
    : [createElement("li", { className: "good" }, "No problem found")]);
  updateChildren("tracks", (channel.tracks ?? []).map((track) => createRow(
    track.name, track.processor, track.epoch.join("."), Math.round(track.watermark_us / 1e6),
    Math.round(track.lag_us / 1000), track.fallback_count, track.last_lease_end || null)));
}

function formatAge(ageMs) {
  const seconds = Math.round(ageMs / 1000);
  if (seconds < 120) return `${seconds} s ago`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min ago` : `${Math.round(seconds / 3600)} h ago`;
}

function renderTimeline(activity) {
  const moves = activity.recent_moves.map((move) => ({
    age_ms: move.age_ms,
    text: `${move.channel} ${move.track}: ${move.from ?? "removed node"} → ${move.to ?? "removed node"} (${move.reason})`,
  }));
  const events = [...state.cluster.events, ...moves].sort((first, second) => first.age_ms - second.age_ms);
  updateChildren("timeline", events.slice(0, MAX_TIMELINE_ROW_COUNT).map((event) =>
    createRow(createText("muted", formatAge(event.age_ms)), event.text)));
}

function showError(error) {
  getElement("error").hidden = !error;
  getElement("error").textContent = error ? `Not up to date: ${error.message}` : "";
  getElement("login").hidden = error?.status !== 401;
  document.querySelector("main").classList.toggle("stale", Boolean(error));
}

async function fetchDetails() {
  const names = new Set([...selectPage().map((channel) => channel.name), getSelectedName()].filter(Boolean));
  // A channel may be removed between the two requests.
  const results = await Promise.allSettled([...names].map((name) => fetchJson(`channels/${encodeURIComponent(name)}`)));
  return new Map(results.filter((result) => result.value).map(({ value }) => [value.name, value]));
}

async function refresh() {
  const serial = ++state.refreshSerial;
  try {
    const [cluster, { channels }, activity] = await Promise.all(["cluster", "channels", "activity"].map(fetchJson));
    if (serial !== state.refreshSerial) return;
    const latestIncarnations = new Map(channels.map((channel) => [channel.name, channel]));
    state.cluster = cluster;
    const fallbackNames = new Set(activity.fallback_channels);
    state.channels = [...latestIncarnations.values()].sort((first, second) =>
      fallbackNames.has(second.name) - fallbackNames.has(first.name) || compareNames(first.name, second.name));
    showError(null);
    renderSummary(cluster);
    renderNodes();
    renderTimeline(activity);
    const details = await fetchDetails();
    if (serial !== state.refreshSerial) return;
    state.details = details;
    renderChannels();
    renderDetail();
  } catch (error) {
    showError(error);
  }
  if (!document.hidden) scheduleRefresh(REFRESH_INTERVAL_MS);
}

function scheduleRefresh(delayMs) {
  clearTimeout(state.timer);
  state.timer = setTimeout(refresh, delayMs);
}

function showPage(pageIndex) {
  state.pageIndex = pageIndex;
  renderChannels();
  scheduleRefresh(200);
}

getElement("previous-page").addEventListener("click", () => showPage(state.pageIndex - 1));
getElement("next-page").addEventListener("click", () => showPage(state.pageIndex + 1));
getElement("channel-filter").addEventListener("input", () => showPage(0));
getElement("node-filter").addEventListener("input", () => state.cluster && renderNodes());
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  scheduleRefresh(0);
});
window.addEventListener("hashchange", () => scheduleRefresh(0));
document.addEventListener("visibilitychange", () => scheduleRefresh(0));
refresh();
