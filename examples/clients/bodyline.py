"""A Bodyline client that needs only the standard library, and moves between members by itself.

    bodyline token issue script --role use --json > access.json
    python3 bodyline.py access.json send readings '{"room": "hall", "tenths": 195}'
    python3 bodyline.py access.json watch screen 1
"""

import base64
import contextlib
import hashlib
import itertools
import json
import selectors
import socket
import ssl
import sys
import time
import uuid
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote


# These errors say nothing about the request.
PASSING = ("unavailable", "busy")
# A list is sent in parts of at most this many values. A part ends sooner once it has this many characters.
PART_VALUES, PART_SIZE = 1000, 1 << 16


class Refused(Exception):
    """The Body turned a request down, and no other member would do better."""


class Refusals:
    """Tells when a refusal is final. One member may be out of date, cut off or removed."""

    def __init__(self, members: int) -> None:
        self.needed = min(members, 2)
        self.doors: set[tuple[str, str]] = set()

    def final(self, door: tuple[str, str], code: str) -> bool:
        """It takes a second member, or a round in which no other answered. A denial always takes the second."""
        again = door in self.doors
        self.doors.add(door)
        return len({pin for _, pin in self.doors}) >= self.needed or again and code != "denied"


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


def gets_ready(sock: ssl.SSLSocket, writing: bool) -> bool:
    """Wait up to 10 seconds until a socket can be read, or written if that is wanted."""
    with selectors.DefaultSelector() as selector:
        selector.register(sock, selectors.EVENT_READ | (selectors.EVENT_WRITE if writing else 0))
        return bool(selector.select(10))


def exchange(sock: ssl.SSLSocket, request: bytes) -> Iterator[bytearray]:
    """Yield an answer's whole lines. It reads while it writes, since a host takes no more values until its outcomes are read."""
    sock.setblocking(False)
    unsent, rest = memoryview(request), bytearray()
    while sock.pending() or gets_ready(sock, writing=bool(unsent)):
        try:
            unsent = unsent[sock.send(unsent[:16384]) :] if unsent else unsent
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            pass
        except OSError:  # The host may have answered before it hung up.
            unsent = unsent[:0]
        try:
            received = sock.recv(1 << 16)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            continue
        if not received:
            return
        rest += received
        if b"\n" in received:
            *lines, rest = rest.split(b"\n")
            yield from lines


def account(answer: list[dict[str, Any]], first: int, end: int) -> str:
    """Say what became of the values up to end, given the outcomes of those after first."""
    fates = {first + item["n"]: item["outcome"] for item in answer if "outcome" in item}
    refused = [n for n, fate in fates.items() if fate in ("refused", "lost")]
    unknown = [n for n in range(first + 1, end + 1) if fates.get(n, "unknown") == "unknown"]
    lists = "".join(f"; {label}: {', '.join(map(str, numbers))}" for label, numbers in (("not saved", refused), ("unknown", unknown)) if numbers)
    return f"{lists}; all others up to {end} were saved"


