// Delivers each bundle of a channel once and in order, from whichever edge has it. It knows nothing of media.
//
// A second connection starts at the cursor when the current one is silent, advises a switch or has another language.
// Both deliver until the new one has caught up, so a slow start never interrupts the stream. A slow link cannot carry
// both, so there the connection of another language replaces the current one.
//
// If no edge is reachable, it searches for one over HTTP. Far behind, it continues at the live position instead of its cursor.

import { EdgeConnection } from './edge_connection.js';
import { LinkMonitor } from './link_monitor.js';
import { convertToTimestampUs, ErrorCode, Rendition, UnitFlag } from './messages.js';
import { getRetryDelayMs } from './retry_policy.js';
import { getTokenProblem, RETRY_DELAY_MS } from './source.js';

/**
 * @import { Bundle, Cursor, EdgeEvent } from './edge_connection.js'
 * @import { EdgeList } from './edge_list.js'
 * @import { ChannelDescription, EncodedCue, LostRange, Refusal } from './messages.js'
 * @import { Problem } from './source.js'
 *
 * @typedef {object} StreamListener
 * @property {(isSkip: boolean) => void} onDiscontinuity The next bundle is of a new incarnation, or bundles are skipped.
 * @property {(language: string, problem: Problem) => void} onLanguageKept The stream continues in `language`, because a switch was refused.
 * @property {(description: ChannelDescription) => void} onDescription
 * @property {() => void} onBlocked No WebSocket has ever opened, even at an edge that answers over HTTP.
 * @property {(bundle: Bundle) => void} onBundle
 * @property {(range: LostRange) => void} onLoss A takeover has found no copy of these units.
 * @property {(cues: EncodedCue[]) => void} onCues Two connections may both deliver them.
 * @property {(problem: Problem) => void} onProblem It lasts until the next bundle.
 */

const MAX_CONNECTION_COUNT = 4;
const MAX_REDIRECT_COUNT = 4;
const REDIRECT_AFTER_FAILURE = 254;
const REDIRECT_DECLINED = 255;
// Playback would seek over most of a longer backlog.
const MAX_BACKLOG_MS = 3000;
// Lets a slow link deliver the backlog of one handshake before the next.
const MIN_REPLACEMENT_AGE_MS = 2000;
// TCP, TLS and the upgrade.
const HANDSHAKE_ROUND_TRIP_COUNT = 3;
// A shorter round trip may end at a load balancer beside the edge.
const MIN_ROUND_TRIP_MS = 5;

export class StreamClient {
  /** The shortest so far; 0 while no WebSocket has opened. */
  handshakeMs = 0;
  /** Of the last bundle. @type {number} */
  rendition = Rendition.best;

  #url;
  #language;
  #isProxied;
  #isAdaptive;
  #listener;
  /** @type {Cursor | null} */
  #cursor = null;
  /** Of the last units before the cursor, by the name of their URL parameter. @type {Map<string, number>} */
  #lastTimes = new Map();
  /** @type {bigint | null} */
  #endedIncarnation = null;
  /** @type {Set<EdgeConnection>} */
  #connections = new Set();
  /** The connection that last caught up. The others are hedges. @type {EdgeConnection | null} */
  #current = null;
  #hasDecoderState = false;
  /** What can continue at the cursor. Where the edge has chosen that, only one rendition need have a keyframe. @type {number} */
  #decoderRendition = Rendition.best;
  #isCurrentSilent = false;
  #isSwitchAdvised = false;
  #isReplacementPending = false;
  /** An edge has answered that it has no stream to play. */
  #isWaitingForStream = false;
  #edges;
  #link = new LinkMonitor();
  /** Of the last bundle or heartbeat on the current connection. */
  #contactTime = performance.now();
  /** Where a WebSocket has not opened since the last answer of any edge. @type {Set<string>} */
  #unreachableAddresses = new Set();
  /** @type {(() => void) | null} */
  #endSearch = null;
  /** The last address that a search has found. */
  #foundAddress = '';
  #retryCount = 0;
  #retryTimer = 0;

