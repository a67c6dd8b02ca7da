# A live salvage lacks the captions that were late at its start (open)

- **Found by:** a developer, a model, by reading the code; reproduced in the simulator.
- **How it shows:** with a caption stage that takes 400 ms, a live viewer gets neither a caption nor a fallback mark for the 20 packets before its salvage.
- **Cause:** a salvage is built from the units after the viewer's last bundle, and those packets precede it.
- **The text cannot be delivered** unless its decision was committed, which a log without a quorum no longer does. That leaves at most the results that arrived since the last bundle. The others can only be marked as fallback.
- **Tried:** the merger replays the decisions to find each output's first unsent caption, and adds the marks to the salvage's first bundle. That fixed the case in which the former leader serves. A replica that lacks
  the viewer's last bundle cannot know that position, so its viewer still lacked 20 marks. Once the quorum had returned, the same index then had 22 captions instead of 2. One index with two contents is worse than
  absent marks without text, so it was withdrawn.
- **Not tried:** encoding the number of marks in the index. Each output would then need its own salvage, and so its own copy of the video from the last replica.
- **Test:** the expected failure `KnownLossTest.LiveSalvageHasTheCaptionsThatWereLateAtItsStart`.
