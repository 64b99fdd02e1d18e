# U2: five full-size runs ended with verdicts owed

**Not settled.** Those runs, at `9527d58`, were stopped while nodes were still catching up. The two after a pause fit H8, `orders` fits H19, and the run of `ads` that was two verdicts short fits W3. All three are fixed, but nothing proves that they were the causes, and no run has been made at full size since.

No test shows it, because it has never been reproduced on one machine. What is left to do there is to drive every irregular workload into overload, pause its busiest node and a hub, restart it whole, and check every verdict before the close.
