// The recordings: those of the selected channel, or else those in one state.

import { createRow, createText, formatNumber, getElement, updateChildren } from "./dom.js";
import { callApi } from "./session.js";
import { createBadge, createChannelLink, formatAge } from "./widgets.js";

const MAX_ROW_COUNT = 100;
// A channel's newest recordings come last in the list.
const CHANNEL_PAGE_SIZE = 1000;

/** Returns `recordings`, and whether the list `has_more`. `channelName` may be null. */
export async function fetchRecordings(channelName) {
  const state = getElement("recording-state").value;
  const query = channelName ? { prefix: `${channelName}/`, limit: CHANNEL_PAGE_SIZE } : { state, limit: MAX_ROW_COUNT };
  const { recordings, has_more } = await callApi(`recordings?${new URLSearchParams(query)}`);
  return {
    recordings: channelName ? recordings.toReversed().slice(0, MAX_ROW_COUNT) : recordings,
    has_more: has_more || recordings.length > MAX_ROW_COUNT,
  };
}

function createRecordingRow({ id, channel, state, status, started_at, duration_s, size_bytes, gap_count, missing_s }) {
  const problem = status?.error ?? (status?.state === "waiting" ? "no edge has taken it" : null);
  return createRow(id, createChannelLink(channel),
    createText("", createBadge(state), problem ? createText("bad", problem) : status?.node ?? ""),
    new Date(started_at).toLocaleString("en-GB"), formatAge(duration_s * 1000), `${formatNumber(Math.round(size_bytes / 1e6))} MB`,
    gap_count > 0 ? createText("warning", `${formatNumber(gap_count)}, ${missing_s.toFixed(1)} s`) : null);
}

/** `list` is the result of fetchRecordings, or has its `error`. It is null until the first answer. */
export function renderRecordings(list, channelName) {
  const { recordings = [], has_more = false, error = null } = list ?? {};
  getElement("recording-channel").textContent = channelName ? `of ${channelName}` : "";
  getElement("recording-state").hidden = Boolean(channelName);
  getElement("recording-table").hidden = recordings.length === 0;
  updateChildren(getElement("recordings"), recordings.map(createRecordingRow));
  getElement("recording-note").textContent = error?.message
    ?? (has_more ? "'tracksplit recording list' shows all of them." : list && recordings.length === 0 ? "No recording" : "");
}
