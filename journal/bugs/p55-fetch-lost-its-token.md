# P55: `fetch` lost its token on a redirect

Node's `fetch` follows a 307 by itself, drops `Authorization` because the port differs, and gets a 401, which a ledger takes as final.

| option | outcome |
| --- | --- |
| pass every request on to the leader | not built: a ledger that follows redirects today would never learn the leader, and would send each batch over two hops for good |
| a short-lived pass in the `Location` | not built: it puts a credential in URLs, and needs a key that processes do not share |
| pass on only requests with `Sec-Fetch-Mode`, which the Fetch standard makes its clients send | chosen, and tried with Node's own `fetch` over TLS |

Other libraries that drop the token cannot be told from clients that follow properly. Their 401 now names the redirect as a likely cause.

**Test.** `ApiTest`.
