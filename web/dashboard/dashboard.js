// Polls the admin API. Only the channels of the current page are inspected, so the cost to the mergers does not
// grow with the number of channels. All text enters the page as text nodes.

const REFRESH_INTERVAL_MS = 2000;
const PAGE_SIZE = 12;
const MAX_TIMELINE_ROW_COUNT = 200;
const HIGH_LAG_MS = 1000;
// The active coordinator builds the channel list on its event loop, so a long list is fetched less often.
const LIST_LIFETIME_PER_CHANNEL_MS = 5;
// The conditions that need attention, the worst first.
const PROBLEMS = ["fallback", "under-replicated", "lagging"];
const STATE_CLASSES = {
  up: "good", live: "good", active: "good", standby: "muted", ended: "muted",
  fallback: "bad", down: "bad", lost: "bad", unreachable: "bad",
};

const state = {
  cluster: null, channels: [], listExpiryMs: 0, details: new Map(), pageIndex: 0, refreshSerial: 0, timer: 0,
};

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getSelectedName = () => new URLSearchParams(location.hash.slice(1)).get("channel");
const getChannelLink = (name) => `#${new URLSearchParams({ channel: name })}`;
const formatNumber = new Intl.NumberFormat("en").format;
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
    ? createElement("td", { className: "number" }, formatNumber(cell))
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
    createText("muted", title),
    createElement("strong", { className }, typeof value === "number" ? formatNumber(value) : value), ...details);
}

function createPoolTile(title, pool) {
  const coreShare = pool.reserved_cores === 0 ? 0 : pool.reserved_cores / pool.usable_cores;
  const share = Math.max(coreShare, pool.usable_track_count ? pool.reserved_track_count / pool.usable_track_count : 0);
  const text = `${pool.reserved_cores.toFixed(1)} of ${pool.usable_cores.toFixed(1)} cores`;
  const value = pool.node_count === 0 ? "no node" : `${Math.round(share * 100)}%`;
  return createTile(title, value, share > 1 || pool.node_count === 0 ? "bad" : "", createText("muted", text),
    createMeter(Math.min(share, 1)));
}

function renderSummary({ coordinators, gauges, counters, pools, fallback_channels, lagging_channels }) {
  updateChildren("coordinators", coordinators.map((node) => createBadge(node.state, `${node.name ?? node.address}: ${node.state}`)));
  const degradedCount = gauges.under_replicated_channel_count;
  const otherNodeCounts = ["down", "draining", "lost"].filter((name) => gauges[`${name}_node_count`] > 0)
    .map((name) => `${gauges[`${name}_node_count`]} ${name}`);
  updateChildren("summary", [
    createTile("Live channels", gauges.live_channel_count, "",
      createText("muted", `${gauges.starting_channel_count} starting, ${counters.refused_channel_count} refused`)),
    createTile("In fallback", fallback_channels.length, fallback_channels.length ? "bad" : "",
      createText(lagging_channels.length ? "warning" : "muted", `${formatNumber(lagging_channels.length)} lagging`)),
    createTile("Under-replicated", degradedCount, degradedCount ? "bad" : "",
      createText("muted", `${gauges.moving_channel_count} moving a replica`)),
    createTile("Nodes up", gauges.up_node_count, "",
      createText(gauges.down_node_count ? "bad" : "muted", otherNodeCounts.join(", ") || "none down")),
    createPoolTile("Video pool reserved", pools.video),
    createPoolTile("Audio pool reserved", pools.audio),
  ]);
}

function filterRows(rows, inputId, getFields) {
  const text = getElement(inputId).value.trim().toLowerCase();
  return rows.filter((row) => getFields(row).some((field) => field?.toLowerCase().includes(text)));
}

function renderNodes() {
  const nodes = filterRows(state.cluster.nodes, "node-filter", (node) => [node.name, node.role, node.zone, node.state]);
  nodes.sort((first, second) => (first.state === "up") - (second.state === "up") || compareNames(first.name, second.name));
  updateChildren("nodes", nodes.map((node) =>
    createRow(node.name, node.role.replace("_processor", ""), createBadge(node.state), node.zone,
      node.item_count, createMeter(node.pressure))));
}

/** Sets each channel's `condition`: its worst problem, or else its state. */
function updateConditions() {
  const { fallback_channels, lagging_channels, nodes } = state.cluster;
  const [fallbackNames, laggingNames] = [new Set(fallback_channels), new Set(lagging_channels)];
  const runningNames = new Set(nodes.filter((node) => ["up", "draining"].includes(node.state)).map((node) => node.name));
  for (const channel of state.channels) {
    const hasProblem = {
      fallback: fallbackNames.has(channel.name),
      "under-replicated": channel.state === "live" && !channel.replicas.every((name) => runningNames.has(name)),
      lagging: laggingNames.has(channel.name),
    };
    channel.condition = PROBLEMS.find((problem) => hasProblem[problem]) ?? channel.state;
  }
}

