# The settings of a replaced `channel create` came back

- **Found by:** An independent tester, a model, who reviewed [their retention](bug-waiting-publisher-sheds-settings.md).
- **Symptom:** A playout delay that a second `channel create` had removed applied to every later show.
- **Cause:** The first entry outlasted the second, became the name's latest again, and then stayed.
- **Fix:** An expired entry stays while an earlier one of its name has settings.
- **Cost:** None.
- **Test:** `BroadcastConfigTest.ReplacedSettingsDoNotReturnWhenTheirEntryOutlastsTheNextOne`, seen to fail without the fix.
