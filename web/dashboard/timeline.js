// The timeline of events.

import { createElement, createRow, createText, formatNumber, getElement, updateChildren } from "./dom.js";
import { groupEvents } from "./event_groups.js";
import { callApi } from "./session.js";
import { formatState, getChannelUrl } from "./widgets.js";

const PAGE_ROW_COUNT = 100;
// The limits of the API and of the coordinator's own log.
const REQUEST_EVENT_COUNT = 1000;
const MAX_EVENT_COUNT = 20_000;

const EVENT_CLASSES = {
  "channel.degraded": "bad", "channel.fell_back": "bad", "node.failed": "bad", "channel.refused": "warning",
  "channel.units_lost": "bad", "channel.taken_over": "warning", "node.avoided": "warning",
  "channel.continued": "good", "channel.recovered": "good",
};

function createTime({ time }) {
  const date = new Date(time);
  const day = date.toDateString() === new Date().toDateString() ? {} : { month: "short", day: "numeric" };
  return createElement("time", { datetime: time, title: time, class: "muted" }, date.toLocaleTimeString("en-GB", day));
}

function createEventRow(event) {
  const { id, type, channel, text } = event;
  const className = EVENT_CLASSES[type] ?? "";
  return createRow(id, createTime(event),
    channel ? createElement("a", { href: getChannelUrl(channel), class: className }, text) : createText(className, text));
}

function createGroupRows(group, isExpanded) {
  const [{ id, type, reason, node }] = group;
  const channelCount = new Set(group.map((event) => event.channel)).size;
  const details = [node && `from ${node}`, reason && `(${formatState(reason)})`].filter(Boolean);
  const text = [`${formatNumber(channelCount)} ${channelCount === 1 ? "channel" : "channels"}:`,
    formatState(type.replace("channel.", "").replace(".", " ")), ...details].join(" ");
  const button = createElement("button",
    { class: `link ${EVENT_CLASSES[type] ?? ""}`, "data-group": id, "aria-expanded": isExpanded },
    `${isExpanded ? "▾" : "▸"} ${text}`);
  const memberRows = isExpanded ? group.toReversed().map(createEventRow) : [];
  for (const row of memberRows) row.className = "member";
  return [createRow(`group ${id}`, createTime(group[0]), button), ...memberRows];
}

export class Timeline {
  /** In the order of their ids. */
  #events = [];
  #groups = [];
  #cursor = null;
  #hasOlderEvents = true;
  #rowCount = PAGE_ROW_COUNT;
  #expandedIds = new Set();
  #pendingFetch = null;

  /** Fetches the new events, calls `onNewEvents`, and fetches as many older ones as the rows need. */
  fetchEvents(onNewEvents) {
    this.#pendingFetch ??= this.#fetchNewEvents().then(onNewEvents).then(() => this.#fetchOlderEvents())
      .finally(() => { this.#pendingFetch = null; });
    return this.#pendingFetch;
  }

  addPage() {
    this.#rowCount += PAGE_ROW_COUNT;
  }

  toggleGroup(id) {
    if (!this.#expandedIds.delete(id)) this.#expandedIds.add(id);
  }

  render() {
    updateChildren(getElement("timeline"), this.#groups.slice(0, this.#rowCount).flatMap((group) =>
      group.length === 1 ? createEventRow(group[0]) : createGroupRows(group, this.#expandedIds.has(group[0].id))));
    getElement("older-events").hidden = this.#groups.length <= this.#rowCount;
  }

  async #fetchNewEvents() {
    for (let hasMore = true; hasMore;) {
      const page = await callApi(this.#cursor === null ? `events?last=${REQUEST_EVENT_COUNT}`
        : `events?cursor=${this.#cursor}&limit=${REQUEST_EVENT_COUNT}`);
      if (this.#cursor === null) this.#hasOlderEvents = page.events.length === REQUEST_EVENT_COUNT;
      this.#addEvents(page.events);
      this.#cursor = page.next_cursor;
      hasMore = page.has_more;
    }
  }

  async #fetchOlderEvents() {
    while (this.#hasOlderEvents && this.#groups.length <= this.#rowCount && this.#events.length < MAX_EVENT_COUNT) {
      const { events } = await callApi(`events?last=${REQUEST_EVENT_COUNT}&before=${this.#events[0].id}`);
      this.#hasOlderEvents = this.#addEvents(events) === REQUEST_EVENT_COUNT;
    }
  }

  /** Returns how many of `events` were not known yet. */
  #addEvents(events) {
    if (events.length === 0) return 0;
    const knownIds = new Set(this.#events.map(({ id }) => id));
    const newEvents = events.filter(({ id }) => !knownIds.has(id)).map((event) => ({ ...event, timeMs: Date.parse(event.time) }));
    this.#events = [...this.#events, ...newEvents].sort((first, second) => first.id - second.id).slice(-MAX_EVENT_COUNT);
    this.#groups = groupEvents(this.#events);
    return newEvents.length;
  }
}
