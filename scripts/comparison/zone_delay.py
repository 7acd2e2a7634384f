"""Delays packets between zones, in a network namespace that this process creates.

Policy routing sends those packets to a TUN device, and a relay process writes them back later.
Unlike netem, this needs no optional kernel module; unlike a TCP proxy, it needs no change to
either system's addresses.
"""

import ctypes
import fcntl
import itertools
import multiprocessing
import os
import select
import signal
import socket
import statistics
import struct
import time
from collections import deque
from pathlib import Path

from .postgres import REPLICATION_HOST
from .system import run_command

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
DEVICE = "delay0"
MAX_PACKET_SIZE = 65535
ZONE_SUBNETS = [f"127.0.{zone}.0/24" for zone in (1, 2, 3)]


def start_zone_delay(round_trip_seconds: float, cpu: int) -> None:
    """Moves this process into a new network namespace, and starts the relay on `cpu`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; run this as root")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER))
    for setting, value in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]:
        for scope in ["all", DEVICE]:
            Path(f"/proc/sys/net/ipv4/conf/{scope}/{setting}").write_text(value)
    links = [*itertools.permutations(ZONE_SUBNETS, 2)]
    links += [("all", REPLICATION_HOST), (REPLICATION_HOST, "all")]
    for arguments in [
        "link set lo up",
        f"link set {DEVICE} up mtu {MAX_PACKET_SIZE} txqueuelen 10000",
        f"route add default dev {DEVICE} src 127.0.0.1 table 100",
        # The local table must come after the rules for outgoing ("iif lo") packets.
        "rule add priority 20 table local",
        "rule delete priority 0",
        *(f"rule add priority 10 iif lo from {link[0]} to {link[1]} table 100" for link in links),
    ]:
        run_command("ip", *arguments.split())
    context = multiprocessing.get_context("fork")
    context.Process(
        target=relay_packets, args=(device, round_trip_seconds / 2, cpu), daemon=True
    ).start()


def relay_packets(device: int, delay_seconds: float, cpu: int) -> None:
    # The parent ends the relay with SIGTERM, whose inherited handler would print a traceback.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.sched_setaffinity(0, {cpu})
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])
        # A timer would oversleep by a tenth of the delay, so the relay polls while it has packets.
        if select.select([device], [], [], 0 if queue else None)[0]:
            queue.append((time.monotonic() + delay_seconds, os.read(device, MAX_PACKET_SIZE)))


def measure_round_trip_ms() -> float:
    """Returns the median round trip between two zones."""
    with (
        socket.socket(type=socket.SOCK_DGRAM) as first,
        socket.socket(type=socket.SOCK_DGRAM) as second,
    ):
        for endpoint, host in [(first, "127.0.1.200"), (second, "127.0.2.200")]:
            endpoint.bind((host, 0))
            endpoint.settimeout(5)
        round_trips = []
        for _ in range(200):
            start = time.monotonic()
            first.sendto(b"ping", second.getsockname())
            second.sendto(*second.recvfrom(4))
            first.recv(4)
            round_trips.append(time.monotonic() - start)
    return statistics.median(round_trips) * 1000
