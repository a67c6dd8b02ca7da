# A hung child of a stage program outlived its lease

- **Found by:** An independent tester, a model, that followed up other testers' leads.
- **How it showed:** Behind a shell script without `exec`, two looping copies of a program still ran 10 s after the show's end.
- **Cause:** The processor killed only the process that it had started.
- **Fix:** It stops and kills the program's whole tree. A process group for each program was rejected: the programs would survive a kill of the node's group, on
  which `tracksplit local` relies.
- **Cost:** A descendant whose parent has already exited is not found.
- **Test:** `ProgramLauncher.KillsTheChildOfAProgramWithItsLease`.
