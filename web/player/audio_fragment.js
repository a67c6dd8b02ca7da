// Wraps a raw AAC frame of a CompactBundle in the fragment that a Bundle would have had.

/** @import { Bytes } from './messages.js' */

export const SAMPLES_PER_PACKET = 1024;

/** @param {string} text Of four characters. */
const encodeType = (text) => [...text].reduce((word, character) => 256 * word + character.charCodeAt(0), 0);

/** The boxes are those of src/media/cmaf/frame_fragments.cpp. @param {Bytes} frame @param {number} decodeTime In samples. */
export function makeAudioFragment(frame, decodeTime) {
  const words = [
    104, 'moof', 16, 'mfhd', 0, 1, 80, 'traf', 16, 'tfhd', 0x20000, 1,
    20, 'tfdt', 0x1000000, Math.floor(decodeTime / 2 ** 32), decodeTime % 2 ** 32,
    36, 'trun', 0xf01, 1, 112, SAMPLES_PER_PACKET, frame.length, 0x2000000, 0, 8 + frame.length, 'mdat',
  ];
  const fragment = new Uint8Array(4 * words.length + frame.length);
  const view = new DataView(fragment.buffer);
  words.forEach((word, index) => view.setUint32(4 * index, typeof word === 'string' ? encodeType(word) : word));
  fragment.set(frame, 4 * words.length);
  return fragment;
}
