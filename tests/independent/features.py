"""Creates the database of `feature_schema` and its clients, and completes their history."""

import random
from collections import Counter
from dataclasses import dataclass, field
from typing import get_args

from clients import (
    CREATE_FUNCTIONS,
    Client,
    Database,
    Runnable,
    connect,
    read_lists,
    run_clients,
    run_transaction,
)
from feature_checks import SCAN_KINDS, FeatureHistory
from feature_clients import MigrationClient, RoleClient
from feature_schema import CREATE_TABLES
from feed import PollingConsumer, StreamConsumer
from history import MIGRATION_KINDS, PROXY_NAME, Interval, Step, Transaction
from probes import Probe, ProbeClient, ProbeKind
from region import PROXY_ADDRESS, Region, wait_until

PROXIED_WRITER_COUNT = 4
REQUIRED_KINDS = {*MIGRATION_KINDS, *SCAN_KINDS, "move_row", "procedure_append"}


@dataclass
class FeatureWorkload:
    database: Database
    writers: list[Client]
    probe_clients: list[ProbeClient]
    consumers: list[StreamConsumer | PollingConsumer]
    probes: list[Probe] = field(default_factory=list)

    def list_observers(self) -> list[Runnable]:
        return [*self.probe_clients, *self.consumers]

    def list_missing_operations(self) -> list[str]:
        committed = [t for t in self.database.transactions if t.outcome == "committed"]
        missing: list[str] = [*REQUIRED_KINDS - {step.kind for t in committed for step in t.steps}]
        results = {(probe.kind, probe.is_permitted) for probe in self.probes}
        for kind in get_args(ProbeKind):
            expected = [False] if kind == "plaintext_login" else [False, True]
            missing += [f"{kind}: {value}" for value in expected if (kind, value) not in results]
        return missing

    def wait_for_every_operation(self) -> None:
        """No check may pass for lack of the operations that it examines."""
        try:
            wait_until(lambda: not self.list_missing_operations(), 60, "every kind of operation")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {self.list_missing_operations()}") from error

    def drain_feed(self) -> None:
        """Commits a last append, and runs the consumers until they have it."""
        transaction_id = next(self.database.transaction_ids)
        step = Step("update", 0, f"{transaction_id}.0")
        write = Transaction(transaction_id, self.database.name, "", "autocommit", False, [step])
        with connect(self.database.url) as connection:
            run_transaction(connection, write)
        self.database.transactions.append(write)
        with run_clients(self.consumers):
            wait_until(
                lambda: all(consumer.has_received(step.element) for consumer in self.consumers),
                60,
                f"the consumers of the change feed to receive {write}",
            )

    def read_history(self, intervals: list[Interval]) -> FeatureHistory:
        self.drain_feed()
        streams = {consumer.slot: consumer.streams for consumer in self.consumers}
        transactions, lists = self.database.transactions, read_lists(self.database.url)
        return FeatureHistory(transactions, intervals, lists, None, self.probes, streams)

    def print_summary(self) -> None:
        proxied = [t for t in self.database.transactions if t.gateway == PROXY_NAME]
        print("through the proxy:", dict(Counter(t.sqlstate or t.outcome for t in proxied)))
        print("probes:", dict(Counter(f"{p.kind} {p.is_permitted}" for p in self.probes)))
        for consumer in self.consumers:
            counts = [len(stream.commits) for stream in consumer.streams]
            print(f"commits per stream of slot {consumer.slot}:", counts)


def create_workload(region: Region, generator: random.Random) -> FeatureWorkload:
    """Starts the region's proxy. Each kind of client uses it, and also gateways with TLS."""
    url = region.run_command("db", "create", "--cell=cell1", "features").strip()
    database = Database("features", url, has_trigger=False, cells=["cell1"], has_features=True)
    region.start_proxy(url)
    proxy_route = (PROXY_NAME, PROXY_ADDRESS)
    gateways = region.get_nodes("gateway", cell="cell1")
    zones = sorted({gateway.zone for gateway in gateways})
    gateways = [generator.choice([g for g in gateways if g.zone == zone]) for zone in zones]
    direct_routes = [(gateway.name, gateway.address) for gateway in gateways]

    def create_client(client_type: type[Client], route: tuple[str, str]) -> Client:
        return client_type(database, *route, random.Random(generator.random()), cell="cell1")

    routes = [*direct_routes, *[proxy_route] * PROXIED_WRITER_COUNT]
    writers = [create_client(RoleClient, route) for route in routes]
    for route in (proxy_route, generator.choice(direct_routes)):
        writers.append(create_client(MigrationClient, route))
        writers[-1].role = "migrator"
    for writer in writers[1::3]:
        writer.is_read_committed = True
    consumers: list[StreamConsumer | PollingConsumer] = [
        StreamConsumer(create_client(Client, direct_routes[0]), "streamed"),
        PollingConsumer(create_client(Client, proxy_route), "polled"),
    ]
    with connect(url) as connection:
        connection.execute(f"{CREATE_TABLES}; {CREATE_FUNCTIONS}")
        for consumer in consumers:
            query = "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')"
            connection.execute(query, [consumer.slot])
    workload = FeatureWorkload(database, writers, [], consumers)
    for route in (proxy_route, generator.choice(direct_routes)):
        client = create_client(Client, route)
        workload.probe_clients.append(ProbeClient(client, client.generator, workload.probes))
    return workload
