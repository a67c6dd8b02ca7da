# The systemd unit named a program outside its prefix

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After an installation to /usr/local, the unit started /usr/bin/tracksplit.
- **Cause:** The path was fixed.
- **Fix:** The unit names only the program. systemd finds it under /usr/local or /usr, the two prefixes under which it finds the unit. systemd itself was not run.
- **Cost:** None.
- **Test:** `package_test.sh` checks the line.
