# Open: lost sound at 150 kbit/s, and long freezes under packet loss

- **Found by:** The player's measurements, which a model ran: Firefox was silent for 58% of one run at 150 kbit/s, and one run with packet loss froze for 10.7 s.
- **Tried:** Eight starts of Firefox at 150 kbit/s were silent for 1.5 to 3.2 s while they connected and filled the buffer, and not at all in the 7 s that followed their first 7 s.
  At a round trip of 300 ms and 1% loss, on a busy machine, one run of `measure_player.py network --browser firefox` had no new picture for its last 20 s. That tool does not tell a stuck player from
  a withheld picture or sound alone. A run that logged the player's state did not freeze.
- **Cause:** Unknown. One candidate is fixed, in [the HLS takeover](bug-hls-busy-page-shows-replay.md): Firefox could wait before decode-only frames without reporting a stall.
- **Test:** None, because neither fault can be reproduced at will.
