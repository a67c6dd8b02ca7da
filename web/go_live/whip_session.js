// One WHIP session (RFC 9725): a peer connection to one ingest.

import { EncoderScaler } from './encoder_scaler.js';

const MAX_VIDEO_BPS = 2_500_000;
// The browser's default of 300 kbit/s would delay the first 720p keyframe by a second.
const START_KBPS = 1200;
// Chromium otherwise scales down to 360p before it has measured the link, and is slow to scale up again.
const FULL_SIZE_START_MS = 2000;

/**
 * @typedef {object} SessionStatistics
 * @property {number} receivedByteCount The ingest's feedback, which arrives several times a second.
 * @property {number} sentByteCount
 * @property {number} width
 * @property {number} height
 * @property {number} framesPerSecond
 * @property {import('./encoder_scaler.js').EncoderTotals} encoder
 */

export class RefusalError extends Error {
  /** @param {Response} response @param {string} text */
  constructor(response, text) {
    super(text.trim() || `HTTP status ${response.status}`);
    this.status = response.status;
    this.retryAfterMs = 1000 * (Number(response.headers.get('Retry-After')) || 0);
  }
}

/** Chromium retransmits audio only if its own offer says so. @param {string} sdp */
function addAudioNack(sdp) {
  return sdp.replace(/^a=rtpmap:(\d+) opus\/.*$/m,
    (line, type) => (sdp.includes(`a=rtcp-fb:${type} nack`) ? line : `${line}\r\na=rtcp-fb:${type} nack`));
}

/** @param {string} sdp */
function addStartBitrate(sdp) {
  return sdp.replace(/^a=fmtp:\d+ .*packetization-mode.*$/m, `$&;x-google-start-bitrate=${START_KBPS}`);
}

export class WhipSession {
  #connection = new RTCPeerConnection({ bundlePolicy: 'max-bundle' });
  #cancellation = new AbortController();
  #scaler = new EncoderScaler();
  #onAlternates;
  /** @type {URL | undefined} */
  #resourceUrl;

  /** @param {URL} url @param {(urls: URL[]) => void} onAlternates Receives the endpoints of other ingests. */
  constructor(url, onAlternates) {
    this.url = url;
    this.#onAlternates = onAlternates;
  }

  /** Resolves when media flows, and rejects after `close`. @param {MediaStream} stream @param {string} token */
  async connect(stream, token) {
    const connection = this.#connection;
    for (const track of stream.getTracks()) {
      const sendEncodings = [track.kind === 'video' ? { maxBitrate: MAX_VIDEO_BPS } : {}];
      connection.addTransceiver(track, { direction: 'sendonly', streams: [stream], sendEncodings });
    }
    const { sdp = '' } = await connection.createOffer();
    await connection.setLocalDescription({ type: 'offer', sdp: addAudioNack(sdp) })
      .catch(() => connection.setLocalDescription());
    await this.#setDegradation('maintain-resolution');
    const response = await this.#sendRequest(this.url, {
      method: 'POST',
      headers: { 'Content-Type': 'application/sdp', ...(token && { Authorization: `Bearer ${token}` }) },
      body: connection.localDescription?.sdp,
    });
    const text = await response.text();
    if (response.status !== 201) throw new RefusalError(response, text);
    this.#resourceUrl = new URL(response.headers.get('Location') ?? '', response.url);
    await Promise.all([connection.setRemoteDescription({ type: 'answer', sdp: addStartBitrate(text) }),
      this.#waitUntilConnected()]);
    setTimeout(() => this.#setDegradation('maintain-framerate'), FULL_SIZE_START_MS);
  }

  /** The ingest has answered the offer. */
  get isAdmitted() {
    return this.#resourceUrl !== undefined;
  }

  /** The ingest has closed the session. */
  get isClosed() {
    return this.#connection.getSenders().some(({ transport }) => transport?.state !== 'connected');
  }

  /** @returns {Promise<SessionStatistics>} */
  async readStatistics() {
    const encoder = { capturedCount: 0, encodedCount: 0, encodeTimeMs: 0 };
    const statistics = { receivedByteCount: 0, sentByteCount: 0, width: 0, height: 0, framesPerSecond: 0, encoder };
    (await this.#connection.getStats()).forEach((entry) => {
      if (entry.type === 'candidate-pair') statistics.receivedByteCount += entry.bytesReceived ?? 0;
      if (entry.type === 'media-source' && entry.kind === 'video') encoder.capturedCount = entry.frames ?? 0;
      if (entry.type !== 'outbound-rtp') return;
      statistics.sentByteCount += entry.bytesSent;
      if (entry.kind !== 'video') return;
      statistics.width = entry.frameWidth ?? 0;
      statistics.height = entry.frameHeight ?? 0;
      statistics.framesPerSecond = entry.framesPerSecond ?? 0;
      encoder.encodedCount = entry.framesEncoded ?? 0;
      encoder.encodeTimeMs = 1000 * (entry.totalEncodeTime ?? 0);
    });
    return statistics;
  }

  /** @param {SessionStatistics} statistics @param {number} now */
  adaptPictureSize({ encoder }, now) {
    const scale = this.#scaler.updateScale(encoder, now);
    if (scale) this.#changeVideoParameters(({ encodings }) => { encodings[0].scaleResolutionDownBy = scale; });
  }

  /** Returns whether the session waits as the backup of another encoder. */
  async fetchIsWaiting() {
    return (await this.#sendRequest(this.#resourceUrl ?? this.url)).headers.get('Tracksplit-State') === 'waiting';
  }

  /** @param {MediaStreamTrack} track */
  async replaceTrack(track) {
    const transceiver = this.#connection.getTransceivers().find(({ receiver }) => receiver.track.kind === track.kind);
    await transceiver?.sender.replaceTrack(track);
  }

  /** Leaves the channel open for another session. */
  close() {
    this.#cancellation.abort();
    this.#connection.close();
  }

  /** Ends the channel. If the request is lost, the ingest does that after its timeout. */
  endChannel() {
    if (this.#resourceUrl) fetch(this.#resourceUrl, { method: 'DELETE', keepalive: true }).catch(() => {});
    this.close();
  }

  /** @param {URL} url @param {RequestInit} [options] */
  async #sendRequest(url, options) {
    const response = await fetch(url, { ...options, signal: this.#cancellation.signal });
    const links = [...(response.headers.get('Link') ?? '').matchAll(/<([^>]*)>; rel="alternate"/g)];
    this.#onAlternates(links.map(([, target]) => new URL(target + this.url.search, url)));
    return response;
  }

  /** @param {RTCDegradationPreference} preference */
  #setDegradation(preference) {
    return this.#changeVideoParameters((parameters) => { parameters.degradationPreference = preference; });
  }

  /** A browser that lacks a setting keeps its default. @param {(parameters: RTCRtpSendParameters) => void} change */
  async #changeVideoParameters(change) {
    const sender = this.#connection.getSenders().find(({ track }) => track?.kind === 'video');
    if (!sender) return;
    const parameters = sender.getParameters();
    change(parameters);
    await sender.setParameters(parameters).catch(() => {});
  }

  #waitUntilConnected() {
    return new Promise((resolve, reject) => {
      this.#cancellation.signal.addEventListener('abort', () => reject(new Error('the session was closed')));
      this.#connection.addEventListener('connectionstatechange', () => {
        if (this.#connection.connectionState === 'connected') resolve(undefined);
        if (this.#connection.connectionState === 'failed') reject(new Error('the connection to the ingest failed'));
      });
    });
  }
}
