"""Compares each reading with the last 100 of its room."""

import json
import statistics
import sys

answers = open(3, "w", buffering=1)  # Each line is flushed.
print(json.dumps({"ready": True}), file=answers)
for line in sys.stdin:
    request = json.loads(line)
    reading = request["value"]
    earlier: list[float] = request.get("state", [])
    if reading["celsius"] < -273.15:
        print(json.dumps({"id": request["id"], "error": "that is below absolute zero"}), file=answers)
        continue
    spread: float = statistics.pstdev(earlier) if earlier else 0
    deviations: float = (reading["celsius"] - statistics.fmean(earlier)) / spread if spread else 0
    result = {"call": reading["call"], "seen": len(earlier), "deviations": deviations}
    print(json.dumps({"id": request["id"], "emit": [result], "state": earlier[-99:] + [reading["celsius"]]}), file=answers)
