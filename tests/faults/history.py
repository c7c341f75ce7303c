"""The events of one scenario, in memory and as JSON lines."""

import json
import threading
import time


class History:
    def __init__(self, path):
        self.events = []
        self._path = path
        self._lock = threading.Lock()

    def record_event(self, kind, **fields):
        event = {"kind": kind, "time": time.time(), **fields}
        with self._lock, self._path.open("a") as output:
            self.events.append(event)
            print(json.dumps(event), file=output)
        return event

    def list_events(self, kind):
        with self._lock:
            return [event for event in self.events if event["kind"] == kind]
