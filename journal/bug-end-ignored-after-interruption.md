# `channel end` was confirmed and ignored during an interruption

- **Found by:** An independent tester, a model, whose part was installation, upgrade, restore and the control plane.
- **Symptom:** After two mergers were lost, `channel end` succeeded, and the same session later continued on a new incarnation.
- **Cause:** The command acted only on a live entry. It also left a queued successor alone, and refused while one was starting.
- **Fix:** It marks the entry in any state, clears `is_interrupted`, and withdraws a pending successor. A continuation of that timeline gets
  `channel_ended`.
- **Cost:** One more field in the directory entry.
- **Test:** `ChannelEndTest`.