  /**
   * @param {URL} url @param {{language?: string, isProxied?: boolean, isAdaptive?: boolean}} options
   * @param {EdgeList} edges @param {StreamListener} listener
   */
  constructor(url, { language = '', isProxied = false, isAdaptive = true }, edges, listener) {
    this.#edges = edges;
    this.#url = url;
    this.#language = language;
    this.#isProxied = isProxied;
    this.#isAdaptive = isAdaptive;
    this.#listener = listener;
    this.#openConnection(url.host, 0);
  }

  get address() {
    return this.#current?.address;
  }

  get incarnation() {
    return this.#cursor?.incarnation;
  }

  /** `handshakeMs` without the time that a slow link needs for the handshake's bytes. */
  get handshakeLatencyMs() {
    const roundTripMs = this.#current?.roundTripMs ?? 0;
    if (this.#isProxied || roundTripMs < MIN_ROUND_TRIP_MS) return this.handshakeMs;
    return Math.min(this.handshakeMs, HANDSHAKE_ROUND_TRIP_COUNT * roundTripMs);
  }

  get lagMs() {
    return this.#link.lagMs;
  }

  /** @param {string} language */
  selectLanguage(language) {
    if (language === this.#language) return;
    this.#language = language;
    if (!this.#current) return;
    this.#closeConnections(this.#current);
    if (this.#needsConnection()) this.#switchLanguage(this.#current);
  }

  close() {
    this.#closeConnections(null);
  }

  #needsConnection() {
    return this.#current?.language !== this.#language || this.#isCurrentSilent || this.#isSwitchAdvised;
  }

  /** @param {string} address @param {number} redirectCount */
  #openConnection(address, redirectCount) {
    if (this.#connections.size >= MAX_CONNECTION_COUNT) return;
    const url = new URL(this.#url);
    url.host = address;
    if (this.#language) url.searchParams.set('language', this.#language);
    url.searchParams.set('redirect_count', String(this.#isProxied ? REDIRECT_DECLINED : redirectCount));
    if (this.#isAdaptive) url.searchParams.set('rendition', String(this.#decoderRendition));
    if (this.#cursor && performance.now() - this.#contactTime + this.lagMs < MAX_BACKLOG_MS) {
      url.searchParams.set('incarnation', String(this.#cursor.incarnation));
      url.searchParams.set('next_bundle', String(this.#cursor.nextBundle));
      for (const [name, time] of this.#lastTimes) url.searchParams.set(name, String(convertToTimestampUs(time)));
    }
    this.#connections.add(new EdgeConnection(url, this.handshakeMs, this.#link, (connection, event) => {
      if (event.type !== 'silence' && event.type !== 'failure') this.#unreachableAddresses.clear();
      else if (!connection.handshakeMs) this.#unreachableAddresses.add(address);
      if (connection.handshakeMs) this.handshakeMs = Math.min(this.handshakeMs || Infinity, connection.handshakeMs);
      if (event.type === 'error') this.#handleRefusal(connection, event, redirectCount);
      else this.#handleEvent(connection, event);
    }));
  }

  /** @param {EdgeConnection} connection */
  #closeConnection(connection) {
    connection.close();
    this.#connections.delete(connection);
    if (connection === this.#current) this.#current = null;
  }

  /** @param {EdgeConnection | null} keptConnection */
  #closeConnections(keptConnection) {
    clearTimeout(this.#retryTimer);
    this.#endSearch?.();
    this.#endSearch = null;
    for (const connection of this.#connections) if (connection !== keptConnection) this.#closeConnection(connection);
  }

  /** @param {string} [preferredAddress] */
  #connectToNextAddress(preferredAddress) {
    // The origin may be a load balancer, so it is a candidate even while the current connection uses it.
    const usedAddresses = [...this.#connections]
      .filter((connection) => connection !== this.#current || connection.address !== this.#edges.originAddress)
      .map(({ address }) => address);
    const address = this.#edges.listAddresses(preferredAddress)
      .find((candidate) => !usedAddresses.includes(candidate) && !this.#unreachableAddresses.has(candidate));
    if (address && this.#connections.size < MAX_CONNECTION_COUNT) {
      const { retryBudget } = this.#edges;
      if (retryBudget.takeToken()) return this.#openConnection(address, this.#cursor ? REDIRECT_AFTER_FAILURE : 0);
      this.#connectAfter(retryBudget.getWaitMs(), preferredAddress);
    } else if (this.#unreachableAddresses.size > 0) {
      this.#endSearch ??= this.#edges.searchAddresses((found, probeMs) => this.#handleReachableAddress(found, probeMs));
    }
  }

  /** @param {string} address @param {number} probeMs The time that its answer took. */
  #handleReachableAddress(address, probeMs) {
    // A handshake from the time of the outage waits for TCP's backoff, and Firefox queues new ones behind it.
    for (const connection of this.#connections) {
      const ageMs = performance.now() - connection.startTime;
      if (!connection.handshakeMs && ageMs > RETRY_DELAY_MS + 4 * probeMs) this.#closeConnection(connection);
    }
    const isConnecting = [...this.#connections].some((connection) => connection !== this.#current && connection.address === address);
    if (isConnecting) return;
    this.#foundAddress = address;
    this.#openConnection(address, REDIRECT_DECLINED);
  }

  /** @param {number} minDelayMs */
  #scheduleRetry(minDelayMs) {
    if (!this.#needsConnection()) return;
    const delayMs = getRetryDelayMs(this.#retryCount++, minDelayMs);
    if (delayMs > 0) return this.#connectAfter(delayMs);
    clearTimeout(this.#retryTimer);
    this.#connectToNextAddress();
  }

  /** @param {number} delayMs @param {string} [preferredAddress] */
  #connectAfter(delayMs, preferredAddress) {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = setTimeout(() => this.#connectToNextAddress(preferredAddress), delayMs);
  }

  /** @param {EdgeConnection} connection @param {Exclude<EdgeEvent, Refusal>} event */
  #handleEvent(connection, event) {
    switch (event.type) {
      case 'accepted':
        if (event.incarnation === this.#endedIncarnation) return this.#waitForStream('ended');
        if (!event.isPlayable) return this.#waitForStream('unplayable');
        return this.#handleAcceptance(connection, event);
      case 'description':
        this.#edges.setAddresses(connection.address, event.edges);
        return this.#listener.onDescription(event);
      case 'bundle':
        return this.#handleBundle(connection, event);
      case 'cues':
        return connection.cursor?.incarnation === this.#cursor?.incarnation && this.#listener.onCues(event.cues);
      case 'skip':
        return this.#handleSkip(connection, event);
      case 'heartbeat':
        if (connection !== this.#current) return;
        this.#link.addHeartbeat();
        return this.#handleContact();
      case 'suspension':
        return event.reason && this.#listener.onProblem('suspended');
      case 'ended':
        this.#endedIncarnation = connection.cursor?.incarnation ?? null;
        return this.#waitForStream('ended');
      case 'switch':
        this.#isSwitchAdvised ||= connection === this.#current;
        return this.#connectToNextAddress(event.redirect);
      case 'silence':
        this.#isCurrentSilent ||= connection === this.#current;
        if (connection === this.#current) this.#link.addSuspicion();
        this.#edges.recordFailure(connection.address);
        return this.#connectToNextAddress();
      case 'failure':
        if (this.handshakeMs === 0 && connection.address === this.#foundAddress) return this.#listener.onBlocked();
        return this.#handleFailure(connection, 0);
    }
  }

  /** @param {EdgeConnection} connection @param {Cursor & {previousCursor: Cursor | null}} acceptance */
  #handleAcceptance(connection, { incarnation, nextBundle, previousCursor }) {
    const isSkip = !connection.hasRequestedCursor && incarnation === this.#cursor?.incarnation && nextBundle > this.#cursor.nextBundle;
    if (this.#cursor && !isSkip && incarnation <= this.#cursor.incarnation) {
      if (incarnation < this.#cursor.incarnation || nextBundle > this.#cursor.nextBundle) this.#handleFailure(connection, 0);
      return;
    }
    // After a takeover, the edge has continued from the connection's position, which another one may have passed.
    const isBehind = previousCursor && (previousCursor.incarnation !== this.#cursor?.incarnation || previousCursor.nextBundle < this.#cursor.nextBundle);
    if (isBehind && this.#cursor) return this.#handleFailure(connection, 0);
    this.#continueAt(connection, { incarnation, nextBundle }, isSkip);
  }

  /** @param {EdgeConnection} connection @param {{endBundle: bigint}} skip */
  #handleSkip(connection, { endBundle: nextBundle }) {
    if (this.#cursor && nextBundle > this.#cursor.nextBundle) this.#continueAt(connection, { ...this.#cursor, nextBundle }, true);
  }

  /** @param {EdgeConnection} connection @param {Cursor} cursor @param {boolean} isSkip */
  #continueAt(connection, cursor, isSkip) {
    if (isSkip || !this.#cursor) this.#decoderRendition = Rendition.audioOnly;
    // Without a cursor, the edge may have chosen another broadcast.
    if (!connection.hasRequestedCursor && !connection.hasBundle) this.#lastTimes.clear();
    this.#cursor = cursor;
    this.#hasDecoderState = this.#isWaitingForStream = false;
    this.#contactTime = performance.now();
    this.#link.restartTimeline();
    this.#promoteConnection(connection);
    this.#listener.onDiscontinuity(isSkip);
  }

  /** @param {EdgeConnection} connection @param {Bundle} bundle */
  #handleBundle(connection, bundle) {
    if (!this.#cursor || bundle.index + 1n < this.#cursor.nextBundle) return;
    const isNew = bundle.index === this.#cursor.nextBundle;
    if (isNew && !this.#followRendition(bundle)) return this.#handleFailure(connection, 0);
    if (isNew) ++this.#cursor.nextBundle;
    if (isNew) this.#reportLosses(bundle);
    if (isNew) this.#recordLastTimes(bundle);
    if (isNew && bundle.time !== undefined) this.#link.addBundle(performance.now(), 1000 * bundle.time);
    if (connection !== this.#current) this.#promoteConnection(connection);
    this.#handleContact();
    if (isNew) this.#listener.onBundle(bundle);
  }

  /** Omits the time for which an earlier incarnation has delivered units. @param {Bundle} bundle */
  #reportLosses({ lostRanges }) {
    for (const range of lostRanges) {
      const start = Math.max(range.start, this.#lastTimes.get(range.track === 'video' ? 'last_frame_us' : 'last_packet_us') ?? -Infinity);
      if (start < range.end) this.#listener.onLoss({ ...range, start });
    }
  }

  /** @param {Bundle} bundle */
  #recordLastTimes({ frames, packets, captions }) {
    for (const [name, units] of Object.entries({ last_frame_us: frames, last_packet_us: packets, last_caption_us: captions })) {
      const unit = units.at(-1);
      if (unit) this.#lastTimes.set(name, unit.time);
    }
  }

  /** Returns false if the bundle continues another rendition, as after a change on only one of two connections. @param {Bundle} bundle */
  #followRendition(bundle) {
    if (this.#hasDecoderState && bundle.rendition !== this.rendition) {
      if (!(bundle.frames[0]?.flags & (UnitFlag.keyframe | UnitFlag.withheld))) return false;
      // A filler repeats a picture of the new rendition, which the decoder does not have.
      bundle.videoPrefix = bundle.videoPrefix.filter(({ type }) => type !== 'filler');
    }
    this.rendition = this.#decoderRendition = bundle.rendition;
    this.#hasDecoderState = true;
    return true;
  }

  #handleContact() {
    this.#contactTime = performance.now();
    this.#isCurrentSilent = false;
    if (this.#isReplacementPending && this.#current && this.#contactTime - this.#current.startTime >= MIN_REPLACEMENT_AGE_MS) {
      this.#replaceConnection(this.#current);
    }
    if (this.#needsConnection()) return;
    this.#closeConnections(this.#current);
    this.#retryCount = 0;
  }

  /** @param {EdgeConnection} connection */
  #promoteConnection(connection) {
    this.#closeConnections(connection);
    this.#current = connection;
    this.#isCurrentSilent = this.#isSwitchAdvised = this.#isReplacementPending = false;
    // The language has changed since the request.
    if (this.#needsConnection()) this.#switchLanguage(connection);
  }

  /** @param {EdgeConnection} connection The current one. */
  #switchLanguage(connection) {
    this.#isReplacementPending = this.rendition !== Rendition.best && !this.#isCurrentSilent && !this.#isSwitchAdvised;
    if (!this.#isReplacementPending) this.#openConnection(connection.address, REDIRECT_DECLINED);
  }

  /** @param {EdgeConnection} connection The current one, which is kept if its token would not get another. */
  async #replaceConnection(connection) {
    this.#isReplacementPending = false;
    const hasAccess = await this.#edges.checkAccess(connection.address);
    if (connection !== this.#current || connection.language === this.#language) return;
    this.#closeConnections(hasAccess ? null : connection);
    this.#openConnection(connection.address, REDIRECT_DECLINED);
  }

  /** @param {EdgeConnection} connection @param {Refusal} refusal @param {number} redirectCount Of the request. */
  #handleRefusal(connection, { code, text, redirect, retryAfterMs }, redirectCount) {
    this.#closeConnection(connection);
    if (code === ErrorCode.unauthorized) {
      // An edge checks the expiry only at a request, so an accepted connection outlives its token.
      if (this.#current) {
        this.#language = this.#current.language;
        return this.#listener.onLanguageKept(this.#language, getTokenProblem(text));
      }
      const problem = getTokenProblem(text);
      if (problem === 'token-early') return this.#waitForStream(problem);
      this.close();
      return this.#listener.onProblem(problem);
    }
    if (code === ErrorCode.channelEnded) return this.#waitForStream('stopped');
    if (code === ErrorCode.unknownChannel) return this.#waitForStream(this.#endedIncarnation ? 'ended' : 'offline');
    if (code === ErrorCode.unknownLanguage) {
      this.#language = this.#current?.language ?? '';
      return this.#scheduleRetry(0);
    }
    if (code === ErrorCode.cursorExpired || code === ErrorCode.invalidRequest) {
      this.close();
      this.#cursor = null;
      return this.#scheduleRetry(0);
    }
    const followedCount = connection.cursor || redirectCount === REDIRECT_AFTER_FAILURE ? 0 : redirectCount;
    if (redirect && !this.#isProxied && followedCount < MAX_REDIRECT_COUNT) {
      if (!this.#edges.hasFailed(redirect)) return this.#openConnection(redirect, followedCount + 1);
      if (!connection.cursor) return this.#openConnection(connection.address, REDIRECT_DECLINED);
    }
    this.#handleFailure(connection, retryAfterMs, code === ErrorCode.capacityExhausted ? 'full' : 'reconnecting');
  }

  /** @param {EdgeConnection} connection @param {number} retryAfterMs @param {Problem} problem */
  #handleFailure(connection, retryAfterMs, problem = 'reconnecting') {
    this.#closeConnection(connection);
    this.#edges.recordFailure(connection.address);
    this.#scheduleRetry(retryAfterMs);
    // A player with a picture keeps it for the next edge.
    if (this.#isDisconnected()) this.#listener.onProblem(this.#cursor ? 'reconnecting' : problem);
  }

  #isDisconnected() {
    if (!this.#current && this.#endSearch) return true;
    // A waiting client has no connection between its requests, so one failed edge says nothing about the others.
    return this.#connections.size === 0 && (!this.#isWaitingForStream ||
      this.#edges.listAddresses().every((address) => this.#edges.hasFailed(address) || this.#unreachableAddresses.has(address)));
  }

  /** @param {Problem} problem */
  #waitForStream(problem) {
    this.close();
    this.#cursor = null;
    this.#isWaitingForStream = true;
    this.#scheduleRetry(RETRY_DELAY_MS);
    this.#listener.onProblem(problem);
  }
}
