# Lagging audio was released before its playout delay

**Found by** a developer (a model) in simulator seed 540176: a packet had a delay of 811 ms instead of 1,000.

**Cause.** A follower had observed a frame's arrival, but got the audio of the same bundle, which the publisher sends 200 ms later, in a backlog. As the next leader, it counted the delay from the frame alone.

**Fix.** A unit in a backlog whose bundle has an observed arrival continues its own source's last offset.

**Tests.** `PlayoutArrivalTest.LaggingAudioOfABacklogKeepsItsDelay` was seen to fail without the fix. The seed passes.
