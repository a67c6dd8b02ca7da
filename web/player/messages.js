// Decodes the messages of docs/integrating/browser-protocol.md. Times become media time in seconds.

export const ErrorCode = Object.freeze({
  invalidRequest: 7, unauthorized: 8, capacityExhausted: 9, unknownChannel: 11, unknownLanguage: 12, channelEnded: 14,
  cursorExpired: 16, tooSlow: 17,
});
export const UnitFlag = Object.freeze({ keyframe: 0x01, fallback: 0x04, withheld: 0x08, untranslated: 0x10, repeated: 0x20 });
export const Rendition = Object.freeze({ best: 0, audioOnly: 255 });

const FRAME_TYPE_OFFSET = 6;
const MEDIA_TIME_MARGIN_S = 10;

/** Returns the source timestamp of a unit's media time. @param {number} time */
export function convertToTimestampUs(time) {
  return Math.round((time - MEDIA_TIME_MARGIN_S) * 1e6);
}

/** @param {number} timestampUs */
export function convertToMediaTime(timestampUs) {
  return timestampUs / 1e6 + MEDIA_TIME_MARGIN_S;
}

const H264_AAC_FORMAT = 1;
const CUE_KINDS = ['json', 'cue_point', 'id3', 'scte35'];
const textDecoder = new TextDecoder();

/**
 * @typedef {Uint8Array<ArrayBuffer>} Bytes
 * @typedef {ReturnType<typeof readUnit>} Unit
 * @typedef {ReturnType<typeof readLostRange>} LostRange
 * @typedef {{id: string, atUs: number, kind: string, bytes: Uint8Array}} EncodedCue
 * @typedef {NonNullable<ReturnType<typeof decodeMessage>>} Message
 * @typedef {Extract<Message, {type: 'header'}>} TrackHeader
 * @typedef {Extract<Message, {type: 'description'}>} ChannelDescription
 * @typedef {Extract<Message, {type: 'error'}>} Refusal
 */

class FieldReader {
  #view;
  #offset = 0;

