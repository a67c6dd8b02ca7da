# A converter's replay stalled the audio, and a backup took over

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** a 1080p encoder dropped 40 frames late in a group of 250. No unit left the gateway for 2 s, and its backup replaced it.
- **Cause:** all frames waited for the converter, which first decoded the whole group.
- **Fix:** if the group has over 60 megapixels, frames keep passing until the converter has caught up, and repetitions start then. Letting only the audio bypass the converter was rejected: the merger would reject the real frames behind the replay as late.
- **Cost:** the start of such a pause is a gap instead of repeated pictures.
- **Test:** `VideoRouterTest.NothingWaitsForTheReplayOfALargeGroup` and `UnitBuilderTest.VideoThatStopsIsEmittedWhileAudioGoesOn`.
