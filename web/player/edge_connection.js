// One WebSocket to an edge. It tracks its cursor, attaches headers and fillers to their bundle, and detects silence.

import { decodeMessage, Rendition } from './messages.js';

/**
 * @import { LinkMonitor } from './link_monitor.js'
 * @import { LostRange, Message, TrackHeader } from './messages.js'
 * @typedef {{incarnation: bigint, nextBundle: bigint}} Cursor
 * @typedef {Extract<Message, {type: 'header' | 'filler'}>[]} VideoPrefix
 * @typedef {Extract<Message, {type: 'bundle'}> & {videoPrefix: VideoPrefix, audioHeader: TrackHeader, rendition: number,
 *   lostRanges: LostRange[], time?: number}} Bundle
 *   `time` is that of its frame, or else of its first packet.
 * @typedef {Extract<Message, {type: 'accepted'}> & {previousCursor: Cursor | null}} Acceptance
 *   `previousCursor` is the connection's position before it, or else the requested one.
 * @typedef {Exclude<Message, {type: 'header' | 'filler' | 'delays' | 'loss' | 'rendition' | 'bundle' | 'accepted'}> | Bundle |
 *   Acceptance | {type: 'silence'} | {type: 'failure'}} EdgeEvent
 */

// A healthy edge is silent for at most 80 ms.
const MIN_SUSPICION_TIMEOUT_MS = 100;
const HANDSHAKE_SUSPICION_TIMEOUT_MS = 200;
// On a link of 400 kbit/s, where a second handshake would only slow the first.
const UNKNOWN_HANDSHAKE_MS = 300;
// A stream starts with a keyframe, on a link of unknown speed.
const FIRST_BUNDLE_ALLOWANCE_MS = 2000;
const FAILURE_TIMEOUT_MS = 5000;

export class EdgeConnection {
  /** Of the next bundle on this connection; null until it is accepted. @type {Cursor | null} */
  cursor = null;
  /** Two or three round trips; 0 until the socket is open. */
  handshakeMs = 0;
  /** As the edge has measured it; 0 if it is unknown. */
  roundTripMs = 0;
  startTime = performance.now();
  hasBundle = false;

  #socket;
  #onEvent;
  /** @type {Cursor | null} */
  #requestedCursor = null;
  /** For the next description. @type {number[]} */
  #delaysMs = [];
  #allowanceMs;
  #link;
  #isAwaitingKeyframe;
  #messageTime = Infinity;
  #timer = 0;
  /** @type {VideoPrefix} */
  #videoPrefix = [];
  /** For the next bundle. @type {LostRange[]} */
  #lostRanges = [];
  /** @type {TrackHeader | null} */
  #audioHeader = null;
  /** Until the edge names another. @type {number} */
  #rendition = Rendition.best;

