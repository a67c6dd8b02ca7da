# A stage's child process survived if its parent had exited

- **Found by:** A developer, a model, as the remainder of [an earlier fix](bug-stage-child-outlives-lease.md).
- **How it showed:** Such a process ran on after its lease.
- **Cause:** It had become a child of init, and the processor kills only the tree below the program.
- **Fix:** Each program is a child subreaper, so its tree stays whole while it runs. The processor is one too, and kills every later child that it has not started.
- **Cost:** A program that starts background processes through a shell must reap them, or they stay as zombies until its lease ends. As a container's init, a processor kills other orphans too.
- **Test:** `ProgramLauncher.KillsAndReapsADescendantWhoseParentHasExited`, which was seen to fail.
