# A cut-off edge refused a channel that had been allowed again

- **Found by:** an independent tester, a model, that checked a record of clients' requests.
- **How it showed:** after `channel stop` and `channel allow`, a new viewer at an edge without a coordinator got the final error `channel_ended`.
- **Cause:** the edge answered from its blocks before it asked whether its view could be out of date.
- **Fix:** it redirects a first request once, as for an ended or unknown channel. It serves nothing either way.
- **Test:** `ViewerSessionTest.EdgeWithoutACoordinatorAsksAnotherAboutAStoppedChannel`, seen to fail without the fix.
