# A second picture parameter set replaced the first

- **Found by:** an independent tester, a model, who followed other testers' leads.
- **How it showed:** after a processor failover, the rest of the show was black.
- **Cause:** parameter sets were stored by type, so later keyframes carried only the set with the other id.
- **Fix:** they are stored by type and id, for HEVC too. An H.264 recovery point carries the sequence parameter set that it activates, and all picture parameter sets of that one. A set that arrives without a picture joins the next one.
- **Test:** `AccessUnitBuilderTest`.
