# A face was unblurred if the quorum and the ingest failed together

- **Found by:** A developer, a model, as the remainder of [the same bug at a lost quorum](bug-lost-quorum-unblurs-lost-face.md).
- **How it showed:** By reading: nobody has the last pictures then, so the first lease cannot know a face that the detector had just lost.
- **Cause:** A stage took missing history for the start of a show.
- **Fix:** The first video leases after an interruption are told that history may be missing. `face_blur` and `detect_faces` then conceal each picture, marked `repeated`, until they have seen 600 ms.
- **Cost:** Up to 600 ms of black video after such a failure, or one slide. Nothing changes if the references cover 600 ms.
- **Test:** `FaceBlur.ConcealsThePicturesWhoseHistoryWasLostWithTheQuorum`, which was seen to fail. No test follows a face through this failure on real processes.
