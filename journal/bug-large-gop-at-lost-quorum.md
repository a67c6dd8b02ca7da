# Video waited for a keyframe after a lost quorum if its group of pictures exceeded 16 MiB

- **Found by** an independent tester, a model, whose part was replication and storage.
- **How it showed.** At 29 Mbit/s, 127 frames were rejected, and viewers had no video for 5.2 s.
- **Cause.** The reference frames had a lower limit than a group of pictures.
- **Fix.** Both use `max_gop_size`.
- **Cost.** An ingest keeps up to 48 MiB per channel instead of 16.
- **Test.** `SuccessorTest.ReferencesMayHaveTheSizeOfAGroupOfPictures`.
