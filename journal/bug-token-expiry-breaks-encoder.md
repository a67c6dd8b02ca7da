# An expired token broke a connected encoder

- **Found by:** an independent tester, a model, on the programs of 0.3.0.
- **How it showed:** after its token had expired, an encoder's larger picture stayed scaled down, and a merger fault closed its connection.
- **Cause:** the gateway presented the encoder's token again for each raise and each internal reconnect.
- **Fix:** from a minute before the expiry it appends a renewal, which is signed with the token's key, lasts five minutes and never reaches the encoder. Every ingest accepts it with the token's own id and grant, so revocations still apply. Issuing a new token would have changed the id.
- **Cost:** an ingest of an earlier release refuses a renewal. Removing the key still ends the connection at its next internal reconnect.
- **Test:** `AccessTokenTest.RenewalReplacesAnExpiredTokenBriefly` and `MediaGatewayTest.RequestsOfAConnectedEncoderCarryARenewedToken`.
