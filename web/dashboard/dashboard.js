// Polls the admin API and handles the operator's input. Only the selected channel is inspected, so the page costs the
// mergers nothing that grows with the number of channels.

import { createBlurInput, readBlurInput } from "./blur_input.js";
import { filterChannels, markLateChannels, renderChannels, renderDetail, selectPage } from "./channel_view.js";
import { renderNodes, renderSummary } from "./cluster_view.js";
import { renderDelays } from "./delay_view.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { fetchRecordings, renderRecordings } from "./recording_view.js";
import { callApi, getToken, hasTokenExpired, removeToken, storeToken } from "./session.js";
import { Thumbnails } from "./thumbnails.js";
import { Timeline } from "./timeline.js";
import { formatAge } from "./widgets.js";

const REFRESH_INTERVAL_MS = 1500;
const MAX_CURRENT_AGE_MS = 3500;
const AGE_UPDATE_INTERVAL_MS = 250;
const RENDER_DELAY_MS = 100;
const TYPING_DELAY_MS = 200;
const ACTION_TIMEOUT_MS = 15_000;
// The active coordinator builds the whole channel list on its event loop, so it is fetched rarely.
const REPLICA_LIFETIME_MS = 10_000;
const RECORDING_LIFETIME_MS = 4000;
// A picture can make its edge receive the channel for 5 s.
const ROW_THUMBNAIL_INTERVAL_MS = 30_000;
const DETAIL_THUMBNAIL_INTERVAL_MS = 4000;

const ACTIONS = {
  Stop: { method: "DELETE", path: "channels/NAME", effect: "Viewers are cut off at once, and publishers are refused until you allow the channel again." },
  End: { method: "POST", path: "channels/NAME/end", effect: "Viewers watch the stream to its end. An encoder may start it again." },
  Allow: { method: "POST", path: "channels/NAME/allow", effect: "Publishers are accepted again." },
  Blur: {
    method: "PATCH", path: "channels/NAME/stages/video/parameters", createInput: createBlurInput, readInput: readBlurInput,
    effect: "Anyone in the host's part of the picture is visible. The choice lasts until the broadcast ends, or for a show until you change it.",
  },
  Drain: { method: "POST", path: "nodes/NAME/drain", effect: "The node moves its work elsewhere and exits." },
};

const createEmptyData = () => ({
  cluster: null, timeline: new Timeline(), figures: new Map(), replicas: new Map(), replicaExpiryMs: 0, detail: null, error: null,
  thumbnails: new Thumbnails(scheduleRender), recordings: null, recordingExpiryMs: 0, timelineError: null,
  // When the shown data was requested. Date.now() keeps running while the machine sleeps.
  timeMs: Date.now(),
});

let data = createEmptyData();
let pageIndex = 0;
let refreshTimer = 0;
let renderTimer = 0;
// A refresh whose serial is no longer the latest must not change the page.
let refreshSerial = 0;
// Rows that move between the press and the release of a button would lose the click.
let isPointerDown = false;

const getSelectedName = () => new URLSearchParams(location.hash.slice(1)).get("channel");
const isSignedOut = () => !getElement("login").hidden;

function renderAge() {
  if (isSignedOut()) return;
  const ageMs = Date.now() - data.timeMs;
  const isStale = Boolean(data.error) || ageMs > MAX_CURRENT_AGE_MS;
  if (data.error && hasTokenExpired()) return signOut("The token has expired.");
  document.querySelector("body").classList.toggle("stale", isStale);
  getElement("age").textContent = data.cluster ? `Updated ${formatAge(Math.max(ageMs, 0))} ago` : "";
  getElement("stale").hidden = !isStale;
  const links = (data.cluster?.coordinators ?? [])
    .filter(({ admin_address, name }) => admin_address && name !== data.cluster.serving_coordinator)
    .map(({ admin_address, name }) =>
      createElement("a", { href: `${location.protocol}//${admin_address}/${location.hash}` }, `Open ${name}`));
  updateChildren(getElement("stale"),
    [createText("", `Not updated since ${new Date(data.timeMs).toLocaleTimeString("en-GB")}: ` +
      `${data.error?.message ?? "this coordinator does not answer"}.`), ...links]);
}

