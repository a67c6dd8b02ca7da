# HTTP header fields could fill a node's memory

- **Found by:** an independent tester, a model, who read the code against the documents of etcd, nginx, Boost and Linux.
- **How it showed:** 400 connections without a token grew an edge by 600 MiB in 20 s.
- **Cause:** Boost.Beast 1.81 applies `header_limit` to the bytes of one `put` call. A client that ends each write just inside the next field was never limited.
- **Fix:** the parser limits the sum of the fields and trailers that it stores, and answers 431.
- **Test:** `RequestParser.LimitsTheSumOfFieldsThatArriveSeparately`.
