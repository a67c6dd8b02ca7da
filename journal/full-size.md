# The main job at full size

## Questions

32 cores cannot hold 600 nodes under load, and neither the storm of TLS handshakes nor the collapse at a zone's return shows at a fifth of the size.

1. Does the cluster form with TLS, and survive a pause of its active coordinator under load?
2. Where does a frame's delay go, against a bare chain on the same machines?
3. Is every acknowledged unit on two disks at that size?
4. Do 100,000 browsers join one channel within 5 s, and survive the loss of an edge?
5. What does the loss of a zone cost now?
