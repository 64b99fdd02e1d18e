# What watching costs

The operator's tools should raise neither the shares nor the delay by more than a twentieth. On a busy machine that could not be
told ([explaining-instances.md](explaining-instances.md)), so we compared a cluster that nobody watched with one that was watched throughout:

- one console tab: the catalog, the overview every 3 s, and its feed of broken and undecided verdicts;
- `/metrics` of all 43 processes every 5 s;
- a second follower of `only=broken,undecided`;
- every 5 s, an `explain` of the newest broken instance, and a `find` of its payment at all nodes.

All but the scrapes went to one process, which also served a node. The machine was virtual, with 32 AMD EPYC cores, and ran only the
cluster, its driver and the watcher, though its host has other tenants.

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 25 --warmup 140 --data DIR --report report.json
```

## On a busy host

These are all the runs, of `f312e26` with seed 1, in the order that they ran. Delays are in ms, as p50 / p99 / p99.9 / max. The last column
is how long the machine's cores waited for the host's, in all.

| watched | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no | 0 | 6.59% | 14.09% | 1.51% | 111.6% | 179 / 358 / 391 / 486 | 177 / 351 / 386 / 486 | 73 / 69 | 11.39 | 250 / 1287 | 25 s |
| yes | 0 | 6.94% | 14.83% | 1.70% | 112.0% | 204 / 573 / 685 / 853 | 201 / 570 / 686 / 853 | 216 / 220 | 13.09 | 261 / 2225 | 230 s |
| no | 0 | 8.14% | 17.39% | 1.77% | 113.3% | 160 / 398 / 496 / 641 | 158 / 395 / 488 / 640 | 175 / 176 | 12.25 | 236 / 919 | 221 s |
| yes | 0 | 9.22% | 19.71% | 1.90% | 114.7% | 142 / 354 / 437 / 568 | 138 / 305 / 380 / 500 | 132 / 99 | 13.03 | 242 / 2379 | 188 s |
| no | 0 | 6.65% | 14.21% | 1.52% | 111.6% | 179 / 380 / 441 / 566 | 179 / 382 / 442 / 566 | 132 / 135 | 10.74 | 236 / 1136 | 129 s |
| yes | 0 | 6.72% | 14.36% | 1.60% | 111.8% | 184 / 390 / 470 / 613 | 181 / 375 / 413 / 576 | 119 / 107 | 11.85 | 241 / 2631 | 119 s |
| change of the median | | +4% | +4% | +11% | +0.4% | +3 / +3 / +7 / +8% | +2 / -2 / -7 / +2% | 0 / -21% | +14% | +3 / +109% | |

**These runs do not show that watching stays within a twentieth.** The unwatched runs differ among themselves by 23% in the byte
share, far more than what we look for. But all four shares were higher with watching in every pair, the message share by 5 to 12%.
Watching also took 0.8 to 1.7 cores, and doubled the memory of the largest process.

## On a quieter host

So we ran one more series, of `76849c6`, with `--seconds 20`.

| watched | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no | 0 | 6.57% | 14.05% | 1.50% | 111.5% | 186 / 355 / 402 / 490 | 184 / 354 / 395 / 466 | 73 / 68 | 12.76 | 243 / 1177 | 60 s |
| yes | 0 | 6.56% | 14.01% | 1.54% | 111.6% | 182 / 353 / 391 / 540 | 181 / 343 / 388 / 474 | 77 / 72 | 13.45 | 242 / 2172 | 25 s |
| no | 0 | 9.50% | 20.30% | 1.87% | 115.0% | 134 / 275 / 331 / 438 | 131 / 275 / 312 / 412 | 55 / 52 | 13.15 | 238 / 880 | 14 s |
| yes | 0 | 6.56% | 14.03% | 1.53% | 111.5% | 184 / 352 / 391 / 519 | 183 / 348 / 390 / 519 | 74 / 74 | 12.86 | 241 / 2459 | 26 s |
| no | 0 | 6.56% | 14.01% | 1.49% | 111.5% | 182 / 342 / 388 / 462 | 181 / 322 / 388 / 450 | 69 / 69 | 12.16 | 238 / 960 | 17 s |
| yes | 0 | 6.56% | 14.03% | 1.53% | 111.5% | 181 / 355 / 389 / 490 | 180 / 356 / 388 / 490 | 69 / 67 | 13.22 | 244 / 1597 | 18 s |
| change of the median | | 0% | 0% | +2% | 0% | 0 / +3 / +1 / +12% | 0 / +8 / 0 / +9% | +7 / +6% | +4% | +2 / +126% | |

- **Here the shares, the median delay and p99.9 stay within a twentieth.**
- **The worst delay does not.** It rose by 9%, and in one watched run 92 steady verdicts took over 500 ms; unwatched, none did. The
  steady p99 rose by 8%, though less than the unwatched runs differ. We did not measure the tools apart, so we cannot say which is to blame.
- The process that is asked is the one that grows: to between 1.1 and 1.4 GiB under steady load, and up to 2.4 GiB after it, presumably
  as the closing sends every open instance to its two followers.
- An `explain` took 0.2 s on average, a `find` 0.4 s, an overview 0.25 s, and a scrape 0.05 s.
- **Not explained:** three of the twelve runs, two of them unwatched, had a byte share of 8.1 to 9.5% rather than 6.6 to 6.9%, together
  with a lower median delay. None of the six runs in [first-version.md](first-version.md), with the default warm-up, did.

## The watcher

It takes `DIR`, starts before the benchmark, and lists each request's status and seconds. Only the last round of requests, as the
cluster stopped, went unanswered.

```bash
dir=$1
until [[ -f $dir/processes.json ]]; do sleep 0.2; done
mapfile -t urls < <(jq -r '.processes[] | "http://\(.host):\(.ports.http)"' "$dir/deployment.json")
api=${urls[0]}/v1
ask() { curl -s -H "Authorization: Bearer $(<"$dir/secrets/operator.token")" "$@"; }
timed() { ask -m 15 -w "$1 %{http_code} %{time_total} %{size_download}\n" -o /dev/null "${@:2}"; }
every() { while [[ -f $dir/processes.json ]]; do "${@:2}" & sleep "$1"; done; wait; }
broken() { grep '"broken".*"id".*}$' "$dir/followed" | tail -1 | jq -r "$1"; }
follow() { ask -N "$api/verdicts?follow=true&only=broken,undecided" >"$dir/$1"; }
scrape() { for url in "${urls[@]}"; do timed metrics "$url/metrics"; done; }
inquire() {
  local instance key
  instance=$(broken '"rule=\(.rule)&node=\(.node)&epoch=\(.epoch)&index=\(.index)"')
  key=$(broken '.trigger.id | @uri')
  [[ $instance ]] || return
  timed explain "$api/explain?$instance"
  timed find "$api/instances?key=$key"
}
until ask -f -o /dev/null "$api/overview"; do sleep 0.2; done
follow console &
follow followed &
timed catalog "$api/catalog"
every 3 timed overview "$api/overview" &
every 5 scrape &
every 5 inquire &
wait
```
