# The relocatable bundle could not run audio models

- **Found by:** an independent tester, a model, whose part was installation, upgrade and restore.
- **How it showed:** the example `http_dub` failed with "tracksplit-audio-model: No such file or directory", and its tracks stayed in fallback.
- **Cause:** `make_bundle.sh` had its own list of programs.
- **Fix:** it takes every built `tracksplit-*` program.
- **Test:** `install.package` compares the bundle's programs with the package's.
