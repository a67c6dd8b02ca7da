// Evaluated before the go-live page. Its microphone then beeps in the middle of each second, and a patch on the fake
// camera's picture gets brighter in the course of that second, so that recording.py can measure the skew.
{
  const openDevices = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async ({ video }) => {
    const audioContext = new AudioContext({ sampleRate: 48000 });
    const buffer = audioContext.createBuffer(1, 48000, 48000);
    buffer.getChannelData(0).set(Float32Array.from({ length: 4800 }, (_, index) => 0.7 * Math.sin(index / 4)), 24000);
    const source = new AudioBufferSourceNode(audioContext, { buffer, loop: true });
    const microphone = source.connect(audioContext.createMediaStreamDestination());
    source.start(Math.ceil(audioContext.currentTime + 0.1));

    const [camera] = (await openDevices({ video })).getVideoTracks();
    const generator = new MediaStreamTrackGenerator({ kind: 'video' });
    let minAgeMs = Infinity;
    const addPatch = async (frame, controller) => {
      // The patch shows the time of the capture, although a busy browser calls this function late.
      const ageMs = performance.now() - frame.timestamp / 1000;
      minAgeMs = Math.min(minAgeMs, ageMs);
      const luma = 16 + 219 * ((audioContext.currentTime + 1 - (ageMs - minAgeMs) / 1000) % 1);
      const { codedWidth, codedHeight, format } = frame;
      const planes = new Uint8Array(frame.allocationSize());
      await frame.copyTo(planes);
      for (let row = 0; row < codedHeight / 4; ++row) planes.fill(luma, row * codedWidth, (row + 1 / 4) * codedWidth);
      controller.enqueue(new VideoFrame(planes, { codedWidth, codedHeight, format, timestamp: frame.timestamp }));
      frame.close();
    };
    new MediaStreamTrackProcessor({ track: camera }).readable
      .pipeThrough(new TransformStream({ transform: addPatch })).pipeTo(generator.writable);
    return new MediaStream([generator, ...microphone.stream.getAudioTracks()]);
  };
}
