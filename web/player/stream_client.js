// Delivers each bundle of a channel once and in order, from whichever edge has it. It knows nothing of media.
//
// A second connection starts at the cursor when the current one is silent, advises a switch or has another language.
// Both deliver until the new one has caught up, so a slow start never interrupts the stream.

import { EdgeConnection } from './edge_connection.js';
import { ErrorCode } from './messages.js';
import { getTokenProblem, RETRY_DELAY_MS } from './source.js';

/**
 * @import { Bundle, Cursor, EdgeEvent } from './edge_connection.js'
 * @import { ChannelDescription, Refusal } from './messages.js'
 * @import { Problem } from './source.js'
 *
 * @typedef {object} StreamListener
 * @property {() => void} onDiscontinuity The next bundle does not follow the previous one.
 * @property {(description: ChannelDescription) => void} onDescription
 * @property {(bundle: Bundle) => void} onBundle
 * @property {(problem: Problem) => void} onProblem It lasts until the next bundle.
 */

const MAX_CONNECTION_COUNT = 4;
const MAX_REDIRECT_COUNT = 4;
const REDIRECT_AFTER_FAILURE = 254;
const REDIRECT_DECLINED = 255;
const FAILED_ADDRESS_EXPIRY_MS = 5000;
const MIN_BACKOFF_MS = 20;

export class StreamClient {
  /** The shortest so far; 0 while no WebSocket has opened. */
  handshakeMs = 0;

  #url;
  #language;
  #isProxied;
  #listener;
  /** @type {Cursor | null} */
  #cursor = null;
  /** @type {bigint | null} */
  #endedIncarnation = null;
  /** @type {Set<EdgeConnection>} */
  #connections = new Set();
  /** The connection that last caught up. The others are hedges. @type {EdgeConnection | null} */
  #current = null;
  #isCurrentSilent = false;
  #isSwitchAdvised = false;
  /** @type {string[]} */
  #edges = [];
  /** @type {Map<string, number>} */
  #failureTimes = new Map();
  #retryCount = 0;
  #retryTimer = 0;

  /** @param {URL} url @param {{language?: string, isProxied?: boolean}} options @param {StreamListener} listener */
  constructor(url, { language = '', isProxied = false }, listener) {
    this.#url = url;
    this.#language = language;
    this.#isProxied = isProxied;
    this.#listener = listener;
    this.#openConnection(url.host, 0);
  }

  get address() {
    return this.#current?.address;
  }

