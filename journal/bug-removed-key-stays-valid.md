# A removed or emptied token key stayed valid

- **Found by:** an independent tester, a model, whose part was the client protocols, the edge and tokens.
- **How it showed:** tokens of a key were accepted after its file was emptied, after it was removed beside an invalid file, and after the last key was removed.
- **Cause:** any error in a reload kept the whole previous key set.
- **Fix:** a reload takes each file by itself, and drops and logs an invalid one. Without keys, every token is refused. The cost: a key file that is rewritten in place can refuse its tokens for one second; replace it with `mv`. `leaks.Access` expected a shortened key to stay valid, which was the bug; it now expects the refusal, and the key's return.
- **Test:** `CredentialsTest.AWithdrawnKeyBecomesInvalidWhateverTheOtherFilesHold`.
