"""The least latency that a run's own round trips and an idle `sas-10k` disk allow.

A read takes one round trip, and one random access if it needs a disk. A write takes the slower of
two round trips, each with the wait for a sector. There is no queueing and no CPU time.
"""

import math
import random
from collections.abc import Sequence

DRAW_COUNT = 200_000
ROTATION_MS = 6
TRACK_SEEK_MS = 0.5
FULL_SEEK_MS = 8


def draw_access_ms(generator: random.Random) -> float:
    distance = abs(generator.random() - generator.random())
    seek_ms = TRACK_SEEK_MS + (FULL_SEEK_MS - TRACK_SEEK_MS) * math.sqrt(distance)
    return seek_ms + generator.uniform(0, ROTATION_MS)


def draw_read_limits_ms(round_trips_ms: Sequence[float], disk_read_share: float) -> list[float]:
    generator = random.Random(1)
    return [
        round_trip_ms + (draw_access_ms(generator) if generator.random() < disk_read_share else 0)
        for round_trip_ms in generator.choices(round_trips_ms, k=DRAW_COUNT)
    ]


def draw_write_limits_ms(round_trips_ms: Sequence[float]) -> list[float]:
    generator = random.Random(1)
    return [
        max(generator.choice(round_trips_ms) + generator.uniform(0, ROTATION_MS) for _ in range(2))
        for _ in range(DRAW_COUNT)
    ]
