# The face detector

The LBP cascade left a backlit face visible in 44 to 92% of the frames, and blurred 22% of the benchmark's clip. The target
was faces of 48 pixels visible in under 1% of the frames up to 1080p, and under 2% of the other pixels blurred. All times
are from a heavily loaded machine; trust their ratios.

## Model and runtime

Google publishes BlazeFace in an npm package; no package of YuNet's weights was found. Debian has XNNPACK but no TensorFlow
Lite runtime, so `NeuralNetwork` hands the file's operators to XNNPACK. The model is fully convolutional, which allows any
input size: 0.5 ms at 64x64, 6 ms at 320x192 and 18 ms at 480x288. It finds faces of about 12 to 100 input pixels.

## What was tried

The table counts the frames, of 1,200, in which a 48-pixel head pasted on footage of a dog was not covered, at 720p and
1080p. "Backlit" has a fifth of the contrast.

| Step | Even light | Backlit | Other pixels, worst clip | ms at 1080p, slow and fast motion |
| --- | --- | --- | --- | --- |
| Scan with the whole model; follow faces in upright 64x64 crops | 605 | 862 | 19% | |
| Scan without the coarsest pyramid level; the crop decides | 3 | 342 | 6.7% | 26, 48 |
| Local gain in scans; a closer view confirms | 0 | 47 | 0.6% | 18, 38 |
| Scan a window for a local change; 130 ms between full scans, not 90 | 0 | 31 | 0.6% | 13, 18 |
| Subtract flare in crops; a wider view confirms too | 0 | 35 | 0.6% | 12, 16 |

The first two rows used clips whose rate control erased the backlit face at 1080p, which explains about 200 of the 342.

- **Context.** The first version missed almost nothing in real footage, but half of the pasted heads: the model
  suppresses a face that has no body. Enlarging the scan by half raised the median score from 0.06 to 0.47 at over twice the
  cost, and left the lowest at 0.007. Dropping the coarsest level raised them to 0.51 and 0.40 at no cost. Dropping two
  levels gave 0.17 and 0.10.
- **False faces.** In a crop, a paw or a hand scores up to 0.68. At the threshold that keeps 99% of 186 faces, the mean with
  a closer view passed 0 of 23 false ones, with a rotated view 1, and with a wider view 7. The wider view therefore has a
  higher threshold. With the flare subtraction it took the misses among 18 dark faces, and among 18 with covered eyes, from 2 to 0.
- **Failed:** gamma curves, and flare subtraction in scans, did not rank the remaining backlit faces higher, and a retry at a
  smaller size found none of them. Nearly all sit on the dog's own face, beside its eye.

## Result

Thresholds were set on dlib's training photographs, the pasted 48-pixel head in landscape, the backlit webcam clip and four of
Intel's videos. Intel's other videos were scored three times on the way, and parts of the signing clips served as
negative examples. One head-pose video (0 of 987 faces visible), dlib's test photographs and the portrait and 200-pixel
clips were scored only at the end. The labels of Intel's videos come from the same model at another resolution, so they
lack the faces that it never finds; a face counts as visible if over a fifth of its middle is not covered. One video is left
out: its 59 labels were heads seen from behind or turned beyond the profile, and the stage blurs none of them.

CPU time of the whole stage in ms per frame, in three alternating runs of `measure_stage.py`:

| Clip | Cascade | BlazeFace |
| --- | --- | --- |
| 360p30 | 5.8, 6.2, 6.1 | 7.8, 7.6, 8.1 |
| 720p30 | 13.0, 13.6, 13.3 | 14.9, 15.3, 15.7 |
| 1080p30 | 24.4, 24.5, 24.4 | 29.6, 29.8, 31.3 |
| 1080p60 | 21.2, 22.9, 22.6 | 24.1, 25.8, 25.4 |

The program starts in 0.10 s instead of 0.05 s, and its peak resident size at 720p is 115 MB instead of 67 MB.

## Small backlit faces

The 35 misses above were 1.9% of 1,800 frames with the portrait clips, and one face. So dlib's 18 training faces were pasted
in the same way, on three grounds; its 25 test faces, on four grounds and up to 1080p, were scored only before and after.
Here a face is visible if over a fifth of its middle is outside every region.

| Step | The one face, of 1,800 | Training faces, of 1,620 |
| --- | --- | --- |
| Before | 34 | 306 |
| Examine eight times as many proposals, at twice the cost (rejected) | 6 | 259 |
| Meter scans by the highlights (a morphological closing) alone | 48 | 375 |
| Also subtract the local flare, brighten more, rank dark proposals first, blur the chroma of dark crops, confirm them at 0.1 less | 0 | 193 |
| Confirm at 0.15 less; a wider margin | | 102 |
| A scan score of 0.25 confirms a small dark face, which may continue a lost track | | 38 |
| Normalize only inside dark shapes | 4 | 21 |

The last step came after the one before it lost two evenly lit faces of dlib's test photographs; one, at the back of a group,
is still lost. The test faces went from 40 of 2,250 frames (35 in one clip) to 2. The worst clip has regions over 2.8% of its
other pixels, of which 0.9% change visibly. Six dark scenes without faces went from no region to at most 1.3% of the picture.
Intel's videos were not scored again.

Run side by side three times at a load of 100, the stage took 24.0 to 25.2 ms before and 22.1 to 23.5 ms after on an evenly lit
720p clip, and 51 to 59 ms and 63 to 76 ms on the fast backlit one at 1080p.
