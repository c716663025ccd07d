# Large updates on slow links

## Problem

On links of 5 Mbit/s, votes wait for seconds behind a batch, which is also fetched again while it is in flight. The target is no view change, and
small updates within 1 s. Four members need at least 4.2 s to broadcast 35 updates of 100 KB.

## Design

The origin sends a batch of large requests in acknowledged parts, under a window that follows the measured rate. It withholds the last part until all
peers are due to get it, so no timer runs during the transfer. Signed receipts and fragments in the transport were not built: withholding
needs no trust, and fragments alone leave the queues of the network full.

## Measurements

Single runs of one group of 4, each member shaped to 5 Mbit/s, beside 10 small updates per second. Each cell has the view changes, the refused small
updates of about 120, and the slowest small update.

| Rate estimate and change | 35 of 100 KB | 9 of 512 KiB | In-process test |
|---|---|---|---|
| No pacing | 4; 96; 1.6 s | 3; all | |
| Acknowledgements per 25 ms | | | Small requests take over 1 s |
| Arrivals per 5 ms at the receiver, and a window from 8 KiB | 5; 0; 5.4 s | 1; 0; 3.0 s | Passes |
| Only samples above one TLS record, and a window from 24 KiB | 2; 13; 2.3 s | 0; 0; 0.85 s | A view changes |
| Also a longer wait for slow peers, and no resignation while parts arrive | 1; 0; 4.0 s | 0; 0; 1.3 s | A view changes |
| Also a longer ping interval during an own transfer | | | A view changes |

The likely fault of the first estimate is that acknowledgements arrive in bursts. That of the second is that the parts of one TLS record do, which the in-process
test does not model. The last two rows were wrong guesses about its view change, whose cause is **not known**.

The links carried 35 to 46 MB for 10.5 MB of batches, and up to 7 of the 35 large updates were refused. Clients probably time out and send them to further members.
On loopback, `large_arguments.toml` showed no consistent difference in three alternating pairs with the second estimate, between builds that also differ elsewhere.

## Choice

Not merged; the code is in `experiments/paced-batches`. Next: end the TLS record after each part, so that the window of 8 KiB works, and drop a queued request
that another member is sending.
