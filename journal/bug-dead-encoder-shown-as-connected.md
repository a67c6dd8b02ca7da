# A killed encoder was shown as connected

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** For 15 s, the dashboard and `channel inspect` showed its address, and advised a check of its uplink.
- **Cause:** The gateway keeps the session open for a reconnect, and the ingest reported that session as the publisher.
- **Fix:** The ingest does not report a session whose encoder has disconnected, unless its units still wait for the mergers. Without that report, the diagnosis
  is "no publisher is connected".
- **Cost:** A channel without input gets the same diagnosis if its ingest hangs or cannot reach the coordinator.
- **Test:** `test_killed_encoder_is_not_shown_as_connected` in `tests/operations/encoder_diagnosis_test.py`.
  `operations.dashboard_faults` checks it in Chromium, and was seen to fail on 0.3.0.
