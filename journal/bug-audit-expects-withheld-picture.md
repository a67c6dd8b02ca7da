# The media audit expected a withheld picture in HLS

- **Found by:** a developer, a model: `audit.media` failed in three of six runs on three busy cores, with 14 to 51 missing pictures.
- **How it showed:** in the record that was kept, 14 frames were withheld, and black in HLS, as documented. The next bundle, from a duplicate that took over, had their processed pictures as decode-only frames.
- **Cause:** the checker decodes the native output with its decode-only frames, and expected every picture at a frame's timestamp in HLS.
- **Fix:** it expects black at the time of a withheld frame. That is stricter as well: a picture there was accepted before.
- **Test:** `test_expects_black_in_hls_for_a_withheld_frame_that_is_a_later_reference` in `audit.quorum_loss`.
