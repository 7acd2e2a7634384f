"""Clients that test whether logins and queries are permitted, while migrations change that."""

import contextlib
import random
import threading
import time
from dataclasses import dataclass
from typing import Any, Literal

import psycopg
from clients import Client, Connection
from feature_schema import INITIAL_ELEMENT, PROBE_ROLE

ProbeKind = Literal["login", "plaintext_login", "query"]
REFUSAL_MESSAGES = {"login": "password authentication failed", "plaintext_login": "requires TLS"}
QUERY_COUNT_PER_LOGIN = 10


@dataclass
class Probe:
    """A login or a query that has succeeded or was refused. One that a fault fails is not kept."""

    kind: ProbeKind
    start_time: float
    end_time: float
    is_permitted: bool
    # The element of the migration whose password a login has sent.
    password_element: str = ""


@dataclass
class ProbeClient:
    """Uses the address and the database of `route`."""

    route: Client
    generator: random.Random
    probes: list[Probe]

    def choose_password_element(self) -> str:
        """Returns the password of one of the last three changes, which may have been rolled back."""
        steps = (transaction.steps[0] for transaction in self.route.database.transactions)
        elements = [INITIAL_ELEMENT, *(s.element for s in steps if s.kind == "change_password")]
        return self.generator.choice([elements[-1], *elements[-3:]])

    def log_in(self, kind: ProbeKind, element: str, **parameters: Any) -> Connection | None:
        start_time, connection = time.monotonic(), None
        parameters = self.route.get_login_parameters() | parameters
        try:
            connection = psycopg.connect(self.route.database.url, autocommit=True, **parameters)
        except psycopg.OperationalError as error:
            if REFUSAL_MESSAGES[kind] not in str(error):
                return None
        self.probes.append(Probe(kind, start_time, time.monotonic(), bool(connection), element))
        return connection

    def run_query(self, connection: Connection) -> None:
        start_time, is_permitted = time.monotonic(), True
        try:
            connection.execute("SELECT id FROM reports", prepare=self.generator.random() < 0.7)
        except psycopg.errors.InsufficientPrivilege:
            is_permitted = False
        self.probes.append(Probe("query", start_time, time.monotonic(), is_permitted))

    def run(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.05):
            if not self.route.is_proxied() and (
                connection := self.log_in("plaintext_login", "", sslmode="disable")
            ):
                connection.close()
            element = self.choose_password_element()
            if connection := self.log_in("login", element, user=PROBE_ROLE, password=f" {element}"):
                with contextlib.closing(connection), contextlib.suppress(psycopg.Error):
                    for _ in range(QUERY_COUNT_PER_LOGIN):
                        self.run_query(connection)
                        time.sleep(self.generator.uniform(0, 0.05))
