// Where the delay of a channel or of the cluster goes: a plot by hop, and the hops that were late.

import { createElement, createRow, createText, formatNumber, updateChildren } from "./dom.js";
import { createChannelLink, formatAge } from "./widgets.js";

const PLOT_DURATION_MS = 30 * 60_000;
const SEGMENT_LABELS = {
  uplink: "Uplink, above its best", to_leader: "Ingest to leader", video: "Video stages", audio: "Wait for audio",
  commit: "Commit", to_edge: "Leader to edge",
};
const SEGMENTS = Object.keys(SEGMENT_LABELS);

const computeTotal = (point) => SEGMENTS.reduce((sum, segment) => sum + (point[segment] ?? 0), 0);

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** One unit is a column wide and a millisecond high. Each segment is one path, and each late hop a mark at the top. */
function createPlot({ points, interval_ms, late_hops }, maxMs) {
  const columnCount = PLOT_DURATION_MS / interval_ms;
  const tops = points.map(() => maxMs);
  const paths = SEGMENTS.map((segment) => createShape("path", {
    class: `segment ${segment}`,
    d: points.map((point, index) => {
      const height = point[segment] ?? 0;
      tops[index] -= height;
      return `M${columnCount - 1 - point.age_ms / interval_ms} ${tops[index].toFixed(1)}h.9v${height}h-.9z`;
    }).join(""),
  }, createShape("title", {}, SEGMENT_LABELS[segment])));
  const marks = late_hops.map(({ age_ms, duration_ms, location }) => {
    const width = Math.max(duration_ms / interval_ms, 0.9);
    return createShape("rect", { class: "late", x: columnCount - age_ms / interval_ms - width, width, height: maxMs / 20 },
      createShape("title", {}, `Late ${location}`));
  });
  return createShape("svg", {
    viewBox: `0 0 ${columnCount} ${maxMs}`, preserveAspectRatio: "none", role: "img",
    "aria-label": "The mean delay of each hop over the last 30 minutes",
  }, ...paths, ...marks);
}

function createLegend(points) {
  return createElement("div", { class: "legend" }, ...SEGMENTS.map((segment) => {
    const valueMs = points.findLast((point) => segment in point)?.[segment];
    return createText("", createText(`swatch segment ${segment}`), `${SEGMENT_LABELS[segment]} `,
      createElement("strong", {}, valueMs === undefined ? "–" : `${formatNumber(Math.round(valueMs))} ms`));
  }));
}

function createLateHops(hops) {
  const headings = ["Late", "By up to", "For", "Last seen", "Channel"].map((text) => createElement("th", {}, text));
  return createElement("table", { class: "late-hops" },
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...hops.map((hop) => createRow(`${hop.hop} ${hop.node}`,
      createText(hop.is_lasting ? "bad" : "", hop.location), `${formatNumber(hop.max_lateness_ms)} ms`,
      formatAge(hop.duration_ms), `${formatAge(hop.age_ms)} ago`, hop.channel && createChannelLink(hop.channel)))));
}

/** `delays` is that field of the cluster or of a channel. */
export function renderDelays(parent, delays) {
  if (!delays?.points.length && !delays?.late_hops.length) return updateChildren(parent, [createText("muted", "No frame has been timed yet")]);
  const maxMs = Math.ceil(Math.max(1, ...delays.points.map(computeTotal)) / 10) * 10;
  updateChildren(parent, [
    createText("muted", `${formatNumber(maxMs)} ms`), createPlot(delays, maxMs),
    createElement("div", { class: "axis muted" }, createText("", "30 min ago"), createText("", "now")),
    createLegend(delays.points),
    ...delays.late_hops.length > 0 ? [createLateHops(delays.late_hops)] : [],
  ]);
}
