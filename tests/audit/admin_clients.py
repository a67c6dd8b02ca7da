"""An operator's backend: it follows the events, and changes stage parameters."""

import asyncio
import json
import random
import time
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from itertools import count, cycle
from typing import Any

from cluster import Cluster
from connections import Endpoint
from record import ClusterEvent, Interval, ParameterChange

# These keys of the synthetic stage do not change its results, and small values do not delay it.
PARAMETER_KEYS = ("burst_delay_us", "jitter_us")
STAGES = ("video", "denoise", "translate")


def fetch_json(endpoint: Endpoint, path: str) -> Any:
    """Returns None unless the status is 200."""
    connection, headers = HTTPConnection("127.0.0.1", endpoint.port, timeout=3), {}
    if credentials := endpoint.credentials:
        connection = HTTPSConnection("127.0.0.1", endpoint.port, timeout=3, context=credentials.tls_context)
        headers = {"Authorization": f"Bearer {credentials.issue_token('admin', scope='admin')}"}
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None
    except (OSError, HTTPException):
        return None
    finally:
        connection.close()


async def read_events(endpoints: list[Endpoint], events: list[ClusterEvent], should_follow: bool) -> None:
    """Pages from cursor 0 through each coordinator in turn. A page with `has_gap` adds a marker event."""
    cursor = "0"
    for endpoint in cycle(endpoints):
        if page := await asyncio.to_thread(fetch_json, endpoint, f"/v1/events?cursor={cursor}&limit=40"):
            events += [{"id": cursor, "type": "has_gap"}] * page["has_gap"] + page["events"]
            cursor = page["next_cursor"]
            if page["has_more"]:
                continue
            if not should_follow:
                return
        await asyncio.sleep(0.1)


async def change_parameters(cluster: Cluster, channels: list[str], seed: int, changes: list[ParameterChange],
                            stop_request: asyncio.Event) -> None:
    """Each value is used once, so that a reply identifies the changes that it results from."""
    generator = random.Random(seed)
    for value in count(2):
        if stop_request.is_set():
            return
        channel, stage, key = (generator.choice(options) for options in (channels, STAGES, PARAMETER_KEYS))
        start = time.monotonic()
        result = await cluster.run_command("channel", "set", channel, stage, json.dumps({key: value}))
        changes.append(ParameterChange(channel, stage, key, value, Interval(start, time.monotonic()),
                                       result.returncode == 0, result.stdout + result.stderr))
        await asyncio.sleep(generator.uniform(0, 0.5))
