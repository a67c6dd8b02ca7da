// Evaluated in the player's page. Records what the video element shows, plays and is given, for recording.py.
{
  const BAR_COUNT = 16;
  // The bars fill the top tenth of a picture, so the first of these rows lies inside them.
  const ROW_COUNT = 20;
  const video = document.querySelector('video');
  const canvas = new OffscreenCanvas(BAR_COUNT, ROW_COUNT).getContext('2d', { willReadFrequently: true });
  canvas.imageSmoothingEnabled = false;
  const records = { pictures: [], clockSamples: [], beeps: [], appends: [] };

  const readFrameIndex = () => {
    // No source rectangle: at a change of size, Firefox's videoWidth can still be that of the previous picture.
    canvas.drawImage(video, 0, 0, BAR_COUNT, ROW_COUNT);
    const { data } = canvas.getImageData(0, 0, BAR_COUNT, 1);
    let code = 0;
    for (let bar = 0; bar < BAR_COUNT; ++bar) code |= (data[4 * bar] > 128) << bar;
    return code & 1 ? code >> 1 : null;
  };

  video.requestVideoFrameCallback(function recordPicture(_, { expectedDisplayTime, mediaTime, height }) {
    records.pictures.push([(performance.timeOrigin + expectedDisplayTime) / 1000, mediaTime, readFrameIndex(), height]);
    video.requestVideoFrameCallback(recordPicture);
  });

  // Only audio fragments have a sample duration of 1,024.
  const { appendBuffer } = SourceBuffer.prototype;
  SourceBuffer.prototype.appendBuffer = function (bytes) {
    const [DECODE_TIME_OFFSET, DURATION_OFFSET, COMPOSITION_OFFSET, MOOF] = [60, 88, 100, 0x6d6f6f66];
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
    for (let offset = 0; offset < view.byteLength && window.player.transport === 'frames'; offset += view.getUint32(offset)) {
      if (view.getUint32(offset + 4) !== MOOF || view.getUint32(offset + DURATION_OFFSET) === 1024) continue;
      records.appends.push([Date.now() / 1000, Number(view.getBigUint64(offset + DECODE_TIME_OFFSET)) / 90000,
        view.getUint32(offset + COMPOSITION_OFFSET) / 90000]);
    }
    appendBuffer.call(this, bytes);
  };

  const BEEP_DETECTOR = `registerProcessor('detector', class extends AudioWorkletProcessor {
    lastTime = -1;
    process([[samples]]) {
      const index = samples?.findIndex((sample) => Math.abs(sample) > 0.05) ?? -1;
      if (index >= 0 && currentTime - this.lastTime > 0.25) this.port.postMessage(currentTime + index / sampleRate);
      if (index >= 0) this.lastTime = currentTime;
      return true;
    }
  })`;

  // The picture and the sound's clock both advance in steps, so they are sampled independently of either.
  const sampleClock = (getTime) => setInterval(() => {
    const index = video.readyState > video.HAVE_CURRENT_DATA ? readFrameIndex() : null;
    if (index !== null) records.clockSamples.push([getTime(), index]);
  }, 11);

  // This reroutes the element's sound, so delay is measured without it.
  const recordBeeps = async () => {
    const audioContext = new AudioContext();
    await audioContext.audioWorklet.addModule(URL.createObjectURL(new Blob([BEEP_DETECTOR], { type: 'text/javascript' })));
    const detector = new AudioWorkletNode(audioContext, 'detector');
    detector.port.onmessage = ({ data }) => records.beeps.push(data);
    audioContext.createMediaElementSource(video).connect(detector).connect(audioContext.destination);
    return sampleClock(() => audioContext.currentTime);
  };

  window.probe = { records, sampleClock, recordBeeps, takeRecords: () => Object.values(records).map((list) => list.splice(0)) };
  true;
}
