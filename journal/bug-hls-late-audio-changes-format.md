# Audio that started late changed the format of its HLS rendition

- **Found by:** a developer, a model; it was a known issue.
- **How it showed:** if audio at 44.1 kHz started after the first part, the rest of the first segment was silent, and ffmpeg 5.1, which ignores a new `EXT-X-MAP`, drifted by 81 ms a second.
- **Cause:** the silence before the first packet was always at 48 kHz.
- **Fix:** the packager waits up to 2 s for the first packet and uses its format. A later start, a pause of over 4 s and a real change of the rate still change the format: an edge that starts during the silence cannot know the earlier one.
- **Test:** `RenditionTest.SilenceBeforeLateAudioHasItsFormat`.
