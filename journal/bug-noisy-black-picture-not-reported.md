# `no_picture` missed a black picture with noise

- **Found by:** A developer, a model, who read the code.
- **How it showed:** A covered camera left its channel healthy.
- **Cause:** A merger judges a picture by the size of its slices, and noise is as large as content.
- **Fix:** The bundled video stages have the pixels. If the means of all 16x16 blocks are within 6 levels, they add a standard SEI message to the frame, which the merger reads.
- **Cost:** One reduction of each keyframe, and of each picture while they are blank. The output of another video stage is still judged by its size.
- **Test:** `BlankPictureTest.BlackPictureWithNoiseIsBlank`, which now checks a stage's output, and was seen to fail without the mark.
