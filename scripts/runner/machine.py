"""Decides whether the machine has room for one more suite, and on which cores it runs."""

from dataclasses import dataclass

from .costs import Cost

# A suite's use comes in bursts, and tests have time limits, so the cores are not booked to the full.
CORE_HEADROOM = 1.25
LEAST_CORES = 0.5


@dataclass(eq=False)
class Booking:
    own_cores: set[int]
    shared_cores: float
    memory_mb: int


class Machine:
    def __init__(self, cores: set[int], memory_mb: int) -> None:
        self._cores = cores
        self._memory_mb = memory_mb
        self._bookings: list[Booking] = []

    def book(self, cost: Cost, own_cores: int) -> Booking | None:
        """An idle machine takes any suite, however small the machine is."""
        unowned = self._unowned()
        share = 0 if own_cores else max(LEAST_CORES, CORE_HEADROOM * cost.cpu_seconds / cost.seconds)
        booking = Booking(set(sorted(unowned)[:own_cores]), share, cost.memory_mb)
        after = [*self._bookings, booking]
        if self._bookings and (
            own_cores + sum(each.shared_cores for each in after) > len(unowned)
            or sum(each.memory_mb for each in after) > self._memory_mb
        ):
            return None
        self._bookings = after
        return booking

    def release(self, booking: Booking) -> None:
        self._bookings.remove(booking)

    def cores_of(self, booking: Booking) -> set[int]:
        return booking.own_cores or self._unowned()

    def _unowned(self) -> set[int]:
        return self._cores.difference(*(booking.own_cores for booking in self._bookings))
