# Sleepers

**The decision.** The log records which members are *sleepers*. Seats, the lead and work go to the others first. The rule is `internal/core/holders/sleepers.go`, and the flag bears on no promise of safety: it only chooses among changes that any leader could make.

## The problem

[Holders](holders.md) were chosen by who offers `storage`, which is the default. So two laptops took the seats beside a server, and stopped the Body each night while two boards ran on. A board was asked only after five minutes,
by which time the majority was gone, and gave its seat back each morning. Work followed the fewest crossings, so one `display` drew a whole thermostat onto the laptop.

## Options

| Option | Verdict |
|---|---|
| The owner says which hosts stay on | The default would stay unsafe. |
| **Missed for five minutes** | Chosen. It also flags a server that was unplugged, which costs it its rank for three days. By itself it leaves the first night unprotected. |
| **A battery, or an announced sleep** | Chosen too, for the first night. A battery must be the machine's own, and the machine must be able to suspend, which leaves out a UPS, a mouse and a board on a battery. The call for macOS has only been compiled. |
| A battery flags for good | An old laptop is a common server. So a battery counts only until the member has once been cleared (`Wakeful`). |
| `SIGTERM` counts as a sleep | Every upgrade would flag the server. |
| Three *unbroken* days clear the flag | One Wi-Fi blip a day would keep a Pi flagged for ever. Only an absence of five minutes begins the count again. A leader that has itself slept counts from its waking. |
| Give up a seat after 10 s, or at each announced sleep | Not built. The flag gains the same, with fewer copies of the state. |

Each holder counts the three days in memory, so that an idle Body writes nothing. An election does not lose the count, but a restart of the leader does.

A sleeper leads as a *wary* holder does, so it hands over to a board at once. For work it ranks after a slow host, and before one that roams or flaps.

## The yearly model

`bodylab year` draws a household's days and mishaps, and has the product's `holders.Steward` choose the holders and the sleepers. Elections, roll calls and [farewells](farewell.md) are modelled, and take no time.
Percent of the time down, as the mean of four schedules of 50 years:

| Members that stay on | As built | Least and most |
|---|---|---|
| A server | 70.9 | 70.8 to 71.0 |
| A server, with tablets that are awake at home | 21.4 | 21.2 to 21.5 |
| A server and a Pi | 1.54 | 1.32 to 1.75 |
| A server and a Pi, with tablets | 1.03 | 0.83 to 1.20 |
| Three boards | 0.010 | 0.005 to 0.017 |
| A server and two Pis | 0.004 | 0 to 0.012 |

Without farewells (`--unannounced`), a server and a Pi are down 4.88, and three boards 0.019. Knowing batteries (`--unrecognised`) changes nothing over 50 years, since it gains only a home's first night.
A separate model of the rules before flags had three boards at 8.0, and agrees with this one where the rules are the same: 70.9 for a server, and 5.0 for a server and a Pi without farewells.
Real hosts answered the stories in `internal/lab/year/stories.txt` as the model does.

Four fifths of what is left to a server and a Pi is the wait after a power cut or a pulled plug, and one of those in a holiday weighs as much as dozens of others. That is why the schedules differ so much.

## Wrong guesses

**That a sleeper which leads would always find a successor.** A laptop that founds a Body is its only holder, and a leader kept its seat, so the server that joined stayed a standby. The story `nights` found it.

**That any member which stays on is the better lone holder.** A laptop then gave its only seat to a display without `storage`, which could never be flagged, since a lone holder always leads. An independent tester (a model) found it. A sole seat now follows `storage` first.

**That two members which only dial out cannot answer each other's roll calls.** They can, through any third. The model without that had a home with one server down 94% of the time.

## What the manual's figures assume

The figures come from `bodylab year`, which plays made-up households with the product's own choice of holders: the mean of four schedules of 50 years, without the time that the power is off.
Each host reboots monthly, is unplugged twice a year and dies once in a decade. There are four power cuts a year and three weeks of holiday, and nobody vouches. The uplink fails monthly for about an hour, and returns three minutes after the power. A fetch from the remote holder takes 3 s. No schedule was measured in a real home.