class Body:
    def __init__(self, access: dict[str, Any], patience: float = 30) -> None:
        self.token: str = access["token"]
        members = [[(addr, host["pin"]) for addr in host["addrs"]] for host in access["hosts"] if host.get("addrs")]
        # Every member's first address comes before any second one, so that a silent member is waited for once.
        self.doors = [door for rank in itertools.zip_longest(*members) for door in rank if door]
        self.members, self.patience, self.latest = len(members), patience, 0

    def send(self, name: str, *values: Any) -> None:
        """Save values, in order."""
        self.send_json(name, [json.dumps(value) for value in values])

    def send_json(self, name: str, texts: list[str]) -> None:
        """Save values that are given as JSON, in order."""
        for text in texts:
            json.loads(text)  # Only to check it, since reading may round a number.
        first = size = 0
        for end, text in enumerate(texts, 1):
            size += len(text)
            if end - first == PART_VALUES or size >= PART_SIZE or end == len(texts):
                self._save(name, texts, first, end)
                first, size = end, 0

    def _save(self, name: str, texts: list[str], first: int, end: int) -> None:
        """Save one part. In a long request, a member could refuse some values and save later ones, which would lose the first."""
        before = f"; the first {first} were saved" if first else ""
        after = f"; none after {end} was sent" if end < len(texts) else ""
        # The sender's name makes it safe to repeat the values at another member. With ~, it is not kept for good.
        path = f"/v1/send/{quote(name)}?sender=~{uuid.uuid4()}&timeout=5s"
        content = "".join(text.replace("\n", "\t") + "\n" for text in texts[first:end]).encode()
        deadline, refusals = time.monotonic() + self.patience, Refusals(self.members)
        unsure, most, why = False, 0, "no member answered"
        for door in self._doors():
            answer = list(self._lines(door, "POST", path, content))
            saved = sum(item.get("outcome") == "saved" for item in answer)
            if saved == end - first:
                return
            if saved > most:
                most, deadline = saved, time.monotonic() + self.patience
            bad: dict[str, Any] = next((item for item in answer if item.get("outcome") != "saved"), {})
            if bad.get("outcome") in ("refused", "lost"):
                why, unsure = f"value {first + bad['n']}: {bad['reason']}", True
                if refusals.final(door, "rejected"):
                    raise Refused(why + account(answer, first, end) + after)
            elif "error" in bad and len(answer) == 1 and not bad["error"].get("unsure"):
                why = bad["error"]["reason"]
                if bad["error"]["code"] not in PASSING and refusals.final(door, bad["error"]["code"]):
                    raise Refused(why + before + ("; some values may have been saved by an earlier try" if unsure else "") + after)
            else:
                unsure = True
            if time.monotonic() > deadline:
                raise TimeoutError(f"the values may or may not be saved: {why}{before}{after}")

    def watch(self, name: str, after: int = 0, stream: str = "") -> Iterator[dict[str, Any]]:
        """Yield an output's deliveries after one's seq and stream, each once."""
        refusals = Refusals(self.members)
        for door in self._doors():
            for item in self._lines(door, "GET", f"/v1/watch/{quote(name)}?after={after}&stream={quote(stream)}"):
                if "error" not in item:
                    after, stream = item["seq"], item.get("stream", "")
                    refusals.doors.clear()
                    yield item
                elif item["error"]["code"] not in PASSING and refusals.final(door, item["error"]["code"]):
                    raise Refused(item["error"]["reason"])

    def _doors(self) -> Iterator[tuple[str, str]]:
        """Go round the members from the one last tried. Each call has a round of its own."""
        for turn in itertools.count(self.latest):
            self.latest = turn % len(self.doors)
            yield self.doors[turn % len(self.doors)]
            time.sleep(0.05)

    def _lines(self, door: tuple[str, str], method: str, path: str, content: bytes = b"") -> Iterator[dict[str, Any]]:
        """Yield one member's answer, until that member fails or is silent for 10 s."""
        addr, pin = door
        # Hosts are known by key, not by name, so the pin takes the place of the usual checks.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        # An address at a relay is LABEL@HOST:PORT, and the label goes in the server's name.
        label, _, addr = addr.rpartition("@")
        host, _, port = addr.rpartition(":")
        server_name = f"{label}.invalid" if label else None
        # HTTP/1.0 has no chunks, so the answer is plain lines. The pulse adds empty ones to an idle watch.
        head = f"{method} {path} HTTP/1.0\r\nHost: {addr}\r\nAuthorization: Bearer {self.token}\r\nBodyline-Pulse: true\r\nContent-Length: {len(content)}\r\n\r\n"
        with contextlib.suppress(OSError, ValueError), context.wrap_socket(socket.create_connection((host.strip("[]"), int(port)), 10), server_hostname=server_name) as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Or the request waits for the handshake's acknowledgement.
            certificate = sock.getpeercert(binary_form=True)
            if certificate and pin_of(certificate) == pin:
                lines = exchange(sock, head.encode() + content)
                for line in lines:
                    if line == b"\r":  # The end of the headers.
                        yield from map(json.loads, filter(None, lines))


def main(path: str, verb: str, name: str, *rest: str) -> None:
    with open(path, encoding="utf-8") as file:
        body = Body(json.load(file))
    if verb == "send":
        body.send_json(name, list(rest))
        return
    for delivery in itertools.islice(body.watch(name), int(rest[0]) if rest else None):
        print(json.dumps(delivery), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
