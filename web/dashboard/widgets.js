// The small parts that several sections share.

import { createElement, createText, getElement } from "./dom.js";

/** The conditions of a channel, the worst first, with their colours. */
export const CONDITION_CLASSES = {
  no_quorum: "bad", stalled: "bad", suspended: "bad", no_input: "bad", no_edge: "bad",
  falling_behind: "bad", no_picture: "bad", no_audio: "bad",
  fallback: "bad", lagging: "warning", late: "warning", under_replicated: "warning", unknown: "muted", starting: "muted",
  healthy: "good", playing_out: "good", stopping: "muted", stopped: "muted", ended: "muted",
};
const OTHER_CLASSES = {
  recording: "good", ready: "muted", failed: "bad",
  up: "good", active: "good", standby: "muted", drained: "muted", down: "bad", lost: "bad", unreachable: "bad",
};

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const getStateClass = (state) => CONDITION_CLASSES[state] ?? OTHER_CLASSES[state] ?? "warning";
export const formatState = (state) => state === "under_replicated" ? "under-replicated" : state.replaceAll("_", " ");
export const getChannelUrl = (name) => `#${new URLSearchParams({ channel: name })}`;

export const createBadge = (state, text = formatState(state)) => createText(`badge ${getStateClass(state)}`, text);
export const createMeter = (value) => createElement("meter", { value, low: 0.8, high: 0.95, optimum: 0 });
export const createChannelLink = (name) => createElement("a", { href: getChannelUrl(name) }, name);

export const createActionButton = (action, name) =>
  createElement("button", { "data-key": action, "data-action": action, "data-name": name, "aria-label": `${action} ${name}` },
    action);

/** Returns the `rows` with a field that contains the text of the input `inputId`. */
export function filterRows(rows, inputId, getFields) {
  const text = getElement(inputId).value.trim().toLowerCase();
  return rows.filter((row) => getFields(row).some((field) => field?.toLowerCase().includes(text)));
}

export function formatAge(ageMs) {
  const seconds = Math.floor(ageMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