function renderPage() {
  renderAge();
  if (!data.cluster || isPointerDown) return;
  document.querySelector("main").hidden = false;
  getElement("sign-out").hidden = !getToken();
  const channels = filterChannels(data.cluster, data.replicas);
  const page = selectPage(channels, pageIndex);
  pageIndex = page.index;
  renderSummary(data.cluster);
  renderChannels(channels, page, data.figures, data.thumbnails);
  renderDelays(getElement("cluster-delays"), data.cluster.delays);
  renderNodes(data.cluster);
  data.timeline.render();
  renderRecordings(data.recordings?.name === getSelectedName() ? data.recordings : null, getSelectedName());
  renderDetail(data.detail?.name === getSelectedName() ? data.detail : null, data.cluster, data.thumbnails);
}

/** Several answers that arrive together share one rendering. */
function scheduleRender() {
  renderTimer ||= setTimeout(() => {
    renderTimer = 0;
    renderPage();
  }, RENDER_DELAY_MS);
}

/** Removes the token, and everything that was shown with it. */
function signOut(message) {
  removeToken();
  ++refreshSerial;
  data = createEmptyData();
  getElement("confirmation").close();
  for (const element of document.querySelectorAll(".data")) element.replaceChildren();
  for (const element of document.querySelectorAll("main, #stale, #sign-out")) element.hidden = true;
  getElement("login").hidden = false;
  getElement("login-error").textContent = message;
  getElement("token").focus();
}

/** Fetches each channel's mergers, which only a filter that names a merger needs. */
async function fetchReplicas(cluster) {
  const text = getElement("channel-filter").value.trim().toLowerCase();
  const isNamed = (node) => node.role === "merger" && node.name.toLowerCase() === text;
  if (!cluster.nodes.some(isNamed)) return { replicas: new Map(), replicaExpiryMs: 0 };
  if (Date.now() < data.replicaExpiryMs) return { replicas: data.replicas };
  const { channels } = await callApi("channels");
  return {
    replicas: new Map(channels.filter((channel) => channel.is_current).map((channel) => [channel.name, channel.replicas])),
    replicaExpiryMs: Date.now() + REPLICA_LIFETIME_MS,
  };
}

async function fetchData() {
  const timeMs = Date.now();
  const cluster = await callApi("cluster");
  markLateChannels(cluster);
  const replicaData = await fetchReplicas(cluster);
  const names = selectPage(filterChannels(cluster, replicaData.replicas), pageIndex).channels.map(({ name }) => name);
  const { channels } = names.length > 0 ? await callApi(`channels?${new URLSearchParams({ names })}`) : { channels: [] };
  const figures = new Map(channels.filter((channel) => channel.is_current).map((channel) => [channel.name, channel]));
  return { cluster, figures, timeMs, error: null, ...replicaData };
}

/** Runs beside the refreshes, because a hung merger delays only this request. */
async function refreshDetail() {
  const name = getSelectedName();
  if (!name) return;
  const [target, timeMs] = [data, Date.now()];
  const result = await callApi(`channels/${encodeURIComponent(name)}`).then((channel) => ({ channel }), (error) => ({ error }));
  if (target.detail?.timeMs > timeMs) return;
  target.detail = { name, timeMs, ...result };
  if (result.channel && target === data) data.thumbnails.refreshImage(result.channel, DETAIL_THUMBNAIL_INTERVAL_MS);
  renderPage();
}

async function refreshRecordings() {
  const [target, name, timeMs] = [data, getSelectedName(), Date.now()];
  if (target.recordings?.name === name && timeMs < target.recordingExpiryMs) return;
  target.recordingExpiryMs = timeMs + RECORDING_LIFETIME_MS;
  const list = await fetchRecordings(name).catch((error) => ({ error }));
  if (target.recordings?.timeMs > timeMs) return;
  target.recordings = { name, timeMs, ...list };
  scheduleRender();
}

/** The first view does not wait for the events, of which a burst of starts leaves thousands. A failure shows as staleness. */
function refreshTimeline() {
  const target = data;
  target.timeline.fetchEvents(scheduleRender).then(() => null, (error) => error).then((error) => {
    target.timelineError = error;
    scheduleRender();
  });
}

