# Reading a log without its leader

## Problem

After a takeover without a survivor, the earlier output was on the disks of the mergers that returned, but nobody could read it. While only one merger ran, nothing was served. Release 0.4.0 served both.

## Options

| Option | Verdict |
| --- | --- |
| Copy the old log into the new one as history | Not possible. The new log has numbered its entries and bundles from zero |
| Elect a leader for the old generation | It needs two of its holders, and could commit further entries |
| **Let any holder serve the entries that it knows as committed** | Chosen. A committed bundle is the same at every holder, so this needs no quorum. One mechanism serves both cases |

The edge already let a viewer finish its generation in a replaced feed, and then spliced it by timestamp. An archive is such a feed, which a holder fills. The directory names the holders and the end of each takeover's loss,
so a live viewer, which is past that end, asks nobody. The read stops 4.5 s after the loss, because captions lag; 2 s lost some in one of 200 runs with faults during a shortage. It must stop, because later a cut-off majority may have continued with a backup encoder, whose timestamps would hide units of the new generation from the splice.

Each simulated run that loses units now ends with a reader from the first bundle, under all of the viewers' checks.

## Three bugs

An audit of real processes found readers that waited 5 s for each holder. The first guess was the chain of takeovers, but a script of that chain passed. Only a replica's step updated the merger's budget for disk reads. A merger that had archived its last
replica under load kept that load and that time for ever, and served one chunk. The readers now update the budget.

The splice's search stops where the cached units are ones that the viewer has. For a viewer without any caption, cached bundles without captions passed that test, so it skipped the notice of their loss. A reader of an archive now starts at the cut
in that case. A live viewer does not, because on a channel without captions it would wait for the replayed payloads.

An archived log can contain an earlier cut. A viewer that was spliced there stayed in a feed without references, and lost the frames up to the next keyframe. It now moves to a feed with them.

## Not solved

- An archive has the copies that it had, and is not repaired. HLS does not read it.
- A holder that has restarted knows only the commit index of its last checkpoint, so it withholds up to a second. The replay normally has that second.
- A viewer that is already in the new generation does not return for a loss that is announced later.
