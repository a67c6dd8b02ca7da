# The browser tests misread a picture's index when its size changed

- **Found by:** `player.firefox.weak_link`, which once reported 298 older pictures, from index 421 to the last one.
- **Cause:** The probe read the bar code from a rectangle as wide as `videoWidth`. At a change of rendition, Firefox can already draw the new picture while that property has the old width.
  Half of the bars were then read twice, which turns 421 into 6247, and every later picture counted as older. The player was right: no index above 945 had been encoded.
  The same mistake can give a lower index. That would explain [the one older picture on a steady link](bug-player-seeks-back.md), but does not prove its cause.
- **Fix:** The probe scales the whole picture. The tests' assertions are unchanged.
- **Test:** None in the suite, because the fault was in the test. Firefox played a clip with the constant index 421 whose size changed every 8 frames. Of 7,611 readings,
  the old method got 12 wrong, two of them as 6247, and the new one none.