  /** @param {string} language */
  selectLanguage(language) {
    if (language === this.#language) return;
    this.#language = language;
    if (!this.#current) return;
    this.#closeConnections(this.#current);
    if (this.#needsConnection()) this.#openConnection(this.#current.address, REDIRECT_DECLINED);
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
    if (this.#cursor) {
      url.searchParams.set('incarnation', String(this.#cursor.incarnation));
      url.searchParams.set('next_bundle', String(this.#cursor.nextBundle));
    }
    this.#connections.add(new EdgeConnection(url, this.handshakeMs, (connection, event) => {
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
    for (const connection of this.#connections) if (connection !== keptConnection) this.#closeConnection(connection);
  }

  /** @param {string} address */
  #getFailureAge(address) {
    return Math.min(performance.now() - (this.#failureTimes.get(address) ?? -Infinity), FAILED_ADDRESS_EXPIRY_MS);
  }

  /** @param {string} [preferredAddress] */
  #connectToNextAddress(preferredAddress) {
    // The origin may be a load balancer, so it is a candidate even while the current connection uses it.
    const usedAddresses = [...this.#connections]
      .filter((connection) => connection !== this.#current || connection.address !== this.#url.host)
      .map(({ address }) => address);
    const [address] = [...(this.#isProxied ? [] : [preferredAddress ?? '', ...this.#edges]), this.#url.host]
      .filter((candidate) => candidate && !usedAddresses.includes(candidate))
      .sort((left, right) => this.#getFailureAge(right) - this.#getFailureAge(left));
    if (address) this.#openConnection(address, this.#cursor ? REDIRECT_AFTER_FAILURE : 0);
  }

  /** @param {number} minDelayMs */
  #scheduleRetry(minDelayMs) {
    if (!this.#needsConnection()) return;
    clearTimeout(this.#retryTimer);
    if (this.#retryCount++ === 0 && minDelayMs === 0) return this.#connectToNextAddress();
    const delayMs = Math.max(minDelayMs, Math.min(MIN_BACKOFF_MS * 2 ** (this.#retryCount - 2), RETRY_DELAY_MS));
    this.#retryTimer = setTimeout(() => this.#connectToNextAddress(), delayMs * (1 + Math.random()));
  }

  /** @param {EdgeConnection} connection @param {Exclude<EdgeEvent, Refusal>} event */
  #handleEvent(connection, event) {
    switch (event.type) {
      case 'accepted':
        if (event.incarnation === this.#endedIncarnation) return this.#waitForStream('ended');
        if (!event.isPlayable) return this.#waitForStream('unplayable');
        return this.#handleAcceptance(connection, event);
      case 'description':
        this.#edges = [...event.edges, connection.address];
        return this.#listener.onDescription(event);
      case 'bundle':
        return this.#handleBundle(connection, event);
      case 'ended':
        this.#endedIncarnation = connection.cursor?.incarnation ?? null;
        return this.#waitForStream('ended');
      case 'switch':
        this.#isSwitchAdvised ||= connection === this.#current;
        return this.#connectToNextAddress(event.redirect);
      case 'silence':
        this.#isCurrentSilent ||= connection === this.#current;
        this.#failureTimes.set(connection.address, performance.now());
        return this.#connectToNextAddress();
      case 'failure':
        return this.#handleFailure(connection, 0);
    }
  }

  /** @param {EdgeConnection} connection @param {Cursor} cursor */
  #handleAcceptance(connection, { incarnation, nextBundle }) {
    if (this.#cursor && incarnation <= this.#cursor.incarnation) {
      if (incarnation < this.#cursor.incarnation || nextBundle > this.#cursor.nextBundle) this.#handleFailure(connection, 0);
      return;
    }
    this.#cursor = { incarnation, nextBundle };
    this.#promoteConnection(connection);
    this.#listener.onDiscontinuity();
  }

  /** @param {EdgeConnection} connection @param {Bundle} bundle */
  #handleBundle(connection, bundle) {
    if (!this.#cursor || bundle.index + 1n < this.#cursor.nextBundle) return;
    const isNew = bundle.index === this.#cursor.nextBundle;
    if (isNew) ++this.#cursor.nextBundle;
    if (connection !== this.#current) this.#promoteConnection(connection);
    this.#isCurrentSilent = false;
    if (!this.#needsConnection()) {
      this.#closeConnections(connection);
      this.#retryCount = 0;
    }
    if (isNew) this.#listener.onBundle(bundle);
  }

  /** @param {EdgeConnection} connection */
  #promoteConnection(connection) {
    this.#closeConnections(connection);
    this.#current = connection;
    this.#isCurrentSilent = this.#isSwitchAdvised = false;
    // The language has changed since the request.
    if (this.#needsConnection()) this.#openConnection(connection.address, REDIRECT_DECLINED);
  }

  /** @param {EdgeConnection} connection @param {Refusal} refusal @param {number} redirectCount Of the request. */
  #handleRefusal(connection, { code, text, redirect, retryAfterMs }, redirectCount) {
    this.#closeConnection(connection);
    if (code === ErrorCode.unauthorized) {
      // An edge checks the expiry only at a request, so an accepted connection outlives its token.
      if (this.#current && this.#current.language === this.#language) return;
      this.close();
      return this.#listener.onProblem(getTokenProblem(text));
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
      if (this.#getFailureAge(redirect) === FAILED_ADDRESS_EXPIRY_MS) return this.#openConnection(redirect, followedCount + 1);
      if (!connection.cursor) return this.#openConnection(connection.address, REDIRECT_DECLINED);
    }
    this.#handleFailure(connection, retryAfterMs);
  }

  /** @param {EdgeConnection} connection @param {number} retryAfterMs */
  #handleFailure(connection, retryAfterMs) {
    this.#closeConnection(connection);
    this.#failureTimes.set(connection.address, performance.now());
    this.#scheduleRetry(retryAfterMs);
    if (this.#connections.size === 0) this.#listener.onProblem('reconnecting');
  }

  /** @param {Problem} problem */
  #waitForStream(problem) {
    this.close();
    this.#cursor = null;
    this.#scheduleRetry(RETRY_DELAY_MS);
    this.#listener.onProblem(problem);
  }
}
