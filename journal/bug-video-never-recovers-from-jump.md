# A channel without audio rejected every frame after a timestamp jump

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** After a jump of one hour at a keyframe, 451 frames were rejected, alternately as `timestamp_jump` and `missing_keyframe`.
- **Cause.** The delta frame that confirmed the jump was rejected for its missing keyframe, which discarded the confirmation.
- **Fix.** A confirmed jump stays confirmed until a unit is logged.
- **Cost.** None.
- **Test.** `PausedInputTest.VideoAloneRecoversFromAJumpAtTheNextKeyframe`.
