// Assigns events to the rows of the timeline. An incident has an event for each channel, which would hide its cause.

const MIN_GROUP_SIZE = 8;
const MAX_GROUP_DURATION_MS = 30_000;

/** Maps each of `events`, which are in the order of time, to its group. A channel never returns to an earlier group. */
function assignGroups(events) {
  const groupsByEvent = new Map();
  const openGroupsByKey = new Map();
  const lastGroupsByChannel = new Map();
  for (const [index, event] of events.entries()) {
    const key = event.channel ? `${event.type} ${event.reason} ${event.node}` : event.id;
    const openGroups = (openGroupsByKey.get(key) ?? []).filter(({ timeMs }) => event.timeMs - timeMs <= MAX_GROUP_DURATION_MS);
    let group = openGroups.find(({ firstIndex }) => firstIndex >= (lastGroupsByChannel.get(event.channel)?.firstIndex ?? 0));
    if (!group) openGroups.push(group = { firstIndex: index, timeMs: event.timeMs, size: 0 });
    ++group.size;
    groupsByEvent.set(event, group);
    openGroupsByKey.set(key, openGroups);
    lastGroupsByChannel.set(event.channel, group);
  }
  return groupsByEvent;
}

/**
 * Returns lists of events, the one that began last first. No event is in a row below an earlier event of its channel.
 * Moves are recorded late, so ids are not in the order of time.
 */
export function groupEvents(events) {
  const rows = [];
  const rowIndexesByGroup = new Map();
  const lastRowIndexesByChannel = new Map();
  for (const [event, group] of assignGroups(events.toSorted((first, second) => first.timeMs - second.timeMs))) {
    if (!rowIndexesByGroup.has(group)) rowIndexesByGroup.set(group, rows.length);
    const groupRowIndex = rowIndexesByGroup.get(group);
    const isShared = group.size >= MIN_GROUP_SIZE && groupRowIndex >= (lastRowIndexesByChannel.get(event.channel) ?? 0);
    const rowIndex = isShared ? groupRowIndex : rows.length;
    (rows[rowIndex] ??= []).push(event);
    lastRowIndexesByChannel.set(event.channel, rowIndex);
  }
  return rows.reverse();
}