async function refreshData() {
  if (isSignedOut()) return;
  const serial = ++refreshSerial;
  refreshDetail();
  refreshRecordings();
  refreshTimeline();
  const update = await fetchData().catch((error) => ({ error }));
  if (serial !== refreshSerial) return;
  if (update.error?.status === 401) return signOut(getToken() ? `Signed out: ${update.error.message}.` : "");
  if (!document.hidden) scheduleRefresh(REFRESH_INTERVAL_MS);
  Object.assign(data, { ...update, error: update.error ?? data.timelineError });
  data.thumbnails.retainImages([...data.figures.values(), data.detail?.channel]);
  for (const channel of data.figures.values()) data.thumbnails.refreshImage(channel, ROW_THUMBNAIL_INTERVAL_MS);
  renderPage();
}

function scheduleRefresh(delayMs) {
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshData, delayMs);
}

function showPage(index) {
  pageIndex = index;
  renderPage();
  scheduleRefresh(TYPING_DELAY_MS);
}

/** A request cannot be cancelled once it is sent. */
function setActionPending(isPending) {
  for (const id of ["confirm", "cancel"]) getElement(id).disabled = isPending;
}

function confirmAction(action, name) {
  const { method, path, effect, createInput, readInput } = ACTIONS[action];
  const button = getElement("confirm");
  getElement("question").textContent = `${action} ${name}?`;
  getElement("effect").textContent = effect;
  getElement("action-input").replaceChildren(...createInput ? [createInput()] : []);
  getElement("action-error").textContent = "";
  button.textContent = action;
  const sendRequest = async () => {
    setActionPending(true);
    const error = await callApi(path.replace("NAME", encodeURIComponent(name)),
      { method, body: readInput?.(), timeoutMs: ACTION_TIMEOUT_MS }).then(() => null, (reason) => reason);
    scheduleRefresh(0);
    // Browsers let a repeated Escape close any dialog, so it may belong to another action by now.
    if (button.onclick !== sendRequest) return;
    setActionPending(false);
    if (!error) return getElement("confirmation").close();
    getElement("action-error").textContent = error.status ? error.message : `${error.message}; the request may have taken effect`;
  };
  button.onclick = sendRequest;
  setActionPending(false);
  getElement("confirmation").showModal();
}

function signIn(event) {
  event.preventDefault();
  try {
    storeToken(getElement("token").value);
  } catch (error) {
    getElement("login-error").textContent = error.message;
    return;
  }
  getElement("token").value = "";
  getElement("login").hidden = true;
  data = createEmptyData();
  scheduleRefresh(0);
}

document.addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.action) confirmAction(dataset.action, dataset.name);
  if (dataset.group) {
    data.timeline.toggleGroup(dataset.group);
    renderPage();
  }
  if (!dataset.filter) return;
  getElement("channel-filter").value = dataset.filter;
  showPage(0);
});
document.addEventListener("pointerdown", ({ button, target }) => {
  isPointerDown = button === 0 && target.closest("a, button:enabled") !== null;
});
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"]) window.addEventListener(type, () => { isPointerDown = false; });
getElement("previous-page").addEventListener("click", () => showPage(pageIndex - 1));
getElement("next-page").addEventListener("click", () => showPage(pageIndex + 1));
getElement("channel-filter").addEventListener("input", () => showPage(0));
getElement("recording-state").addEventListener("change", () => {
  data.recordingExpiryMs = 0;
  refreshRecordings();
});
getElement("node-filter").addEventListener("input", renderPage);
getElement("cancel").addEventListener("click", () => getElement("confirmation").close());
getElement("confirmation").addEventListener("cancel", (event) => {
  if (getElement("cancel").disabled) event.preventDefault();
});
getElement("older-events").addEventListener("click", () => {
  data.timeline.addPage();
  scheduleRefresh(0);
});
getElement("login").addEventListener("submit", signIn);
getElement("sign-out").addEventListener("click", () => signOut(""));
window.addEventListener("hashchange", () => {
  renderPage();
  scheduleRefresh(0);
});
document.addEventListener("visibilitychange", () => scheduleRefresh(0));
setInterval(renderAge, AGE_UPDATE_INTERVAL_MS);
refreshData();
