"""A Bodyline client that needs only the standard library, and moves between members by itself.

    bodyline token issue script --role use --json > access.json
    python3 bodyline.py access.json send readings '{"room": "hall", "tenths": 195}'
    python3 bodyline.py access.json watch screen 1
"""

import base64
import hashlib
import http.client
import itertools
import json
import ssl
import sys
import time
import uuid
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote


class Refused(Exception):
    """The Body turned a request down, and no other member would do better."""


def elements(der: bytes) -> list[bytes]:
    """Split a DER sequence into its elements."""

    def bounds(data: bytes) -> tuple[int, int]:
        if data[1] < 0x80:
            return 2, 2 + data[1]
        start = 2 + (data[1] & 0x7F)
        return start, start + int.from_bytes(data[2:start], "big")

    start, end = bounds(der)
    rest, found = der[start:end], []
    while rest:
        end = bounds(rest)[1]
        found.append(rest[:end])
        rest = rest[end:]
    return found


def pin_of(certificate: bytes) -> str:
    """Return the pin of a certificate's public key, which comes sixth after any version."""
    fields = elements(elements(certificate)[0])
    key = fields[6 if fields[0][0] == 0xA0 else 5]
    return "sha256//" + base64.b64encode(hashlib.sha256(key).digest()).decode()


class Body:
    def __init__(self, access: dict[str, Any], patience: float = 30) -> None:
        self.token: str = access["token"]
        self.doors = [(addr, host["pin"]) for host in access["hosts"] for addr in host.get("addrs", [])]
        self.patience = patience

    def send(self, name: str, *values: Any) -> None:
        """Save values, in order. The sender's name makes it safe to repeat them at another member."""
        path = f"/v1/send/{quote(name)}?sender={uuid.uuid4()}&timeout=5s"
        text = "".join(json.dumps(value) + "\n" for value in values).encode()
        deadline = time.monotonic() + self.patience
        while time.monotonic() < deadline:
            outcomes = list(self._lines("POST", path, text))
            unsaved = [o for o in outcomes if o["outcome"] != "saved"]
            if len(outcomes) == len(values) and not unsaved:
                return
            if unsaved and unsaved[0]["outcome"] != "unknown":
                raise Refused(f"value {unsaved[0]['n']}: {unsaved[0]['reason']}")
            self._move()
        raise TimeoutError("no member gave an outcome, so the values may or may not be saved")

    def watch(self, name: str, after: int = 0) -> Iterator[dict[str, Any]]:
        """Yield an output's deliveries after a sequence number, each once."""
        while True:
            for delivery in self._lines("GET", f"/v1/watch/{quote(name)}?after={after}"):
                after = delivery["seq"]
                yield delivery
            self._move()

    def _move(self) -> None:
        self.doors.append(self.doors.pop(0))
        time.sleep(0.05)

    def _lines(self, method: str, path: str, content: bytes | None = None) -> Iterator[dict[str, Any]]:
        """Yield one member's answer, until that member fails or is silent for 10 s."""
        addr, pin = self.doors[0]
        # Hosts are known by key, not by name, so the pin takes the place of the usual checks.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection(addr, timeout=10, context=context)
        try:
            connection.connect()
            certificate = connection.sock.getpeercert(binary_form=True)
            if not certificate or pin_of(certificate) != pin:
                return
            connection.request(method, path, content, {"Authorization": f"Bearer {self.token}"})
            for line in connection.getresponse():
                if not line.endswith(b"\n"):
                    return
                item = json.loads(line)
                if "error" not in item:
                    yield item
                elif item["error"]["code"] not in ("unavailable", "busy"):
                    raise Refused(item["error"]["reason"])
        except (OSError, http.client.HTTPException):
            return
        finally:
            connection.close()


def main(path: str, verb: str, name: str, *rest: str) -> None:
    with open(path, encoding="utf-8") as file:
        body = Body(json.load(file))
    if verb == "send":
        body.send(name, *map(json.loads, rest))
        return
    for delivery in itertools.islice(body.watch(name), int(rest[0]) if rest else None):
        print(json.dumps(delivery), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
