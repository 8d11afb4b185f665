# The figures, run by run

**Decision.** One script, `scripts/figures`, takes the [published figures](../docs/performance.md#method), and each commit is timed by its own lab. Today's lab cannot
speak to the released hosts, and the client is part of the cost. *Released* is `1453994`. Each section had a VM of its own.

## Losses, at `33c5398`

The first three sections are the published runs; the rest came before the data path, flow control and recovery were rebuilt. This VM was calm: its cores waited under 2 s a run.
Two Bodies were killed with the disk to themselves; then pause, term, effect and the idle rows shared it. Times are ms, leader first; a kill's second number leaves out the wait for an input.

| Row | Each loss |
|---|---|
| kill | 41/16.6 44/9.9 67/24.1 51/10.9 55/22.4 41/13.6 50/22.6 38/5.7 45/15.2 51/10.5 58/23.8 41/9.1 25/14.6 30/13.9 41/28.9 36/10.5 27/14.0 63/6.6 77/23.2 22/9.1 34/18.5 34/8.2 60/25.5 61/11.4 |
| kill, released | 72 43 59 68 43 94 88 44 39 41 60 59 49 46 51 40 42 83 73 50 45 44 62 68 |
| pause | 115 86 78 81 95 117 80 80 118 99 96 106 80 78 82 71 97 74 86 77 85 69 81 77 |
| pause, released | 222 214 232 200 226 207 231 231 225 207 220 204 225 203 222 225 225 207 236 210 225 209 223 228 |
| wifi-pause | 682 681 714 703 877 668 688 676 1240 500 890 668 687 671 769 663 761 668 889 676 413 659 919 679 |
| wifi-pause, released | 2060 2080 2634 2070 2305 2008 2134 2044 2232 1930 2130 2005 2226 2048 2137 1883 2463 2013 2486 2018 2063 2054 2117 2106 |
| idle-reader | 217 1 214 140 217 1 216 140 216 65 71 140 281 105 144 141 200 1 244 140 216 1 216 1 |
| idle-sender | 244 21 27 148 214 166 1 140 216 106 110 151 216 84 88 140 226 1 217 140 191 1 212 140 |
| far-kill | 820 694 585 510 787 679 688 635 586 521 581 625 |
| far-pause | 769 605 860 703 776 684 895 617 680 754 804 1014 |
| term, slowest delivery of each Body | 18 37 29 19 20 24; released 33 28 20 23 25 34 |

The effect's output was cut short here. Its eight kills took at most 230 ms, and its eight pauses 290.

## Cost and peak, at `76c35b9`

Cores waited 0.3 to 18 s a run, and 66 s in the others' second. Bodyline's home and quiet ran together, and then its sixty and peak. The others' peaks ran beside their home and quiet.

| Figure | Bodyline | Released | Floor | NATS |
|---|---|---|---|---|
| Two cores: p99, ms | 3.7, 3.3, 4.6 | 11.6, 10.2, 9.3 | | 20.7, 19.7, 19.2 |
| Hosts + client, µs | 88+15, 75+13, 94+16 | 101+38, 105+38, 97+37 | | 281+51, 283+51, 284+53 |
| Bytes to disk | 1,290, 946, 1,230 | 1,740, 1,742, 1,708 | | 3,302, 3,353, 3,474 |
| Home: p99, ms | 16.0, 15.4, 15.4 | 18.7, 18.2, 18.2 | 14.8, 14.7, 14.8 | 78, 176, 72 |
| 3 a second: % of a core | 2.1, 1.9, 1.7 | 5.9, 5.4, 5.2 | 1.0, 0.8, 0.9 | 4.3, 5.9, 4.1 |
| Switches a second | 176, 183, 168 | 1,089, 1,111, 1,104 | | 1,031, 1,064, 1,010 |
| Bytes an input | 1,536, 7,387, 6,412 | 14,629, 14,238, 14,238 | 1,170, 1,365, 1,170 | 39,595, 39,790, 39,985 |
| 60 Bodies: p99, ms | 42.5, 42.0, 49.2 | 80.9, 81.9, 80.9 | 22.5, 21.5, 22.8 | |
| With the client, µs | 19.0, 16.6, 14.4 | 22.8, 24.2, 23.3 | 4.2, 3.8, 3.9 | |
| Peak, thousands | 1,650, 1,650, 1,800 | 488, 488, 488 | 2,500, 2,500, 2,500 | 825, 825, 975 |
| Saved when twice that is asked | 1,412, 1,512, 1,805 | 699, 703, 698 | | 735, 769, 613 |

The floor was tried at 2, 2.5 and 3 million only. On two cores we ran it by mistake in its plain form, which sends everything through the leader and syncs on a thread: 183 to 316 µs, and a p99 of 2.2 to 7.4 ms.
So a calm VM ran two cores again at `1042c9c`, as µs / p99: 88/4.0 95/3.4 88/3.4; released 108/9.1 116/9.1 119/9.0; floor 64/1.8 65/1.7 65/1.6.
There `home-deep` gave 15.2, 15.4 and 15.4 ms, against 17.7, 17.7 and 17.4.

## Overload, effects and shapes, at `19921fc`

This VM was starved: cores waited 500, 279 and 42 s in Bodyline's runs of two minutes, and 474, 147 and 1 s in the released commit's. The ten shapes ran at once. Then overload, overload-kill, effect
and disk did, and then the three scenarios, all beside 500 idle Bodies. In the released commit's turn those were NATS's, and `wide` ran in place of effect and overload-kill.

| Figure | Bodyline | Released; its first run was lost |
|---|---|---|
| effect, killed | 330 290 250 230 300 280 230 20 250 230 20 250 270 250 20 250 230 230 230 20 250 230 230 20 | |
| effect, paused | 360 400 350 330 380 390 330 310 330 340 110 290 340 350 310 100 290 290 80 80 310 310 310 290 | |
| overload-kill | 1017 712 1035 1149 904 567 797 925 591 592 701 438 | |
| `fan-out`, thousands: peak / saved of 320 / of 640 | 37.5/44.5/29.0, 47.5/46.9/28.8, 55/55.7/35.7 | 27.5/19.2/19.1, 35/32.6/24.4 |
| Largest host then, MiB | 216, 181, 232 | 651, 711 |
| Bytes to disk after 30 s | 399, 447, 489 | 844, 820 |

| Shape: µs / p99 | Bodyline | Released |
|---|---|---|
| `reference` | 147/20 137/30 134/8.6 | 211/100 250/30 248/16 |
| `deep` | 157/15 162/24 117/6.1 | 227/106 256/38 218/13 |
| `wide` | 140/16 146/28 132/7.7 | 259/49 249/23 222/12 |
| `fan-in` | 145/16 170/27 142/7.5 | 214/61 269/21 259/12 |
| `fan-out` | 3638/12 3665/19 2516/5.2 | 8775/55 8122/18 5887/8.4 |
| `merges` | 162/23 212/28 126/8.6 | 239/73 301/23 301/13 |
| `mixed` | 176/20 207/35 218/12 | 300/114 326/28 440/21 |
| `custom` | 149/18 209/31 164/11 | 249/85 349/25 293/14 |
| `large-values` | 1522/83 1572/71 1353/45 | 2321/430 2275/156 2347/324 |
| `large-state` | 580/36 610/59 450/11 | 706/254 729/24 672/12 |

With 12.5 MiB waiting, a restart of all killed hosts took 424, 333 and 242 ms against 170, 177 and 122, and twice the CPU. That was not traced.
The row `idle` did not finish in 118 s for either system. The `big-` rows, `wifi-calm` and the other scenarios were not run again.

## Losses, at `598803f`

Recovery in ms, in order; the leader is lost first and then every other time. A kill's second number leaves out the wait for an input. An effect's losses are
of its own host, in steps of 10 ms. Fourteen Bodies ran at once, ten of them on one disk. The released commit had ten, and two of NATS beside them in two runs.

| Row | Each loss |
|---|---|
| kill | 75.5/22.1 46.7/7.5 42.4/28.4 41.8/11.9 44.8/19.4 70.3/12.7 37.8/28.7 66.8/7.7 40.1/27.8 36.6/10.2 102/26.8 29.1/17.4 37.4/20.8 37.7/14.1 44.0/25.0 45.8/7.8 51.6/27.4 116/18.0 36.4/36.1 26.6/10.1 66.2/22.3 28.9/10.1 47.1/18.9 36.4/13.1 |
| kill, released | 79.1 107 45.3 39.5 57.8 76.5 48.9 65.1 49.1 74.0 51.2 86.4 29.3 46.7 78.8 47.8 52.1 37.0 49.6 69.3 36.2 32.2 65.9 51.8 |
| kill, NATS | 6801 4804 7308 7330 6321 4749 5426 5842 4990 9122 4254 4144 4722 7063 7156 4736 6287 4818 5943 5730 |
| pause | 158 77.5 81.9 71.8 85.3 77.5 103 71.6 86.0 73.1 82.1 72.5 81.2 74.8 88.8 72.6 102 76.8 86.7 68.7 118 77.0 89.6 77.4 |
| pause, released | 235 206 224 208 231 212 222 229 228 208 232 208 228 207 242 209 228 215 226 226 222 202 238 203 |
| pause, NATS | 7323 6999 9057 4108 6477 4989 4424 5836 5790 5034 5563 6049 6893 6306 4401 5195 4416 4931 6022 5183 |
| wifi-pause | 790 777 698 670 714 680 883 1046 830 660 751 673 713 662 719 602 683 691 700 680 699 678 701 673 |
| wifi-pause, released | 2115 1932 2497 2076 2214 1975 2136 2072 2180 2068 2167 2048 2091 2016 2135 2070 2073 2149 2052 2028 1923 2019 2465 2045 |
| effect, killed | 230 20 230 220 230 20 230 230 230 230 230 230 230 20 20 20 20 230 230 20 230 230 230 230 |
| effect, killed, released | 1030 1030 1030 20 20 1010 1010 1030 1030 20 1010 1030 1010 20 20 1010 1020 1030 1030 1030 1030 1030 1030 1030 |
| effect, paused | 290 990 490 1340 80 520 1380 400 100 350 840 290 290 910 470 1160 80 510 1130 580 80 480 1150 390 |
| effect, paused, released | 1210 210 1830 450 1210 1210 1210 200 230 1520 1340 250 230 1570 1340 1270 1210 1210 210 1850 1210 1210 1220 1210 |
| idle-reader, slowest delivery | 93.9 146 415 142 97.6 144 227 140 79.1 140 291 147 79.1 142 227 141 225 140 444 143 232 166 439 141 |
| far-kill | 730 570 1052 710 833 642 818 611 730 1263 733 536 |
| far-pause | 691 882 1351 713 682 635 1365 611 1287 646 771 620 |
| term, slowest delivery | 21.2 15.0 30.5 8.8 16.8 20.1 14.1 12.7 29.8 9.8 22.3 12.3 14.7 13.5 15.0 12.0 16.0 9.7 15.5 7.4 18.3 12.3 21.0 10.1 |
| term, slowest delivery, released | 23.3 15.6 20.5 9.9 27.4 12.5 23.0 14.1 27.3 12.6 26.9 13.8 28.6 12.7 35.5 13.7 19.7 11.6 27.2 11.5 18.5 11.9 24.2 9.7 |

A killed leader costs 19 to 36 ms and a killed follower 8 to 18, so the two syncs of an election decide that miss. A run's first pause of an effect's host took
80 to 290 ms, and one of its later ones 840 ms or more in all six runs. Why was not traced.

## Cost and peak, at `5a9ec55`

| Figure | Bodyline | Released | Floor | NATS |
|---|---|---|---|---|
| Two cores: p50, ms | 2.3, 2.0, 2.3 | 5.8, 5.6, 6.0 | 1.1, 1.0, 1.0 | 10.1, 11.6, 12.7 |
| p99 | 7.3, 5.6, 6.7 | 10.6, 10.6, 11.1 | 1.9, 1.7, 1.9 | 16.4, 20.2, 22.5 |
| Hosts + client, µs | 107+17, 87+14, 102+17 | 104+39, 98+38, 114+42 | 60+17, 51+14, 54+15 | 282+50, 285+51, 283+54 |
| Bytes to disk | 1,149, 1,084, 1,041 | 1,702, 1,740, 1,738 | 277, 278, 278 | 3,780, 3,383, 3,177 |
| 60 Bodies: p99, ms | 41.0, 42.5, 42.5 | 88.1, 82.9, 82.9 | 24.4, 23.6, 23.6 | 1,458, 324, 598 |
| Hosts + client, µs | 16.8+3.4, 16.7+3.3, 19.4+3.7 | 17.9+7.8, 17.2+7.9, 17.8+7.9 | 2.3+0.6, 2.0+0.5, 3.2+0.7 | 28.9+6.5, 29.9+7.1, 23.2+6.5 |
| Peak, thousands | 713, 1,050, 713 | 413, 450, 450 | 2,000, under 2,000, 2,000 | 750, 825, 750 |
| Sent / saved when twice that is asked | 1,440/1,081, 2,121/945, 1,425/974 | 605/422, 680/542, 814/552 | | 1,299/291, 1,541/565, 1,332/387 |

With 60 Bodies the whole gain is the client's: the hosts cost what they did, for half the latency. The peak ran beside those 60 Bodies. The floor's search
began at 2 million. In the two low searches Bodyline saved all but 1% of 900,000 a second, and still failed the rule.

One earlier run, before credit's window was narrowed for floods, peaked at 1,125,000. Offered 13 times its peak of 50,000 on `fan-out`, it then saved 34,000, which misses
the target; the released commit saved 23,000 with a peak of 37,500. Neither made a needless plan.

## Home, a quiet house and other shapes, at `4e9f498`

This VM's cores waited for the machine's for 140 to 450 s in each run of about a minute. The runs are kept as they came. One run on a calm VM, at an earlier
commit, gave a p99 of 17.4 ms at home, and 1.9% of a core and 212 switches at 3 a second; the released commit gave 18.2, 4.9% and 1,080.

| Figure | Bodyline | Released | Floor | NATS |
|---|---|---|---|---|
| Home: p99, ms | 34.8, 17.9, 33.3 | 21.2, 50.7, 66.6 | 25.7, 15.9, 20.7 | 77.8, 150, 103 |
| Deep | 32.8, 17.7, 30.2 | 22.8, 59.9, 63.5 | | |
| 3 a second: % of a core | 2.6, 2.4, 2.8 | 5.9, 8.0, 7.6 | 0.8, 0.8, 0.8 | 4.9, 7.1, 5.4 |
| Switches a second | 192, 189, 209 | 1,072, 1,065, 1,075 | 63, 61, 63 | 1,046, 1,166, 1,082 |
| Bytes an input | 1,536, 2,170, 1,926 | 14,238, 18,334, 14,238 | 1,385, 1,144, 1,144 | 39,595, 43,496, 39,985 |

| Shape: µs / p99 | Bodyline | Released |
|---|---|---|
| `reference` | 135.7/36.4 153.8/18.4 130.1/27.1 | 207.3/80.9 199.1/75.8 229.0/34.3 |
| `deep` | 133.3/30.5 140.0/16.0 128.8/24.3 | 227.7/115 223.2/63.0 237.7/33.8 |
| `wide` | 167.3/37.9 159.5/17.2 161.1/27.9 | 240.1/55.3 240.0/87.0 241.0/24.3 |
| `fan-in` | 181.0/36.4 134.8/16.9 174.9/24.3 | 230.6/74.8 229.7/65.5 254.4/32.8 |
| `fan-out` | 4632/30.7 2990/10.8 4567/21.0 | 8182/62.0 9119/46.1 8294/29.7 |
| `merges` | 179.9/35.3 149.5/18.9 206.6/27.6 | 251.4/74.8 235.6/82.9 264.6/35.3 |
| `mixed` | 172.4/37.9 166.1/15.6 180.0/37.4 | 264.4/102 259.6/71.7 340.4/53.2 |
| `custom` | 204.6/48.1 204.9/18.2 179.7/33.3 | 262.2/115 278.0/81.9 280.2/37.4 |
| `large-values` | 1639/104 1373/24.6 1804/81.9 | 1956/119 2288/303 2004/66.6 |
| `large-state` | 567.6/37.9 456.8/16.6 536.2/33.3 | 704.9/119 689.7/75.8 717.3/68.6 |

The released commit's first run of the scenarios gave nothing within the 50 s that it was allowed.

| Phase: seconds / MiB / slowest small value | Bodyline | Released |
|---|---|---|
| `state`: store 256 MiB | 10.86/184/440 8.16/219/172 8.53/201/503 | 19.77/184/105 18.38/201/118 |
| `state`: update 20,000 keys | 2.43/304/488 2.20/308/358 2.32/283/397 | 2.60/477/179 2.70/403/106 |
| `state`: a holder joins | 9.10/175/48 7.00/174/46 9.49/173/55 | 4.72/299/26 6.96/209/35 |
| `state`: backup | 2.00/151/34 1.86/147/37 1.68/153/22 | 1.56/223/18 1.49/158/17 |
| `far-state`: store 250,000 keys | 2.03/153/264 1.57/184/193 1.96/155/207 | 8.36/168/124 6.78/171/72 |
| `backlog`: queue 256 MiB | 8.89/197/278 6.59/187/162 7.41/229/237 | 17.06/141/74 14.79/138/73 |
| `backlog`: drain it | 6.41/223/213 5.28/202/163 6.14/225/205 | 3.70/444/101 4.38/428/122 |
| `timers`: set 25,000 | 0.30/52/161 0.24/54/156 0.26/65/142 | 0.26/56/138 0.08/46/51 |
| `values`: 32 MiB in values of 1 KiB | 1.93/145/423 1.53/155/243 2.10/144/576 | 3.61/116/100 1.83/140/33 |
| `values`: in values of 16 MiB | 1.55/211/356 0.93/251/123 0.86/237/163 | 1.41/341/135 1.36/391/165 |
| `values`: the leader is killed among those | 3.10/317/195 2.42/285/127 2.39/276/195 | 7.84/551/173 8.25/558/258 |

## Interfaces, overload and bad Wi-Fi, at `c5e556f`

These ran at once. Six runs of 100 s on bad Wi-Fi had no needless replan, and a p99 of 446, 344, 340, 418, 389 and 332 ms. Two searches on `fan-out` found
peaks of 40,000 and 47,500. Offered 320,000, they saved 39,100 and 42,100; offered 640,000, 37,500 and 32,800. No host passed 216 MiB.

| Job, ms | Bodyline | Released |
|---|---|---|
| `send`, 60,000 small | 151 144 167 | 219 261 217 |
| `recv`, the same | 276 208 181 | 182 221 206 |
| `send`, 400 of 16 KiB | 271 180 176 | 377 434 364 |
| `recv`, the same | 124 135 154 | 97 79 103 |
| `send`, 3 of 4 MiB | 466 281 237 | 557 370 418 |
| `recv`, the same | 290 258 150 | 263 318 161 |
| HTTP send and watch, 60,000 small | 187 184 201 | 255 211 210 |
| HTTP, 400 of 16 KiB | 193 158 173 | 316 333 324 |
| Go client, there and back, 60,000 small | 114 119 135 | 176 166 171 |
| Go client, 3 of 4 MiB | 344 242 306 | 601 643 503 |
| `init` and `run` | 200 157 157 | 173 149 127 |
| `deploy`, 3 components | 64 59 63 | 53 56 48 |
| `deploy`, 403 components | 357 338 405 | 266 270 269 |
| A host joins 12.5 MiB | 174 159 191 | 138 145 150 |
| All killed, until a value is read | 183 149 133 | 169 145 186 |

## Not measured then

The row `idle` was run once, as nine sets of 500 Bodies on two cores each. That outlasted the time allowed, and its results were lost. `big-kill`, `big-pause` and
`overload-kill` were not run, and the VM had no MQTT broker.

## The first version

Commit `bc550b5bc3e1faa7fc5ad3bd1ed32596fe0a8335` was not run again. These are from other VMs: [under its own lab](baseline.md), and under a later client and checker.

| Figure | Its own lab | The later one |
|---|---|---|
| Recovery, killed, ms | 56 (80) | 43 (158) |
| Recovery, silent, ms | 308 (344) | 874 (2,045) |
| Two cores: p99, ms, and CPU, µs | 22.4, 353 | 20.7, 345 |
| Home: p99, ms | 23.9 | 21.5 |
| 60 Bodies: p99, ms, and CPU, µs | | 975, 75 |
| Peak, thousands | 188 | 475 |
| Bytes to disk an input, two cores | 4,050 | |
| 500 idle Bodies, cores | | 0.53 |

## What the fixes cost, at `fa5924f`

`e2db8f3` and the fixed code took turns, three times, on a VM that ran nothing else. Its cores waited 3.7 s in the first run of `e2db8f3`, and under 0.5 s in the rest.

| Row | `e2db8f3` | Fixed |
|---|---|---|
| Two cores: p50/p99, ms | 2.0/3.7, 1.8/3.0, 1.9/3.2 | 2.1/5.1, 2.0/3.3, 1.9/4.6 |
| CPU of hosts + client, µs | 82.2+14.1, 74.4+12.6, 73.6+12.1 | 87.6+19.4, 81.6+17.1, 80.7+17.6 |
| Kills, ms: median and worst of 24 | 46, 140 | 40, 114 |
| Pauses, likewise | 80, 93 | 82, 115 |
| Peak, and the largest host's MiB there | 1,800,000; 337, 347, 341 | 1,800,000; 359, 368, 375 |

Hosts take about a tenth more CPU, which [origins](order.md#what-it-costs) may explain, and the client two fifths more, which may be the goroutine that now runs `Handle`. Neither was profiled.
The `mixed` workload, whose paths meet, makes 7,006 allocations for a wave of 1,000 values where it made under 20.

## The same at `3a549c1`

This VM was not quiet: its cores waited 31, 75 and 22 s in the runs of `e2db8f3`, and 42, 35 and 7 s in the others. So only the ratios say much.

| Row | `e2db8f3` | Fixed |
|---|---|---|
| Two cores: p50/p99, ms | 2.0/3.3, 2.2/4.6, 2.2/5.4 | 2.1/4.3, 2.4/4.6, 2.4/5.1 |
| CPU of hosts + client, µs | 81.8+13.6, 100.0+17.0, 104.6+18.2 | 92.7+20.0, 107.6+22.2, 120.6+24.6 |
| Kills, ms: median and worst of 24 | 50, 106 | 45, 77 |
| Pauses, likewise | 83, 108 | 85, 125 |
| Peak, thousands a second | 1,125, 1,350, 1,425 | 1,500, 1,425, 1,650 |

CPU is 11 to 18% above `e2db8f3`'s in each pair, much as before. The higher peak is likely the noise: nothing was done for it.

## The same at `6c00d11`

This VM was quiet: its cores waited 3.7 s in the first run of `e2db8f3`, and at most 1.2 s in the rest.

| Row | `e2db8f3` | Fixed |
|---|---|---|
| Two cores: p50/p99, ms | 2.1/4.4, 1.8/3.2, 1.9/3.2 | 2.2/3.5, 1.9/3.2, 2.0/4.7 |
| CPU of hosts + client, µs | 92.2+14.1, 72.0+11.8, 75.1+11.9 | 87.7+18.7, 79.9+16.2, 92.5+18.4 |
| Kills, ms: median and worst of 24 | 41, 144 | 49, 109 |
| Pauses, likewise | 82, 98 | 84, 134 |
| Peak, thousands a second; the largest host's MiB there | 1,650 each; 343, 360, 352 | 1,425, 1,425, 1,500; 287, 282, 283 |

The peak is 14% lower, in a fifth less memory. At `3a549c1` it was not lower, and took as much memory as `e2db8f3`, so that is most likely the price of [the smaller peak of a backlog](bugs/backlog-peak-memory.md).

## The same at `13597d2`

The cores waited 132 s in the first run of `e2db8f3`, and at most 1.9 s in the rest. Both commits were slower than on the last VM.

| Row | `e2db8f3` | Fixed |
|---|---|---|
| Two cores: p50/p99, ms | 2.3/4.7, 1.9/3.3, 2.1/5.2 | 2.2/7.4, 2.3/5.2, 2.2/4.7 |
| CPU of hosts + client, µs | 108.5+20.7, 82.4+12.9, 89.9+14.6 | 105.4+21.9, 101.5+21.0, 94.4+20.9 |
| Kills, ms: median and worst of 24 | 52, 83 | 54, 88 |
| Pauses, likewise | 83, 104 | 80, 94 |
| Peak, thousands a second; the largest host's MiB there | 1,500, 1,650, 1,500; 329, 341, 322 | 1,350, 1,275, 1,275; 300, 318, 309 |

At the medians the peak is 15% lower and CPU 17% higher, much as before.

## Earlier comparisons

The manual had these until a quiet run of `64583b14` beside `5e5ee99` replaced them.

### Since `5e5ee99`

Commit `8e9b9d48` and the few before it ran beside `5e5ee99` on six cores of a busy VM, so only the ratios count. Each figure is one short run of `bodylab bench`.

| Figure | Now | `5e5ee99` |
|---|---|---|
| Two cores: CPU an input, µs | 144; 160 | 142; 154 |
| Two cores: p99, ms | **14; 14** | 12; 11 |
| 150,000 inputs a second: CPU an input, µs | 6.1; 6.9 | 6.1; 6.8 |
| Offered 1.5 million a second: the same | **3.1; 3.1** | 2.8; 3.0 |
| 12 Bodies: the same | 25 | 27 |
| Recovery, killed, ms, median of six | **57; 64** | 52; 42 |
| The largest host's memory, MiB | **50 to 58** | 44 to 46 |

Those in bold may be worse, and need a quiet machine to tell. Memory has grown for certain: about 1.3 MiB in the heap, and the rest in pages of a larger program file.

### Since `e2db8f3`

Three runs of each commit in turn on one 32-core VM, with 24 losses of each kind: `scripts/figures --runs 1 . two-cores kill+kill+pause+pause peak`.
*Now* is `13597d2`.

| Figure | Now | `e2db8f3` |
|---|---|---|
| Recovery, killed, ms | 54 (88) | 52 (83) |
| Recovery, silent, ms | 80 (94) | 83 (104) |
| Two cores: p99, ms | 5.2 (7.4) | 4.7 (5.2) |
| Two cores: CPU an input, µs | 123 (127) | 105 (129) |
| Peak, thousands of inputs a second | 1,275 (1,275) | 1,500 (1,500) |
| The largest host at that peak, MiB | 309 (318) | 329 (341) |


## Every target, at `e2db8f3`

*Released* is commit `1453994`, and *NATS* is the [hand-tuned layout](../bench/README.md). The *floor* is a
prototype, not in this repository, with Raft, TLS and synced logs but no faults, plans or general types. A dash was not measured.

| Figure | Target | Bodyline | Released | Floor | NATS | |
|---|---|---|---|---|---|---|
| Recovery, killed, ms | worst 100 | 43 (77) | 51 (94) | – | 5,842 (9,122) ‡ | met |
| The same without the wait for an input | 15 | 14 (29) | – | – | – | met, but **leaders take 23** |
| Recovery, silent, ms | 100 (200) | 82 (118) | 223 (236) | – | 5,790 (9,057) ‡ | met |
| The same on bad Wi-Fi | 750 (1,500) | 682 (1,240) | 2,075 (2,634) | – | – | met |
| An effect, killed, ms † | 250 more | 230 (330) | 1,030 (1,030) ‡ | – | – | met at the median |
| An effect, silent, ms † | 250 more | 310 (400) | 1,210 (1,850) ‡ | – | – | met at the median |
| An idle reader, silent, ms from the next value | 250 | 141 (281) | – | – | – | **missed** in 1 of 24 |
| An idle sender, likewise | 250 | 140 (244) | – | – | – | met |
| Recovery with round trips of 100 ms, killed or silent, ms | 2,500 | 686 (1,014) | – | – | – | met; [exceptions](../docs/promises.md) |
| Slowest delivery as a host leaves or returns, ms | 50 | worst 37 | worst 34 | – | worst 8,068, returns only ‡ | met |
| The same with 1 GiB of state | 50 | – | – | – | – | **missed** in [one earlier run](recovery.md#leaving-and-returning-with-much-state): 277 |
| Needless replans in 10 minutes of bad Wi-Fi | 0 | – | – | – | – | none [at an earlier commit](figures.md) |
| The same in overload, but only three searches of a minute † | 0 | 0 | 0 | – | – | none seen |
| Two cores: p99, ms | 3 | 3.6 (4.6) | 9.2 (11.6) | 1.7 (1.8) | 20 (21) | **missed** |
| Two cores: CPU an input, µs | 90 | 91 (109) | 126 (143) | 65 (65) | 333 (337) | **missed** |
| Home conditions: p99, ms | 16 | 15.4 (16.0) | 18.2 (18.7) | 14.8 (14.8) | 78 (176) | met |
| The same, ten times as deep | 16 | 15.4 (15.4) | 17.7 (17.7) | – | – | met |
| 60 Bodies: CPU an input, µs | 6 | 17 (19) | 23 (24) | 3.9 (4.2) | 35 (37) ‡ | **missed** |
| 60 Bodies: p99, ms | 40 | 43 (49) | 81 (82) | 23 (23) | 598 (1,458) ‡ | **missed** |
| Peak, thousands of inputs a second | 2,000, and twice NATS | 1,650 (1,650) | 488 (488) | 2,500 (2,500) | 825 (825) | **missed**, though twice NATS |
| Offered twice the peak: % of it saved | 90 | 92 (86) | 143 (143) | – | 89 (63) | met in 2 of 3 |
| Offered 6 to 9 times the peak of `fan-out` † | 90 | 101 (99) | 70 and 93 | – | – | met |
| Offered 12 to 17 times † | 90 | 65 (61) | 69 and 70 | – | – | **missed** |
| Recovery, killed, at 3 to 4 times that peak, ms † | 5,000 | 755 (1,149) | – | – | – | met, in 12 losses |
| Bytes to disk an input, at 5,000 a second, after 30 s † | 500 | 447 (489) | 820 and 844 | – | – | met |
| The same in a new Body's first seconds | 500 | 1,230 (1,290) | 1,740 (1,742) | 277 (278) | 3,353 (3,474) | **missed** |
| The same at 3 a second | 2,000, or a block for each holder | 6,412 (7,387) | 14,238 (14,629) | 1,170 (1,365) | 39,790 (39,985) | **over 2,000**; under three blocks |
| At 3 a second: hosts' CPU, % of a core | 1.5 | 1.9 (2.1) | 5.4 (5.9) | 0.9 (1.0) | 4.3 (5.9) | **missed** |
| At 3 a second: context switches a second | 150 | 176 (183) | 1,104 (1,111) | 63 (63) ‡ | 1,031 (1,064) | **missed** |
| 500 idle Bodies | a twentieth of NATS | – | – | – | – | **missed** in [one earlier run](idle.md#cpu): a seventeenth |
| The largest host's memory, MiB | 50 | 46 (47) | 39 (42) | 21 (21) | 44 (44) | met |
| The same under a backlog of 256 MiB † | 128 | 152 (163) | 423 (528) | – | – | **missed** |

† Beside other heavy rows, on a VM whose cores were often taken by other tenants. ‡ From earlier runs on another VM.

The systems took turns, three times; latency and CPU on two cores are of six runs on two VMs, with NATS on the slower, where Bodyline took 3.7 ms and 103 µs, and the floor on the faster. Steady runs last 4 to 7 s, so they say little about rare stalls. Recovery is over 24 losses of each kind, half of them of the
leader; NATS had 20. The peak is the highest rate with nothing refused, p50 within 200 ms and p99 within 1 s, on 16 cores with files in memory.

Rows joined by `+` ran at once, on cores of their own but one disk, which slows their syncs. Two cores had the VM alone, and the kills shared the disk only with each other.
Bad Wi-Fi, the long round trips and overload had files in memory.

## Beside `5e5ee99`, at `7c093fb0`

This and `5e5ee99` took three turns on one quiet 32-core VM, with 24 losses of each kind: `scripts/figures --runs 1 . two-cores kill+kill+pause+pause+quiet sixty+peak`.

| Figure | Target | Now | `5e5ee99` |
|---|---|---|---|
| Recovery, killed, ms | | 48 (82) | 40 (84) |
| The same for a leader, without the wait for an input | 10, **missed** | 25 (44) | 23 (28) |
| Recovery, silent, ms | 50 (100), **missed** at the median | 73 (100) | 83 (99) |
| Worst pause as those hosts return, ms | 50 | 31 | 33 |
| Two cores: p99, ms | 2.5, **missed** | 4.1 (4.3) | 3.9 (4.9) |
| Two cores: CPU an input, µs | 80, **missed** | 110 (129) | 108 (124) |
| The largest host's memory, MiB | 50, **missed** | 57 (57) | 45 (46) |
| 60 Bodies: p99, ms | 40, **missed** | 50 (52) | 46 (47) |
| 60 Bodies: CPU an input, µs | 6, **missed** | 20 (21) | 20 (21) |
| 60 Bodies: bytes to disk an input | no more, **missed** | 351 (374) | 226 (228) |
| At 3 inputs a second: hosts' CPU, % of a core | 1.5, **missed** | 2.0 (2.4) | 1.8 (2.1) |
| The same: bytes to disk an input | no more, **missed** | 3,218 (3,462) | 1,536 (6,437) |
| Peak, thousands of inputs a second | 2,000, **missed** | 1,425 (1,350) | 1,350 (1,350) |
| The largest host at that peak, MiB | | 295 (302) | 316 (320) |

A silent host is given up sooner. Memory has grown, mostly by pages of a larger program file. More is written too, since slow connections and the start of a flood keep [traces](../docs/traces.md#cost). The other differences are about as large as those between runs.

## The figures of format 4

[The manual](../docs/performance.md) has the tables. They come from these runs, each of three turns on a 32-core VM of its own.

| Figures | Commit | Beside | Seconds that the VM's cores waited for their host, in each turn |
|---|---|---|---|
| One Body, devices, and once each 1 GiB of state and idle clients | `20315944` | `5e5ee99`, RabbitMQ, NATS | 1, 59 and 16; the release's 1, 308 and 38 |
| NATS, and two cores | `18963c24` | `bc550b5` | 108, 15 and 8; the first version's 568, 8 and 18 |
| Other conditions, shapes and bulk work | `a1bd16d9` | `5e5ee99` | 181, 0 and 1; the release's 875, 2 and 0 |

The rate of webhooks (30,000 a second), the bursts and the gaps were not taken again after `7c093fb0`.

- **Four seconds on two cores cannot show a difference of a tenth.** The same code took 93, 139 and 119 µs. An earlier 16% between two commits was blamed on traces for that reason. In runs of 30 s, four at once, builds without a tracer took 110, 108 and 126 µs in turn, and those with one 99, 124 and 120. Both wrote about 450 bytes an input.
- **Draining a backlog takes more memory than it did:** 169, 217 and 194 MiB against 145, 164 and 153. We did not find out why.
- **With 60 Bodies the first version delivered nothing in the measured seconds.**

## After the cheaper input

The device path's first table, the first table of one Body and the co-op's second run are from `3b9212d0`. Its three turns waited 49, 24 and 0 s for their vCPUs, and those of `5e5ee99` 1, 29 and 1 s. NATS's column for one Body, webhooks' rate and the bursts were not taken again.

- **The peak fell by a fifth,** in quiet and in disturbed turns alike, while the host's memory there fell from 323 to 222 MiB. That points to [the changes for a backlog's memory](backlog-memory.md), but it is a guess. Nobody had timed the peak after each change.
- **The co-op's first run met its target, and the second did not.** One return paused crowded homes for 1.3 s, and bystanders for 0.8. One run had not been enough to call it met.
- Seeds 12,000,001 to 12,100,000 of the simulator had no loss or fork, and 30 late recoveries.

## Other shapes, bulk work and interfaces

`scripts/figures . shape-deep`, and so on. Medians of three runs, on 3 cores each:

| Shape | Inputs a second | CPU an input, µs | p99, ms | Bytes to disk an input |
|---|---|---|---|---|
| `reference` | 5,000 | 137 | 9.9 | 1,240 |
| `deep` | 5,000 | 144 | 6.3 | 710 |
| `wide` | 5,000 | 118 | 11 | 1,079 |
| `fan-in` | 5,000 | 141 | 7.6 | 1,179 |
| `fan-out` | 100 | 2,924 | 5.5 | 16,650 |
| `merges` | 5,000 | 170 | 8.8 | 1,300 |
| `mixed` | 5,000 | 183 | 16 | 2,090 |
| `custom` | 5,000 | 169 | 14 | 1,772 |
| `large-values` | 500 | 1,642 | 59 | 15,854 |
| `large-state` | 2,000 | 467 | 12 | 32,861 |

`scripts/figures . scale-state`, and so on, runs `bodylab scale` at a quarter of its size, on 6 cores. Meanwhile 200 small values a second take a path of their
own. Cells are the range of three runs.

| Phase | Seconds | Largest host, MiB | Slowest small value, ms |
|---|---|---|---|
| `state`: store 256 MiB | 6.3–12.5 | 155–160 | 48–91 |
| `state`: update 20,000 keys | 1.7–2.6 | 214–225 | 70–82 |
| `state`: a holder joins | 3.7–6.7 | 136–150 | 20–30 |
| `state`: backup | 1.4–2.6 | 133–140 | 15–19 |
| `backlog`: queue 256 MiB | 5.1–10.4 | 134–148 | 41–64 |
| `backlog`: drain it | 3.5–5.9 | [See Performance](../docs/performance.md#under-other-conditions) | 56–84 |
| `values`: 32 MiB in values of 1 KiB | 0.9–2.3 | 93–99 | 25–50 |
| `values`: in values of 64 KiB | 0.9–2.4 | 100–104 | 26–56 |
| `values`: in values of 16 MiB | 0.7–1.1 | 202–229 | 106–142 |
| `values`: the leader is killed among those | 2.3–3.6 | 220–286 | 108–161 |

`bodylab wide --factor 0.2`, on 10 cores. These are medians of three runs of an earlier release, and have not been measured again. `send`, `recv` and MQTT were not timed.

| Job | ms |
|---|---|
| HTTP send and watch, 3 of 4 MiB | 319 |
| Go client, there and back, 60,000 small | 186 |
| Go client, 400 of 16 KiB | 210 |
| Go client, 3 of 4 MiB | 246 |
| `deploy`, 403 components | 278 |
| A host joins 12.5 MiB | 152 |
| All killed, until a value is read | 139 |
| The same with 12.5 MiB waiting | 333 |

## As published for `64583b14`

The figures below are of earlier commits on quieter machines, the first from just before release `776ca872`. *First version* is commit `bc550b5`, from before any tuning, and *NATS* is the [hand-tuned layout](../bench/README.md). A dash was not measured.

| Figure | Target | `64583b14` | `5e5ee99` | First version | NATS |
|---|---|---|---|---|---|
| Recovery, killed, ms | | 45 (92) | 50 (115) | 53 (157) | 5,489 (14,405) |
| The same for a leader, without the wait for an input | 10, **missed** | 21 (36) | 21 (35) | – | – |
| Recovery, silent, ms | 50 (100), **missed** | 60 (101) | 80 (122) | 387 (2,256) | 5,228 (8,300) |
| Worst pause as those hosts return, ms | 50 | 26 | 29 | – | – |
| Two cores: p99, ms | 2.5, **missed** | 5.2 (10) | 6.0 (7.6) | 16 (22) | 24 (639) |
| Two cores: CPU an input, µs | 75, **missed** | 124 (130) | 128 (142) | 352 (359) | 334 (334) |
| The largest host's memory, MiB | 50, **missed** | 54 (54) | 47 (47) | 52 (52) | 44 (45) |
| 60 Bodies: p99, ms | 40, **missed** | 49 (54) | 50 (52) | overloaded | 463 (762) |
| 60 Bodies: CPU an input, µs | 6, **missed** | 16 (18) | 19 (23) | overloaded | 40 (41) |
| 60 Bodies: bytes to disk an input | no more, **missed** | 242 (253) | 227 (231) | overloaded | 788 (845) |
| At 3 inputs a second: hosts' CPU, % of a core | 1.5, **missed** | 2.2 (2.4) | 1.8 (2.1) | 9.1 (15) | 4.4 (4.4) |
| The same: bytes to disk an input | no more, **missed** | 3,218 (8,728) | 1,609 (2,511) | 48,957 (50,127) | 40,180 (40,375) |
| Peak, thousands of inputs a second | 2,000 and twice NATS, **missed** | 1,125 (825) | 1,425 (1,125) | 163 (119) | 1,050 (825) |
| The largest host at that peak, MiB | | 222 (223) | 323 (329) | – | 270 (282) |

A recovery includes the wait for an input on the quietest path. In one of the three runs of 60 Bodies, they made 93 needless plans, which is about what [one host's stall of 150 ms](recovery-steps.md) causes.
The peak was a fifth lower than that of `5e5ee99`, probably because of [a collector setting](collector.md) that has since changed.
Memory has grown since `5e5ee99`, mostly by pages of a larger program file. A quiet Body writes more, because it keeps [traces](../docs/traces.md#cost).

| Figure | Target | `64583b14` | `5e5ee99` |
|---|---|---|---|
| Recovery, silent, on bad Wi-Fi, ms | 750 (1,500) | 709 (1,132) | 724 (890) |
| Recovery with round trips of 100 ms, killed or silent, ms | 2,500 | 674 (1,147) | 708 (1,120) |
| An idle reader's host goes silent, ms from the next value | 250, **missed** at worst | 182 (285) | – |
| An idle sender's, likewise | 250 | 186 (216) | – |
| Worst pause as a host leaves, ms | 50, **missed** | 55 | 117 |
| The same with 1 GiB of state, in seven losses | 50, **missed** | 66 | – |
| A home's links and disks: p99, ms | 16, **missed** | 18 (22) | 20 (111) |
| The same, with paths ten times as deep | 16 | 16 (21) | 18 (83) |
| The largest host under a backlog of 256 MiB, in MiB | 128, **missed** at worst | 115 to 128 (169), on a [busy machine](backlog-memory.md) | 153 (164) |

| Burst | Time, s | Other devices' p99, ms | | Tenfold: s; p99; MiB |
|---|---|---|---|---|
| 1,000 connections | 0.26 | 43 (44) | met | 2.5; 356; 192 |
| Retaining 20,000 topics | 0.32 | 46 (61) | met | 3.2; 100; 133 |
| Reading them by one filter | 0.24 | 48 (52) | met | 1.7; 50; 133 |
| 50,000 messages to a reader | 0.51 | 57 (78) | met | 4.9; 14; 95 |
| The same to a subscriber that reads nothing | 0.34 | 8 (9) | met | 4.5; 79; 117 |
| 20 payloads of 2 MB | 0.64 | 90 (95) | met | 4.5; 58; 113 |
| 1,000 webhooks at once, on four shared cores with no memory limit | 0.05 | 52 (62) | met, and none was refused | |

After all six MQTT bursts, the largest host had peaked at 119 MiB, against a target of 128.
The larger crowd had no memory limit, and was of 9,000, since 10,000 are past [one user's limit](../docs/broker.md#limits) with 20,000 open files.

## Beside `3b4e5495`

Several benchmarks shared one VM, each on cores of its own. They shared its disk too. Each version ran under its own lab, except that today's lab timed every house and every device.

### The reference, at `2a556465`

| Recovery, ms; the leader is lost first, and then every other time | Each loss |
|---|---|
| Killed | 55 47 64 62 77 59 83 54 39 46 44 69 30 86 47 38 39 44 26 34 51 60 34 58 |
| `3b4e5495` | 65 28 42 83 61 39 84 44 32 70 43 41 31 110 42 42 68 70 56 61 54 38 34 32 |
| `bc550b5` | 49 28 40 44 85 41 68 37 56 46 37 52 56 73 166 36 66 43 56 52 89 42 71 39 |
| NATS | 6188 7699 4108 5302 7629 4452 5027 5205 7331 6337 6906 8114 |
| A killed leader, without the wait for an input | 25 22 16 22 21 21 27 17 19 22 17 17 |
| `3b4e5495` | 13 20 12 19 22 17 21 21 30 18 18 15 |
| Silent | 53 41 59 58 56 65 59 57 59 52 58 54 51 46 50 56 54 57 64 64 56 46 63 78 |
| `3b4e5495` | 52 43 58 59 80 58 88 68 51 70 61 76 52 80 98 44 83 55 66 58 70 60 53 70 |
| `bc550b5` | 448 295 2054 360 399 285 2044 724 410 288 2051 309 850 285 2044 346 415 303 2076 290 410 286 2073 292 |
| NATS | 5770 8068 4949 6563 4686 4668 4391 6819 6588 8462 6031 7908 |

All hosts were up for 4 s before each loss, and not the usual 6. The medians of a kill differ by less than the wait for an input varies.

| Figure | Now | `3b4e5495` | NATS |
|---|---|---|---|
| Peak, thousands | 1,275; 1,275; 1,425 | 1,050; 975; 1,125 | 488; 450; 450 |
| The largest host then, MiB | 235; 233; 230 | 246; 229; 232 | 168; 174; 182 |
| 60 Bodies: p99, ms | 44; 51; 104 | 49; 53; 40 | 319; 332 |
| CPU an input, µs | 15.3; 15.4; 15.3 | 15.4; 13.8; 15.3 | 37.2; 36.8 |
| Bytes to disk an input | 230; 235; 219 | 245; 246; 231 | 816; 811 |
| Needless plans | 83; 80; 80 | 61; 80; 87 | |
| Refilling 1 GiB on cards, s | 25.8; 24.7; 24.4 | 289 | |
| Devices: highest rate | 35,000; 45,000; 37,500 | 40,000; 40,000; 37,500 | |
| At 1,000 a second: p99, ms; CPU, µs | 3.1, 2.8, 3.8; 775, 739, 798 | 3.6, 2.8, 3.0; 832, 751, 740 | |

Four runs of 150 s on bad Wi-Fi had no needless plan, and a p99 of 397, 471, 426 and 418 ms. The first version's peak was 206,250 three times, on a second VM. Its 60 Bodies were not run again.
NATS's peak was under half of what it has been, and why was not traced. The needless plans among 60 Bodies were not traced either. They came in every run, where they once came in one of three.

### With the VM full

This and the next section have [three small changes](misses.md#what-was-gained), on `38806edc` here and on `d51a3a60` there. *Before* is without them.
Up to eight benchmarks ran at once. **Today's build always went first, while the VM was busiest,** which spoils the first six rows. They were taken again.

| Figure | Now | Before | `3b4e5495` |
|---|---|---|---|
| House: p99, ms | 19; 16; 19 | 24; 16; 37 | 42; 26; 55 |
| 1,400 components: p99, ms | 39; 96; 68; 84 | 73; 57; 31; 50 | 36; 44; 31; 56 |
| Highest rate | 15,000; 13,750; 22,500 | 22,500; 15,000; 17,500 | 13,750; 16,250; 20,000 |
| 20 wildcards | 11,875; 9,375; 11,875 | 9,375; 11,250; 10,625 | 4,375; 4,688; 5,625 |
| Two cores: p99, ms | 7.0; 5.5; 4.5 | | 7.4; 4.0; 4.7 |
| Two cores: CPU, µs | 127; 124; 125 | | 124; 115; 109 |
| Windows of 5 s, in steps of 15 s | 4,688; 7,500; 6,875 | | 4,375; 4,688; 4,375 |
| Cards: p99, ms, three times for each of three seeds | 100, 89, 93; 90, 88, 90; 88, 91, 83 | | 266; 373; 786 |
| The leader's stall, ms | 84; 91; 92 | | 1,047; 1,043; 1,060 |
| The worse follower's stall | 66; 73; 93 | | 69; 93; 93 |
| A refill, s | 5.9; 5.9; 5.9 | | 39; 40; 40 |
| Deploys, ms | 103, 94, 72; 104, 85, 92; 108, 129, 102 | | 323, 237, 235; 252, 244, 254; 266, 228, 221 |
| A quiet home's timers: p99, ms | 3.0; 3.1; 4.4 | | 53; 53; 53 |
| Its syncs a day with only a history, thousands | 253; 287; 285 | | 253; 289; 285 |

On two cores the first version had a p99 of 28, 27 and 26 ms at 351, 349 and 352 µs, and NATS 21, 22 and 18 ms at 340, 336 and 337.

| Devices: p99, ms, and CPU, µs | 100 a second | 1,000 | 5,000 |
|---|---|---|---|
| Now | 2.4, 3.1, 2.5; 1411, 1444, 1410 | 4.0, 2.8, 3.1; 800, 733, 717 | 6.3, 5.3, 5.3; 193, 200, 181 |
| RabbitMQ | 7.2, 3.8, 2.4; 4702, 4786, 4414 | 4.1, 4.2, 4.4; 2388, 2469, 2452 | 12, 12, 12; 783, 831, 806 |
| NATS | 2.9, 2.9, 2.7; 8136, 8250, 7731 | 3.2, 2.7, 2.9; 3420, 3421, 3416 | 5.1, 5.1, 6.1; 868, 909, 875 |
| Mosquitto with Node-RED | 44, 42, 40; 1093, 885, 1272 | 6.1, 6.1, 5.9; 440, 458, 461 | 8.5, 3.6, 4.6; 256, 246, 260 |

The release's column for devices is from the first VM. Node-RED's 40 ms at a low rate looks like Nagle's algorithm in its client, which was left as it comes.

### With four heavy benchmarks at a time

The versions took turns at going first.

| Figure | Now | Before | `3b4e5495` |
|---|---|---|---|
| House: p99, ms | 19; 24; 15; 20 | 28; 17; 19; 17 | 35; 28; 26; 25 |
| CPU an event, µs | 241; 262; 272; 242 | 255; 246; 260; 252 | 260; 244; 290; 249 |
| The largest host, MiB | 81; 76; 78; 70 | 79; 79; 74; 82 | 85; 77; 77; 84 |
| 1,400 components: p99, ms | 24; 38; 34; 35; 21 | 39; 48; 37; 44; 27 | 46; 48; 40; 28; 56 |
| CPU an event, µs | 313; 309; 314; 324; 309 | 322; 309; 312; 313; 302 | 319; 326; 307; 303; 319 |
| Highest rate | 21,250; 21,250; 20,000 | 23,750; 18,750; 21,250 | 20,000; 16,250; 17,500 |
| 20 wildcards | 11,250; 12,500; 11,875 | 11,875; 10,625; 10,625 | 5,000; 4,062; 3,750 |
| Two cores: p99, ms | 3.7; 4.4; 4.0; 4.4; 3.4; 4.7 | | 3.6; 3.7; 4.7; 4.7; 4.0; 3.9 |
| Two cores: CPU, µs | 112; 112; 116; 106; 98; 124 | | 110; 106; 113; 102; 109; 109 |
| Silent, on bad Wi-Fi, ms | 766 663 698 704 732 1140 807 667 697 670 691 679 | | 726 879 1466 693 1047 658 799 679 866 665 736 660 |
| Round trips of 100 ms: silent; killed | 925 499 760 1024 704 614 752 697; 945 553 636 896 868 428 848 507 | | 873 590 767 1176 661 548 826 678; 962 747 596 797 605 575 756 706 |
| An idle reader | 306 156 207 61 201 142 267 47 184 141 179 143 | | 181 143 182 141 183 61 213 141 182 2 179 141 |
| An idle sender | 179 141 230 61 224 181 178 159 178 142 192 92 | | 180 141 268 142 244 2 178 141 178 141 202 140 |
| The worst pause in four leaves | 14; 23; 26 | | 17; 15; 19 |
| A home's links: p99, ms | 17; 49; 16 | | 17; 21; 17 |
| Other devices' p99 beside a flood, ms | 50; 55; 109 | | 21; 25; 11 |

The last five rows and the peers' highest rates shared the disk with each other, except for the idle ones. Those rates were the same three times, except that Node-RED once held 13,750.

**A host has 2 MiB more than in the release, with a program file that is 3 MB larger, and three rows are plainly worse.** The flood's did not hold up: eight more turns on another machine had medians of 12 and 10 ms, against 10 and 21.
The idle reader's two slow losses were not traced; `64583b14` had one of 285 ms.
The CPU on two cores is real. Two more pairs that ran at once gave 146 against 141 µs, and 146 against 142. The profiles differ a little everywhere, and most in the leader's feeds and in polls that each round makes. No one cause was found.

### Once more, at `4dede860`

The store had changed since, so these rows were taken again. They are the published ones, except for the recoveries, of which the first VM had more.

| Figure | Now | `3b4e5495` |
|---|---|---|
| Cards: p99, ms | 79; 83; 91 | |
| The leader's stall; the worse follower's, ms | 82, 93, 78; 93, 92, 62 | |
| Refilling 128 MiB; 1 GiB, s | 6.1, 6.1, 5.9; 24.6, 24.3 | |
| House: p99, ms; CPU, µs; MiB | 20, 11, 16; 230, 215, 232; 75, 70, 77 | 26, 17, 18; 237, 225, 235; 99, 69, 72 |
| Highest rate | 25,000; 18,750; 25,000 | 21,250; 20,000; 23,750 |
| 1,400 components: p99, ms; MiB | 24, 30, 18; 106, 110, 108 | 61, 34, 47; 308, 320, 367 |
| Two cores: p99, ms | 5.5; 4.2; 6.6; 4.4; 5.9 | 4.2; 5.2; 4.9; 5.8; 3.9 |
| Two cores: CPU, µs | 129; 133; 134; 121; 127 | 126; 128; 128; 125; 112 |
| Devices at 100 a second: p99, ms; CPU, µs | 3.1, 2.6, 2.5; 1397, 1519, 1553 | 2.8, 2.2, 2.8; 1466, 1293, 1314 |
| At 1,000 | 3.9, 3.7, 2.9; 722, 751, 744 | 3.2, 2.8, 2.8; 747, 730, 718 |
| At 5,000 | 5.3, 5.1, 5.8; 184, 178, 178 | 5.6, 4.9, 4.9; 191, 182, 180 |
| Killed, ms | 72 80 60 53 56 24 34 33 70 66 89 44 | |
| Silent, ms | 67 57 89 47 47 59 55 56 59 41 94 46 | |

The devices' p99 at 1,000 a second was worse than the release's in all three pairs, and their CPU at 100 in two. On the first VM, each had been worse in one pair of three. Neither was traced.
