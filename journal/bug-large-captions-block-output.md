# Large late captions formed a bundle above 64 MiB

- **Found by** an independent tester, a model, whose part was the stages.
- **How it showed.** Twenty captions of 4 MB joined one bundle, which no edge accepted. The viewer got 144 of 750 frames.
- **Cause.** A bundle took any amount of results and late captions.
- **Fix.** A bundle that would exceed one message has its largest captions, and then audio results, marked as withheld fallback. A limit per result cannot do this: any
  number of captions can be late, and a fallback passes on the previous stage's result. Only undeliverable bundles change, so old and new leaders agree on all others,
  and a stored log with such a bundle becomes readable.
- **Cost.** One sum per bundle and output.
- **Test.** `BundleSizeTest`.
