import { mock } from 'node:test';

export const encodeInteger = (size, value) => Array.from({ length: size }, (_, index) => Number(BigInt(value) >> BigInt(8 * index) & 255n));
export const encodeList = (elements) => [...encodeInteger(4, elements.length), ...elements.flat()];
export const encodeString = (text) => encodeList([...Buffer.from(text)]);

// The test plays the edge.
export class FakeWebSocket {
  isClosed = false;

  constructor(url) {
    this.request = { host: url.host, ...Object.fromEntries(url.searchParams) };
  }

  close() { this.isClosed = true; }

  sendMessage(type, ...fields) {
    const body = fields.flat();
    this.onmessage?.({ data: new Uint8Array([...encodeInteger(4, body.length), 1, 0, type, 0, ...body]).buffer });
  }

  acceptRequest(nextBundle, incarnation = 7) {
    mock.timers.tick(1);
    this.onopen();
    this.sendMessage(21, encodeInteger(8, incarnation), encodeInteger(8, nextBundle), 1, encodeInteger(8, 0));
    const edges = ['a', 'b', 'c'].filter((host) => host !== this.request.host);
    this.sendMessage(30, encodeString('original'), encodeString('en'), encodeList([]), encodeList(edges.map(encodeString)));
    this.sendMessage(31, 1, ...['mp4a.40.2', '', ''].map(encodeString), encodeInteger(4, 48000));
    return this;
  }

  sendBundles(...indexes) {
    for (const index of indexes) this.sendMessage(22, encodeInteger(8, index), encodeInteger(12, 0));
  }

  sendFrame(index, timeMs) {
    const frame = [...encodeInteger(10, 0), ...encodeInteger(8, 1000 * timeMs), ...encodeInteger(21, 0)];
    this.sendMessage(22, encodeInteger(8, index), encodeInteger(8, 0), encodeList([frame]));
  }

  sendVideo(index, flags) {
    this.sendMessage(33, encodeInteger(8, index), encodeInteger(8, 0), encodeList([[flags, ...encodeInteger(12, 0)]]));
  }

  sendRendition(rendition, roundTripMs = 0) {
    this.sendMessage(25, rendition, encodeInteger(8, 1000 * roundTripMs));
  }

  sendError(code, redirect = '', text = '', retryAfterMs = 0) {
    this.sendMessage(1, encodeInteger(2, code), encodeString(text), encodeInteger(8, 1000 * retryAfterMs), encodeString(redirect));
  }
}
