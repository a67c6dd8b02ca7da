// The choice of the faces that a channel blurs.

import { createElement, getElement } from "./dom.js";

const createHostColumn = (x) => ({ except: { x, y: 0, width: 0.4, height: 1 } });

const BLURS_BY_LABEL = new Map([
  ["All faces", "all"],
  ["All but the host in the middle", createHostColumn(0.3)],
  ["All but the host on the left", createHostColumn(0)],
  ["All but the host on the right", createHostColumn(0.6)],
  ["No face", "off"],
]);

export function createBlurInput() {
  return createElement("select", { id: "blur", "aria-label": "Faces to blur" },
    ...[...BLURS_BY_LABEL.keys()].map((label) => createElement("option", {}, label)));
}

/** Returns the parameters of the video stage. */
export const readBlurInput = () => ({ blur: BLURS_BY_LABEL.get(getElement("blur").value) });