  /** @param {ArrayBuffer} buffer */
  constructor(buffer) { this.#view = new DataView(buffer); }

  /** Returns the offset of the skipped bytes. @param {number} size */
  skipBytes(size) { return (this.#offset += size) - size; }
  readU8() { return this.#view.getUint8(this.skipBytes(1)); }
  readU16() { return this.#view.getUint16(this.skipBytes(2), true); }
  readU32() { return this.#view.getUint32(this.skipBytes(4), true); }
  readU64() { return this.#view.getBigUint64(this.skipBytes(8), true); }
  readSeconds() { return Number(this.#view.getBigInt64(this.skipBytes(8), true)) / 1e6; }
  readString() { return textDecoder.decode(this.readBytes()); }

  readBytes() {
    const size = this.readU32();
    return new Uint8Array(this.#view.buffer, this.skipBytes(size), size);
  }

  /** @template T @param {(reader: FieldReader) => T} readElement */
  readList(readElement) {
    const elements = [];
    for (let count = this.readU32(); count > 0; --count) elements.push(readElement(this));
    return elements;
  }
}

/** @param {FieldReader} reader */
function readUnit(reader) {
  reader.skipBytes(1); // source
  const flags = reader.readU8();
  reader.skipBytes(8); // sequence
  const time = reader.readSeconds() + MEDIA_TIME_MARGIN_S;
  reader.skipBytes(12); // presentation_offset_us, duration_us, checksum
  const payload = reader.readBytes();
  reader.skipBytes(8 * reader.readU32() + 1); // epochs, fallback_reason
  return { flags, time, payload };
}

/** @param {FieldReader} reader @returns {Unit} */
function readCompactUnit(reader) {
  return { flags: reader.readU8(), time: reader.readSeconds() + MEDIA_TIME_MARGIN_S, payload: reader.readBytes() };
}

/** @param {FieldReader} reader */
function readLostRange(reader) {
  const readTime = () => reader.readSeconds() + MEDIA_TIME_MARGIN_S;
  return { track: reader.readU8() === 0 ? 'video' : 'audio', start: readTime(), end: readTime() };
}

/** @param {FieldReader} reader @returns {EncodedCue} */
function readCue(reader) {
  return {
    id: reader.readU64().toString(16).padStart(16, '0'),
    atUs: Number(BigInt.asIntN(64, reader.readU64())),
    kind: CUE_KINDS[reader.readU8()] ?? 'unknown',
    bytes: reader.readBytes(),
  };
}

/** @param {FieldReader} reader @param {boolean} isCompact */
function readBundle(reader, isCompact) {
  const readUnits = () => reader.readList(isCompact ? readCompactUnit : readUnit);
  return /** @type {const} */ ({
    type: 'bundle',
    isCompact,
    index: reader.readU64(),
    packets: readUnits(),
    captions: readUnits().map(({ time, payload }) => ({ time, text: textDecoder.decode(payload) })),
    frames: readUnits(),
  });
}

/**
 * Returns null for an unknown type, and throws a RangeError for a truncated message.
 * @param {ArrayBuffer} buffer
 */
export function decodeMessage(buffer) {
  const reader = new FieldReader(buffer);
  reader.skipBytes(FRAME_TYPE_OFFSET);
  switch (reader.readU16()) {
    case 1:
      return /** @type {const} */ ({
        type: 'error',
        code: reader.readU16(),
        text: reader.readString(),
        retryAfterMs: 1000 * reader.readSeconds(),
        redirect: reader.readString(),
      });
    case 2:
      return /** @type {const} */ ({ type: 'heartbeat' });
    case 3:
      return /** @type {const} */ ({ type: 'switch', redirect: reader.readString() });
    case 5:
      return /** @type {const} */ ({ type: 'suspension', reason: reader.readString() });
    case 21:
      return /** @type {const} */ ({
        type: 'accepted',
        incarnation: reader.readU64(),
        nextBundle: reader.readU64(),
        isPlayable: reader.readU8() === H264_AAC_FORMAT,
        writeIntervalMs: 1000 * reader.readSeconds(),
      });
    case 22:
      return readBundle(reader, false);
    case 23:
      return /** @type {const} */ ({ type: 'ended' });
    case 25:
      return /** @type {const} */ ({ type: 'rendition', rendition: reader.readU8(), roundTripMs: 1000 * reader.readSeconds() });
    case 26:
      return /** @type {const} */ ({ type: 'skip', firstBundle: reader.readU64(), endBundle: reader.readU64() });
    case 30:
      return /** @type {const} */ ({
        type: 'description',
        language: reader.readString(),
        sourceLanguage: reader.readString(),
        outputs: reader.readList(() => ({ name: reader.readString(), isUntranslated: reader.readU8() === 1 })),
        edges: reader.readList(() => reader.readString()),
        delaysMs: /** @type {number[]} */ ([]),
      });
    case 34:
      return /** @type {const} */ ({ type: 'delays', delaysMs: reader.readList(() => reader.readU32()) });
    case 31:
      return /** @type {const} */ ({
        type: 'header',
        isVideo: reader.readU8() === 0,
        codec: reader.readString(),
        header: reader.readBytes(),
        silence: reader.readBytes(),
        sampleRate: reader.readU32(),
      });
    case 32:
      return /** @type {const} */ ({ type: 'filler', payload: reader.readBytes() });
    case 33:
      return readBundle(reader, true);
    case 43:
      return /** @type {const} */ ({ type: 'loss', ranges: reader.readList(readLostRange) });
    case 45:
    case 46:
      // The current cues precede the time of day, which the player does not need.
      return /** @type {const} */ ({ type: 'cues', cues: reader.readList(readCue) });
    default:
      return null;
  }
}
