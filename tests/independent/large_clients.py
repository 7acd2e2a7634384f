"""Clients whose transactions write or read tens to hundreds of MiB of the table `batches`."""

from dataclasses import dataclass

from batches import LOAD_KINDS, SCAN_KINDS, SLOT_COUNT, get_row_size
from clients import Client
from history import LARGE_KEY, Ending, Mode, Step, StepKind, Transaction

# At 64 MiB of changed pages a transaction is pinned. Only then does it send pages to the log before
# its commit.
LOCKING_SIZE_MIB = 64
# In digests. The widest rows do not fit a page.
CONTENT_WIDTHS = (10, 60, 200)
OTHER_CHANGE_KINDS: tuple[StepKind, ...] = (
    "update_batch", "delete_batch", "delete_batch", "truncate_batches", "rebuild_index",
    "rewrite_table", "handled_insert",
)  # fmt: skip
SLOW_KEY = LARGE_KEY - 1
MODES: tuple[Mode, ...] = ("interactive", "interactive", "interactive", "query")
ENDINGS: tuple[Ending, ...] = ("commit", "rollback", "disconnect")


@dataclass
class LargeClient(Client):
    batch_sizes_mib: tuple[int, ...] = ()
    last_transaction: Transaction | None = None

    def get_longest_pause_seconds(self) -> float:
        return max(self.batch_sizes_mib) / 40

    def generate_step(self, kind: StepKind) -> Step:
        width, size_mib = map(self.generator.choice, (CONTENT_WIDTHS, self.batch_sizes_mib))
        slot, row_count = (
            self.generator.randrange(SLOT_COUNT),
            size_mib * 2**20 // get_row_size(width),
        )
        return Step(kind, slot, "", row_count=row_count, width=width)

    def generate_change_kinds(self, mode: Mode) -> list[StepKind]:
        generator = self.generator
        load_kinds = LOAD_KINDS if mode == "interactive" else LOAD_KINDS[1:]
        kinds = [generator.choice(load_kinds)]
        kinds += generator.choices([*OTHER_CHANGE_KINDS, *load_kinds], k=generator.randint(0, 2))
        generator.shuffle(kinds)
        if generator.random() < 0.35:
            start_index = generator.randrange(len(kinds))
            kinds.insert(generator.randint(start_index + 1, len(kinds)), "rollback_to_savepoint")
            kinds.insert(start_index, "savepoint")
        if generator.random() < 0.3 or max(self.batch_sizes_mib) < LOCKING_SIZE_MIB:
            kinds.insert(0, "lock_table")
        if generator.random() < 0.3:
            kinds.append(generator.choice(SCAN_KINDS))
        if generator.random() < 0.08:
            kinds.append("failing_insert")
        return kinds

    def generate_transaction(self) -> Transaction:
        generator, mode = self.generator, self.generator.choice(MODES)
        if self.role == "large_writer":
            steps = [Step("upsert", LARGE_KEY, "")]
            steps += map(self.generate_step, self.generate_change_kinds(mode))
            steps.append(Step("nextval", 0, "", delay_seconds=generator.uniform(0, 0.4)))
        elif generator.random() < 0.3:
            # While this small write is open, a large one cannot get the lock at once.
            mode, delay_seconds = (
                "interactive",
                generator.uniform(0, self.get_longest_pause_seconds()),
            )
            steps = [
                Step("upsert", SLOW_KEY, ""),
                Step("nextval", 0, "", delay_seconds=delay_seconds),
            ]
        else:
            # The scan runs on a snapshot whose pages later transactions have freed and reused.
            # `nextval` writes to the log while another transaction holds the database lock.
            mode, delay_seconds = "interactive", generator.choice([0, generator.uniform(0, 6)])
            scan = Step(generator.choice(SCAN_KINDS), 0, "", delay_seconds=delay_seconds)
            steps = [Step("read", LARGE_KEY, ""), scan, Step("nextval", 0, "")]
        transaction = self.create_transaction(mode, steps)
        if transaction.is_large_write() and mode == "interactive":
            transaction.ending = generator.choices(ENDINGS, weights=[8, 1, 1])[0]
        return transaction

    def create_transaction(self, mode: Mode, steps: list[Step]) -> Transaction:
        database, transaction_id = self.database, next(self.database.read_ids)
        for index, step in enumerate(steps):
            step.element = f"{transaction_id}.{index}"
        transaction = Transaction(
            transaction_id, database.name, self.gateway, mode, self.is_read_committed, steps
        )
        self.last_transaction = transaction
        return transaction
