"""Forward TCP connections, and delay the responses to one process by a time that grows steadily.

Usage: delay_proxy.py SECONDS_PER_SECOND LISTEN_PORT:TARGET_PORT...
The delay starts when the file ./delayed-process appears, which holds the process ID.
While the file ./stall-enabled exists, a connection stalls at a read of over 4,000 bytes from its client.
"""

import asyncio
import contextlib
import functools
import sys
import time
from pathlib import Path

DELAYED_PROCESS_PATH = Path("delayed-process")
STALL_PATH = Path("stall-enabled")
MAX_UNSTALLED_BYTES = 4000
DELAY_GROWTH = float(sys.argv[1])
start_time_by_port: dict[int, float] = {}


def list_local_ports(process_id: str) -> list[int]:
    """Return the local ports of the TCP sockets of a process."""
    targets = set()
    for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.add(str(descriptor.readlink()))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in targets]


def must_stall(data: bytes, port: int) -> bool:
    """Return whether data has to wait. A port of 0 means that it comes from a client."""
    return port == 0 and len(data) > MAX_UNSTALLED_BYTES and STALL_PATH.exists()


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, port: int) -> None:
    """Copy reader to writer, with the delay of port."""
    loop, due_time = asyncio.get_running_loop(), 0.0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            while must_stall(data, port):
                await asyncio.sleep(0.01)
            now = time.monotonic()
            delay = (now - start_time_by_port.get(port, now)) * DELAY_GROWTH
            due_time = max(now + delay, due_time + 1e-6)
            loop.call_at(due_time, writer.write, data)
    loop.call_at(due_time + 1e-6, writer.close)


async def forward_connection(target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Connect one client to target_port."""
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
    except OSError:
        writer.close()
        return
    client_port = writer.get_extra_info("peername")[1]
    await asyncio.gather(copy_stream(reader, target_writer, 0), copy_stream(target_reader, writer, client_port))


async def run_proxy() -> None:
    """Serve until the process is killed."""
    for pair in sys.argv[2:]:
        listen_port, target_port = map(int, pair.split(":"))
        await asyncio.start_server(functools.partial(forward_connection, target_port), "127.0.0.1", listen_port)
    while not DELAYED_PROCESS_PATH.exists():
        await asyncio.sleep(0.1)
    ports = await asyncio.to_thread(list_local_ports, DELAYED_PROCESS_PATH.read_text().strip())
    start_time_by_port.update(dict.fromkeys(ports, time.monotonic()))
    await asyncio.Event().wait()


asyncio.run(run_proxy())
