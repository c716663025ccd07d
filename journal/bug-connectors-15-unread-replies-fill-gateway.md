# connectors-15: One anonymous address that does not read its replies takes a gateway to 2.4 GiB

**Status.** Open. No fix has been tried. [unread_replies_fill_gateway.mjs](../known-bugs/connectors/unread_replies_fill_gateway.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (memory; a script for seen-6). Promise: G17, by its purpose; the documents bound only request bodies.
- Steps: 250 connections, 28 per second, each with one JSON query whose reply is 1 MB of control characters; none is read.
- Expected: bounded memory. Got: 2,483 MiB. Control (they are read): 256 MiB.
- Cause: crates/ssc-gateway/src/routes.rs (`describe_replies`) holds 8 MB of JSON per response outside any budget, until the write timeout.