const filterChannels = () =>
  filterRows(state.channels, "channel-filter", (channel) => [channel.name, channel.condition, ...channel.replicas]);

/** Returns the channels of the current page, and updates the page controls. */
function selectPage() {
  const order = [...PROBLEMS, "starting", "live", "stopping", "ended"];
  const channels = filterChannels().sort((first, second) =>
    order.indexOf(first.condition) - order.indexOf(second.condition));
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

/** Draws one cell for each channel, in the order of the names. The table gives keyboard users the same links. */
function renderOverview() {
  const channels = filterChannels();
  getElement("overview").hidden = channels.length <= PAGE_SIZE;
  updateChildren("overview", channels.map(({ name, condition }) => createElement("a", {
    className: getStateClass(condition), href: getChannelLink(name), title: `${name}: ${condition}`, tabIndex: -1,
  })));
}

function renderChannels() {
  const rows = selectPage().map((channel) => {
    const { tracks = [], leader = channel.leader } = state.details.get(channel.name) ?? {};
    return createRow(
      createElement("a", { href: getChannelLink(channel.name) }, channel.name),
      createBadge(channel.condition), leader, createText("", ...tracks.map(createTrackBadge)),
      tracks.reduce((sum, track) => sum + track.fallback_count, 0));
  });
  updateChildren("channels", rows.length > 0 ? rows : [createRow(createText("muted", "No channel"), "", "", "", "")]);
}

function renderDetail() {
  const channel = state.details.get(getSelectedName());
  const section = getElement("detail");
  section.hidden = !channel;
  if (!channel) {
    delete section.dataset.name;
    return;
  }
  getElement("detail-title").textContent =
    `${channel.name}: incarnation ${channel.incarnation} on ${channel.replicas.join(", ")}`;
  updateChildren("diagnosis", channel.diagnosis.length > 0
    ? channel.diagnosis.map((text) => createElement("li", { className: "warning" }, text))
    : [createElement("li", { className: "good" }, "No problem found")]);
  updateChildren("tracks", (channel.tracks ?? []).map((track) => createRow(
    track.name, track.processor, track.epoch.join("."), Math.round(track.watermark_us / 1e6),
    Math.round(track.lag_us / 1000), track.fallback_count, track.last_lease_end || null)));
  if (section.dataset.name !== channel.name) section.scrollIntoView({ block: "nearest" });
  section.dataset.name = channel.name;
}

function formatAge(ageMs) {
  const seconds = Math.round(ageMs / 1000);
  if (seconds < 120) return `${seconds} s ago`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min ago` : `${Math.round(seconds / 3600)} h ago`;
}

function describeMove({ from, to, track_count, channel, track, reason }) {
  const link = createElement("a", { href: getChannelLink(channel) }, channel);
  const source = from ?? "a removed node";
  return track_count === 1
    ? [link, ` ${track}: ${source} → ${to ?? "a removed node"} (${reason})`]
    : [`${formatNumber(track_count)} tracks left ${source} (${reason}), e.g. in `, link];
}

function renderTimeline({ events, recent_moves }) {
  const items = [...events, ...recent_moves].sort((first, second) => first.age_ms - second.age_ms);
  updateChildren("timeline", items.slice(0, MAX_TIMELINE_ROW_COUNT).map((item) =>
    createRow(createText("muted", formatAge(item.age_ms)), item.text ?? createText("", ...describeMove(item)))));
}

function showError(error) {
  getElement("error").hidden = !error;
  getElement("error").textContent = error ? `Not up to date: ${error.message}` : "";
  getElement("login").hidden = error?.status !== 401;
  document.querySelector("main").classList.toggle("stale", Boolean(error));
}

async function refreshChannelList() {
  if (performance.now() < state.listExpiryMs) return;
  const { channels } = await fetchJson("channels");
  const latestIncarnations = new Map(channels.map((channel) => [channel.name, channel]));
  state.channels = [...latestIncarnations.values()].sort((first, second) => compareNames(first.name, second.name));
  state.listExpiryMs = performance.now() + channels.length * LIST_LIFETIME_PER_CHANNEL_MS;
  if (state.cluster) updateConditions();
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
    const [cluster] = await Promise.all([fetchJson("cluster"), refreshChannelList()]);
    if (serial !== state.refreshSerial) return;
    state.cluster = cluster;
    updateConditions();
    showError(null);
    renderSummary(cluster);
    renderOverview();
    renderNodes();
    renderTimeline(cluster);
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
  renderOverview();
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
