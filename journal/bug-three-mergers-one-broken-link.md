# Three mergers with one broken link refused new channels

- **Found by:** a developer, a model; it was a known issue.
- **Symptom:** Every start was withdrawn, because two of its mergers could not reach each other.
- **Cause:** A new log needs the answers of all its members, and only a successor could start on two.
- **Fix:** A new channel may do so too if the third merger lacks a link to one of them. That merger then joins through the leader. Admission still requires capacity on
  three.
- **Cost:** Such a channel has two replicas for a moment.
- **Test:** `LastingPartitionTest.ChannelsStartOnThreeMergersWithOneBrokenLink`. It failed without the fix.
