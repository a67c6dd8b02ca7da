// The pictures of the visible channels. The browser loads them from the edges, so a playback token is needed as for any viewer.

import { createElement } from "./dom.js";
import { callApi, getToken } from "./session.js";

const TOKEN_LIFETIME_S = 30;

async function loadImage({ name, thumbnail_url }) {
  // Without a permission or a key for tokens, an edge that requires none still answers.
  const body = { scope: "playback", channel: name, expires_in_s: TOKEN_LIFETIME_S };
  const { token } = getToken() ? await callApi("tokens", { method: "POST", body }).catch(() => ({})) : {};
  const image = createElement("img", { src: `${thumbnail_url}?${new URLSearchParams(token ? { token } : { time: Date.now() })}` });
  await image.decode();
  return image;
}

export class Thumbnails {
  /** By incarnation: the time of the latest request, and the latest image that has loaded. */
  #entries = new Map();
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** Requests a picture of `channel`, unless that was done in the last `intervalMs`. */
  refreshImage(channel, intervalMs) {
    const entry = this.#entries.get(channel.incarnation) ?? { timeMs: -Infinity };
    if (!channel.thumbnail_url || entry.isLoading || Date.now() - entry.timeMs < intervalMs) return;
    this.#entries.set(channel.incarnation, Object.assign(entry, { timeMs: Date.now(), isLoading: true }));
    // A failure removes the earlier picture, which would make a broken channel look well.
    loadImage(channel).catch(() => null).then((image) => {
      Object.assign(entry, { image, isLoading: false });
      this.#onChange();
    });
  }

  /** Forgets the pictures of all other channels. */
  retainImages(channels) {
    this.#entries = new Map([...this.#entries].filter(([id]) => channels.some((channel) => channel?.incarnation === id)));
  }

  /** Returns null while `channel` has no picture. */
  createImage(channel) {
    const image = channel?.thumbnail_url && this.#entries.get(channel.incarnation)?.image;
    // Being lazy, a copy that updateChildren discards requests nothing.
    return image ? createElement("img", { class: "thumbnail", loading: "lazy", src: image.src, alt: `The picture of ${channel.name}` }) : null;
  }
}
