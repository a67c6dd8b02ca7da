# A key file's secret was its whole content

- **Found by:** an independent tester, a model, whose part was the client protocols, the edge and tokens.
- **How it showed:** with a comment in the file's second line, tokens that were signed as documented were refused.
- **Cause:** the loader stripped white space, but did not cut at the first line break.
- **Fix:** the secret is the first line. That alone would turn a leading comment or PEM header into a guessable secret, so such a file is refused. Tokens that `tracksplit token` signed with a file of several lines become invalid, which the changelog says.
- **Test:** `CredentialsTest.TheSecretIsTheFirstLineOfAKeyFile`.
