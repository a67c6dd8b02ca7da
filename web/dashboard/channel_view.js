// The table of channels, its overview, and the detail of one channel.

import { renderDelays } from "./delay_view.js";
import { createElement, createRow, createText, formatNumber, getElement, updateChildren } from "./dom.js";
import {
  CONDITION_CLASSES, compareNames, createActionButton, createBadge, createChannelLink, filterRows, formatState,
  getChannelUrl, getStateClass,
} from "./widgets.js";

const PAGE_SIZE = 12;
const CONDITIONS = Object.keys(CONDITION_CLASSES);

const formatQuantity = (value, unit) => typeof value === "number" ? `${formatNumber(value)} ${unit}` : null;

/** Lists the channels with a hop that stays late as a problem, and no longer as healthy. */
export function markLateChannels(cluster) {
  const names = new Set(cluster.delays.late_channels);
  const { healthy = [] } = cluster.channels_by_condition;
  cluster.channels_by_problem.late = [...names];
  Object.assign(cluster.channels_by_condition,
    { healthy: healthy.filter((name) => !names.has(name)), late: healthy.filter((name) => names.has(name)) });
}

/** Returns the channels that match the filter, in the order of their names. `replicas` maps names to mergers. */
export function filterChannels(cluster, replicas) {
  const problems = Object.entries(cluster.channels_by_problem).map(([problem, names]) => [problem, new Set(names)]);
  const channels = Object.entries(cluster.channels_by_condition).flatMap(([condition, names]) => names.map((name) => {
    const others = problems.filter(([problem, affected]) => problem !== condition && affected.has(name));
    return { name, condition, states: [condition, ...others.map(([problem]) => problem)] };
  }));
  const getFields = ({ name, states }) => [name, ...states, ...states.map(formatState), ...replicas.get(name) ?? []];
  return filterRows(channels, "channel-filter", getFields).sort((first, second) => compareNames(first.name, second.name));
}

/** Returns the page nearest to `requestedIndex`, with the worst conditions first. */
export function selectPage(channels, requestedIndex) {
  const count = Math.max(1, Math.ceil(channels.length / PAGE_SIZE));
  const index = Math.min(requestedIndex, count - 1);
  const sorted = channels.toSorted((first, second) =>
    CONDITIONS.indexOf(first.condition) - CONDITIONS.indexOf(second.condition));
  return { index, count, channels: sorted.slice(index * PAGE_SIZE, (index + 1) * PAGE_SIZE) };
}

/** `figures` maps the names on `page` to their entries of the channel list. */
export function renderChannels(channels, page, figures, thumbnails) {
  getElement("page").textContent = `${page.index + 1} / ${page.count}`;
  getElement("previous-page").disabled = page.index === 0;
  getElement("next-page").disabled = page.index === page.count - 1;
  // The table gives keyboard users the same links as the cells.
  updateChildren(getElement("overview"), page.count === 1 ? [] : channels.map(({ name, condition }) => createElement("a", {
    "data-key": name, class: getStateClass(condition), href: getChannelUrl(name), tabindex: -1,
    title: `${name}: ${formatState(condition)}`,
  })));
  const rows = page.channels.map(({ name, states }) => {
    const { video_kbps, audio_kbps, picture_size, viewer_count, delay_ms, publisher_address, leader } = figures.get(name) ?? {};
    const kbps = typeof video_kbps === "number" ? video_kbps + audio_kbps : null;
    const image = thumbnails.createImage(figures.get(name));
    return createRow(name, createChannelLink(name), createText("", ...states.map((state) => createBadge(state))),
      viewer_count, formatQuantity(delay_ms, "ms"), formatQuantity(kbps, "kbit/s"),
      image ? createText("", image, picture_size ?? "") : picture_size, publisher_address, leader);
  });
  updateChildren(getElement("channels"), rows);
  getElement("no-channel").hidden = rows.length > 0;
}

function listFacts(channel) {
  return [
    ["Viewers", typeof channel.viewer_count === "number" ? formatNumber(channel.viewer_count) : null],
    ["Over HLS", channel.hls_viewer_count && formatNumber(channel.hls_viewer_count)],
    ["Players start in", formatQuantity(channel.startup_ms, "ms")],
    ["Players' delay", formatQuantity(channel.player_delay_ms, "ms")],
    ["Freezes", formatQuantity(channel.freezes_per_hour, "an hour")],
    ["Delay", formatQuantity(channel.delay_ms, "ms")],
    ["Video", formatQuantity(channel.video_kbps, "kbit/s")],
    ["Audio", formatQuantity(channel.audio_kbps, "kbit/s")],
    ["Picture", channel.picture_size],
    ["Publisher", channel.publisher_address],
    ["Ingest", channel.ingest],
    ["Mergers", channel.replicas.join(", ")],
    ["Incarnation", String(channel.incarnation)],
    ["Generation", channel.generation && String(channel.generation)],
  ].filter(([, value]) => value);
}

function createTrackRow(track) {
  return createRow(track.name, track.name, track.is_in_fallback ? createBadge("fallback") : track.processor,
    Math.round(track.lag_us / 1000), track.fallback_count, Math.round(track.watermark_us / 1e6), track.epoch.join("."),
    track.last_lease_end || null);
}

/** `detail` has the selected `name`, and its `channel` or the `error` of the request. Null hides the section. */
export function renderDetail(detail, cluster, thumbnails) {
  const section = getElement("detail");
  const isNewSelection = section.hidden || section.dataset.name !== detail?.name;
  section.hidden = !detail;
  if (!detail) return;
  const { name, channel, error } = detail;
  const condition = cluster.channels_by_condition.late.includes(name) ? "late" : channel?.condition;
  updateChildren(getElement("detail-title"), [createText("", name, " "), ...channel ? [createBadge(condition)] : []]);
  const actions = cluster.channels_by_condition.stopped?.includes(name) ? ["Allow"]
    : channel?.state === "live" ? [...channel.picture_size ? ["Blur"] : [], "End", "Stop"] : channel ? ["Stop"] : [];
  updateChildren(getElement("detail-actions"), actions.map((action) => createActionButton(action, name)));
  updateChildren(getElement("detail-picture"), [thumbnails.createImage(channel)].filter(Boolean));
  const summary = actions.includes("Allow") ? "An operator has stopped the channel" : "No problem found";
  const findings = error ? [error.message] : channel.diagnosis.length > 0 ? channel.diagnosis : [summary];
  updateChildren(getElement("diagnosis"), findings.map((text) => createElement("li", {}, text)));
  updateChildren(getElement("facts"), (channel ? listFacts(channel) : []).map(([term, value]) =>
    createElement("div", { "data-key": term }, createElement("dt", { class: "muted" }, term), createElement("dd", {}, value))));
  renderDelays(getElement("channel-delays"), channel?.delays);
  updateChildren(getElement("tracks"), (channel?.tracks ?? []).map(createTrackRow));
  getElement("track-table").hidden = !channel?.tracks;
  section.dataset.name = name;
  if (isNewSelection) section.scrollIntoView({ block: "nearest" });
}
