# A show that lost its quorum at its end stayed live

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** Its viewers got neither the last frames nor `WatchEnded`. The name's next show was refused, or became its successor.
- **Cause:** Only a publisher's ingest reported a lost quorum.
- **Fix:** A last copy that holds the end of the stream, committed or received from its leader, reports it, and the incarnation becomes `stopping`. Live viewers get the salvage and `WatchEnded`.
  Pinned viewers wait for the quorum.
- **Cost:** The last units are fallback if the quorum is away for over a second. A viewer that already has every unit, and lacks only the end, still waits.
- **Test:** `LiveSalvageTest.ShowThatHasEndedIsOutputToItsEndWithoutAQuorum`. The named test failed with the fix disabled.
