# Open: a pause just after a keyframe is not filled if the H.264 has B-frames

- **Found by:** An independent tester, a model. It also shows in 0.3.0.
- **How it shows:** The video pauses within two frames of a keyframe. No picture is repeated, and the 2 to 4 frames up to the next keyframe are lost.
- **Cause, from reading:** The converter replays only the current group of pictures. With fewer frames than its reorder depth, the decoder outputs nothing, so there is no picture to repeat.
- **Not tried:** Draining that decoder would discard its references, so a fix needs a second one.
- **Test:** The expected failure `known_issue.pause_after_keyframe_is_not_repeated`.
