# The simulator excused `channel_ended` in place of a clean end

- **Found by:** A model that listed the checkers' exemptions.
- **Symptom:** None was reproduced. The client library reports a clean end if it has asked for the end and all units are settled, whenever `channel_ended` arrives.
- **Change:** The exemption is deleted, and 1,500 further seeds pass without it. The product is unchanged.
- **What remains:** A publisher that misses its last acknowledgements and returns after the retention gets `channel_ended`. The log is gone then, so nothing can settle those units.
