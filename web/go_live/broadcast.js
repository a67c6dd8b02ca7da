// Keeps a show on the air: when the feedback of its ingest stops, it races new sessions against the old one.

import { RefusalError, WhipSession } from './whip_session.js';

const POLL_INTERVAL_MS = 100;
// An ingest sends feedback every 60 ms, and every 260 ms while no media arrives.
const SILENCE_TIMEOUT_MS = 600;
// Between the starts of two attempts. It doubles with each one, and has jitter.
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 4000;
// No further attempt starts beside one that an ingest has answered and that is younger than this.
const HANDSHAKE_MS = 2000;
// Above the 5 s that an ingest allows for admission.
const ATTEMPT_TIMEOUT_MS = 7000;
const STATE_INTERVAL_MS = 2000;

/**
 * @typedef {object} BroadcastStatus
 * @property {'connecting' | 'live' | 'waiting' | 'reconnecting' | 'refused'} state
 * @property {string} detail The bitrate and picture size, or the last error.
 */

export class Broadcast {
  #stream;
  #token;
  #onStatus;
  #firstUrl;
  /** @type {URL[]} The next attempt takes the first. */
  #urls;
  /** @type {WhipSession | undefined} */
  #session;
  /** @type {Map<WhipSession, number>} With their start times. */
  #attempts = new Map();
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  #nextAttemptTime = 0;
  #lastError = '';
  #feedback = { byteCount: 0, time: 0 };
  #lastReport = { byteCount: 0, time: 0 };
  #isStopped = false;

  /** @param {URL} url @param {string} token @param {MediaStream} stream @param {(status: BroadcastStatus) => void} onStatus */
  constructor(url, token, stream, onStatus) {
    this.#firstUrl = url;
    this.#urls = [url];
    this.#token = token;
    this.#stream = stream;
    this.#onStatus = onStatus;
    this.#run();
  }

  /** @param {MediaStreamTrack} track Is in the stream already. */
  async replaceTrack(track) {
    await Promise.all([this.#session, ...this.#attempts.keys()].map((session) => session?.replaceTrack(track)));
  }

  /** Ends the channel. */
  stop() {
    this.#isStopped = true;
    for (const session of [this.#session, ...this.#attempts.keys()]) session?.endChannel();
    this.#attempts.clear();
  }

  async #run() {
    while (!this.#isStopped) {
      const session = this.#session;
      const statistics = await session?.readStatistics().catch(() => undefined);
      if (this.#isStopped) return;
      if (session !== this.#session) continue;
      const now = performance.now();
      if (statistics && statistics.receivedByteCount !== this.#feedback.byteCount)
        this.#feedback = { byteCount: statistics.receivedByteCount, time: now };
      if (session && statistics && !session.isClosed && now - this.#feedback.time < SILENCE_TIMEOUT_MS) {
        this.#cancelAttempts();
        session.adaptPictureSize(statistics, now);
        if (now - this.#lastReport.time >= STATE_INTERVAL_MS) this.#reportSession(session, statistics, now);
      } else {
        this.#advanceAttempts(now);
      }
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }

  /** @param {WhipSession} session @param {import('./whip_session.js').SessionStatistics} statistics @param {number} now */
  #reportSession(session, { sentByteCount, width, height, framesPerSecond }, now) {
    const mbps = 8e-3 * (sentByteCount - this.#lastReport.byteCount) / (now - this.#lastReport.time);
    const isFirstReport = this.#lastReport.time === -Infinity;
    this.#lastReport = { byteCount: sentByteCount, time: now };
    if (isFirstReport) return this.#onStatus({ state: 'live', detail: '' });
    this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    const detail = `${width}×${height}, ${Math.round(framesPerSecond)} fps, ${mbps.toFixed(1)} Mbit/s`;
    session.fetchIsWaiting().catch(() => false).then((isWaiting) => {
      if (!this.#isStopped && this.#lastReport.time === now) this.#onStatus({ state: isWaiting ? 'waiting' : 'live', detail });
    });
  }

  /** @param {number} now */
  #advanceAttempts(now) {
    this.#lastReport.time = -Infinity;
    for (const [session, startTime] of this.#attempts) {
      if (now - startTime < ATTEMPT_TIMEOUT_MS) continue;
      this.#handleFailure(session, new Error(session.isAdmitted
        ? 'The server is reachable, but its UDP port is not. Try another network.' : 'The server does not answer.'));
    }
    const isHandshaking = [...this.#attempts].some(([{ isAdmitted }, time]) => isAdmitted && now - time < HANDSHAKE_MS);
    if (now >= this.#nextAttemptTime && !isHandshaking) this.#startAttempt(now);
    this.#onStatus({ state: this.#session ? 'reconnecting' : 'connecting', detail: this.#lastError });
  }

  /** @param {number} now */
  #startAttempt(now) {
    const [url] = this.#urls;
    this.#moveToEnd(url);
    this.#nextAttemptTime = now + this.#retryDelayMs * (1 + Math.random() / 2);
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    const session = new WhipSession(url, (urls) => this.#setAlternates(url, urls));
    this.#attempts.set(session, now);
    session.connect(this.#stream, this.#token)
      .then(() => this.#handleSuccess(session), (error) => this.#handleFailure(session, error));
  }

  /** @param {WhipSession} session */
  #handleSuccess(session) {
    if (!this.#attempts.delete(session)) return;
    this.#cancelAttempts();
    this.#session?.close();
    this.#session = session;
    this.#moveToEnd(session.url);
    this.#feedback = { byteCount: 0, time: performance.now() };
  }

  /** @param {WhipSession} session @param {Error} error */
  #handleFailure(session, error) {
    if (!this.#attempts.delete(session)) return;
    session.close();
    this.#lastError = error instanceof TypeError ? 'The server cannot be reached.' : error.message;
    if (!(error instanceof RefusalError)) return;
    if (error.status >= 500) {
      // Each ingest answers for itself, so the delay applies once all have been tried.
      this.#nextAttemptTime = Math.max(this.#nextAttemptTime, performance.now() + error.retryAfterMs / this.#urls.length);
    } else {
      this.stop();
      this.#onStatus({ state: 'refused', detail: error.message });
    }
  }

  #cancelAttempts() {
    for (const session of this.#attempts.keys()) session.close();
    this.#attempts.clear();
    this.#lastError = '';
  }

  /** Forgets the ingests that are no longer listed. @param {URL} currentUrl @param {URL[]} alternates */
  #setAlternates(currentUrl, alternates) {
    const listed = new Set([...alternates, currentUrl, this.#firstUrl].map(({ href }) => href));
    const known = this.#urls.filter(({ href }) => listed.delete(href));
    this.#urls = [...[...listed].map((href) => new URL(href)), ...known];
  }

  /** @param {URL} url */
  #moveToEnd(url) {
    this.#urls = [...this.#urls.filter(({ href }) => href !== url.href), url];
  }
}
