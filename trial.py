"""Runs fleets of several designs at once, each on four cores, with the next seed."""
import json, os, random, shutil, subprocess

with open("/tmp/turn", "a+") as f:
    f.write("x")
    turn = f.tell()
FLAGS = "--tick 100ms --threads 4 --closing 15s --json"
def churn(n): return f"--seed {9300 + turn} --bodies {n} --full {n} --processes 25 --warm-up 6s --calm 6s --scenario churn --duration 50s"
SLEEP = f"--seed {9300 + turn} --bodies 60 --full 60 --processes 7 --warm-up 4s --calm 3s --scenario sleep --duration 40s"
BANKS, ALL = ["base", "1s", "3s"], ["base", "hold", "new", "1s", "3s"]
for fleets in ([("sleep", SLEEP, d) for d in BANKS] + [(130, churn(130), d) for d in ALL], [(85, churn(85), d) for d in BANKS] + [(165, churn(165), d) for d in ALL]):
    places = random.sample(range(8), 8)
    runs = []
    for place, (name, flags, design) in zip(places, fleets):
        os.makedirs(f"/dev/shm/f{place}")
        command = f"taskset -c {4 * place}-{4 * place + 3} timeout 170 ./bodylab fleet {flags} {FLAGS} --dir /dev/shm/f{place} >/tmp/r{place} 2>/tmp/e{place}"
        runs.append(subprocess.Popen(command, shell=True, env={**os.environ, "TRIAL": design}))
    for place, run, (name, _, design) in zip(places, runs, fleets):
        run.wait()
        shutil.rmtree(f"/dev/shm/f{place}")
        try:
            r = json.load(open(f"/tmp/r{place}"))
            who, phases = ("healthy", ("sleep", "return")) if name == "sleep" else ("with a majority up", ("churn",))
            unserved = [f"{p['latency'][who]['unserved_percent']:.1f}%" for p in r["phases"] if p["name"] in phases]
            worst = [f"{v['max']:.1f}" for k, v in r["figures"].items() if "replac" in k]
            print(name, design, "v", r["violations"], f"rec {r['worst_recovery_s']:.1f}", *worst, *unserved)
        except (ValueError, KeyError) as error:
            print(name, design, "failed", repr(error)[:30], open(f"/tmp/e{place}").read()[-50:])