  /**
   * @param {URL} url
   * @param {number} expectedHandshakeMs A hedge cannot end a silence that is shorter than this.
   * @param {LinkMonitor} link
   * @param {(connection: EdgeConnection, event: EdgeEvent) => void} onEvent
   */
  constructor(url, expectedHandshakeMs, link, onEvent) {
    this.address = url.host;
    this.language = url.searchParams.get('language') ?? '';
    this.hasRequestedCursor = url.searchParams.has('next_bundle');
    if (this.hasRequestedCursor) {
      const [incarnation, nextBundle] = ['incarnation', 'next_bundle'].map((name) => BigInt(url.searchParams.get(name) ?? 0));
      this.#requestedCursor = { incarnation, nextBundle };
    }
    this.#isAwaitingKeyframe = !this.hasRequestedCursor;
    this.#link = link;
    this.#onEvent = onEvent;
    this.#allowanceMs = expectedHandshakeMs || UNKNOWN_HANDSHAKE_MS;
    this.#restartTimer();
    try {
      this.#socket = new WebSocket(url);
    } catch {
      // Mixed content or a content security policy.
      this.#scheduleFailure(0);
      return;
    }
    this.#socket.binaryType = 'arraybuffer';
    this.#socket.onopen = () => {
      this.handshakeMs = performance.now() - this.startTime;
      // A slow handshake that has ended is progress, so it needs no hedge.
      this.#restartTimer();
    };
    this.#socket.onclose = () => onEvent(this, { type: 'failure' });
    this.#socket.onmessage = ({ data }) => {
      const event = this.#readEvent(data);
      this.#recordSilence(event?.type === 'bundle');
      if (event) onEvent(this, event);
      // The timeout depends on the lag that the event has just revealed.
      if (this.#socket?.onmessage) this.#restartTimer();
    };
  }

  close() {
    clearTimeout(this.#timer);
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onclose = this.#socket.onmessage = null;
    this.#socket.close();
  }

  /** @param {ArrayBuffer} data @returns {EdgeEvent | null} */
  #readEvent(data) {
    let message;
    try {
      message = decodeMessage(data);
    } catch {
      return { type: 'failure' };
    }
    switch (message?.type) {
      case 'accepted': {
        const previousCursor = this.cursor ?? this.#requestedCursor;
        this.cursor = { incarnation: message.incarnation, nextBundle: message.nextBundle };
        this.#allowanceMs = Math.max(this.handshakeMs - MIN_SUSPICION_TIMEOUT_MS / 2, 0) + message.writeIntervalMs;
        return { ...message, previousCursor };
      }
      case 'header':
      case 'filler':
        if (message.type === 'header' && !message.isVideo) this.#audioHeader = message;
        else this.#videoPrefix.push(message);
        return null;
      case 'delays':
        this.#delaysMs = message.delaysMs;
        return null;
      case 'loss':
        this.#lostRanges = message.ranges;
        return null;
      case 'description':
        return { ...message, delaysMs: this.#delaysMs.splice(0) };
      case 'rendition':
        this.#rendition = message.rendition;
        this.roundTripMs = message.roundTripMs;
        return null;
      case 'skip':
        if (message.firstBundle !== this.cursor?.nextBundle) return { type: 'failure' };
        this.cursor.nextBundle = message.endBundle;
        return message;
      case 'bundle':
        if (!this.#audioHeader || message.index !== this.cursor?.nextBundle) return { type: 'failure' };
        ++this.cursor.nextBundle;
        this.hasBundle = true;
        return {
          ...message,
          videoPrefix: this.#videoPrefix.splice(0),
          lostRanges: this.#lostRanges.splice(0),
          audioHeader: this.#audioHeader,
          rendition: this.#rendition,
          time: (message.frames.at(-1) ?? message.packets.at(0))?.time,
        };
      default:
        return message;
    }
  }

  /** @param {boolean} isBundle Whether the message that has ended the silence is one. */
  #recordSilence(isBundle) {
    const now = performance.now();
    if (isBundle) this.#link.addSilence(now, now - this.#messageTime, this.#isAwaitingKeyframe);
    this.#messageTime = now;
    this.#isAwaitingKeyframe &&= !isBundle;
  }

  #getSuspicionTimeoutMs() {
    const allowanceMs = this.#allowanceMs + this.#link.getAllowanceMs(performance.now());
    if (!this.cursor) return HANDSHAKE_SUSPICION_TIMEOUT_MS + allowanceMs;
    return MIN_SUSPICION_TIMEOUT_MS + allowanceMs + (this.#isAwaitingKeyframe ? FIRST_BUNDLE_ALLOWANCE_MS : 0);
  }

  #restartTimer() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#scheduleFailure(FAILURE_TIMEOUT_MS);
      this.#onEvent(this, { type: 'silence' });
    }, this.#getSuspicionTimeoutMs());
  }

  /** @param {number} delayMs */
  #scheduleFailure(delayMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#onEvent(this, { type: 'failure' }), delayMs);
  }
}
