"""Creates, uses, reflects and drops tables with SQLAlchemy, and prints what it sees."""

import enum
import sys
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from uuid import UUID

import psycopg
import sqlalchemy as sa
from sqlalchemy.dialects import postgresql
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import (
    DeclarativeBase,
    Mapped,
    Session,
    mapped_column,
    relationship,
    selectinload,
)
from sqlalchemy.schema import CreateIndex, CreateTable


class Status(enum.Enum):
    PENDING = 1
    CAPTURED = 2


class Base(DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = (sa.CheckConstraint("balance >= 0", name="has_funds"), {"comment": "Parties"})

    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(sa.String(40), unique=True, comment="Display name")
    balance: Mapped[Decimal] = mapped_column(sa.Numeric(12, 2), server_default="0")
    tags: Mapped[list[str]] = mapped_column(postgresql.ARRAY(sa.Text), default=list)
    payments: Mapped[list["Payment"]] = relationship(cascade="all, delete", order_by="Payment.id")


class Payment(Base):
    __tablename__ = "payments"
    __table_args__ = (
        sa.Index("open_payments", "account_id", postgresql_where=sa.text("status = 'PENDING'")),
        sa.Index("payments_by_time", sa.text("created_at DESC"), sa.text("abs(amount)")),
    )

    id: Mapped[int] = mapped_column(sa.BigInteger, sa.Identity(start=100), primary_key=True)
    key: Mapped[UUID] = mapped_column(unique=True)
    account_id: Mapped[int] = mapped_column(sa.ForeignKey("accounts.id", ondelete="CASCADE"))
    status: Mapped[Status] = mapped_column(default=Status.PENDING)
    amount: Mapped[Decimal] = mapped_column(sa.Numeric(12, 2))
    details: Mapped[dict[str, Any]] = mapped_column(postgresql.JSONB)
    created_at: Mapped[datetime] = mapped_column(sa.DateTime(True), server_default=sa.func.now())


def create_rows(session: Session) -> None:
    for account_index, name in enumerate(("Ada", "Ben", "Zoë")):
        payments = [
            Payment(
                key=UUID(int=account_index * 10 + index),
                amount=Decimal("9.995") * (index + 1),
                details={"order": index, "items": [name]},
                created_at=datetime(2024, 11, 28 + index, tzinfo=UTC),
            )
            for index in range(3)
        ]
        session.add(Account(name=name, tags=["eu", name], payments=payments))
    session.commit()


def read_rows(session: Session) -> None:
    accounts = sa.select(Account).options(selectinload(Account.payments)).order_by(Account.id)
    for account in session.scalars(accounts):
        print(account.id, account.name, account.balance, account.tags)
        for payment in account.payments:
            created_at = payment.created_at.astimezone(UTC)
            print(payment.id, payment.key, payment.status, payment.amount, created_at)
    totals = (
        sa.select(Account.name, sa.func.count(), sa.func.sum(Payment.amount))
        .join(Account.payments)
        .where(Account.name.ilike("%e%"), Payment.details["order"].as_integer() > 0)
        .where(Payment.status.in_(list(Status)), Account.tags.contains(["eu"]))
        .group_by(Account.name)
        .order_by(Account.name)
        .limit(5)
    )
    print(session.execute(totals).all())


def change_rows(session: Session) -> None:
    account = session.get_one(Account, 1, with_for_update=True)
    account.balance += Decimal("10.50")
    account.payments[0].status = Status.CAPTURED
    try:
        with session.begin_nested():
            session.execute(sa.update(Account).values(balance=Account.balance - 1))
    except IntegrityError as error:
        print(type(error.orig).__name__)
    insert = postgresql.insert(Account).values(name="Ben", balance=7)
    upsert = insert.on_conflict_do_update(
        index_elements=["name"], set_={"balance": Account.balance + insert.excluded.balance}
    )
    print(session.execute(upsert.returning(Account.id, Account.balance)).all())
    session.delete(session.get_one(Account, 3))
    session.commit()


def reflect_tables(engine: sa.Engine) -> None:
    metadata = sa.MetaData()
    metadata.reflect(engine)
    for table in metadata.sorted_tables:
        print(CreateTable(table).compile(engine), table.comment)
        print([column.comment for column in table.columns])
        for index in sorted(table.indexes, key=lambda index: str(index.name)):
            print(CreateIndex(index).compile(engine))


def main() -> None:
    # SQLAlchemy cannot parse a URL that lists several gateways, and psycopg can.
    engine = sa.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(sys.argv[1]))
    for _ in range(2):
        Base.metadata.create_all(engine)
    with Session(engine) as session:
        create_rows(session)
        read_rows(session)
        change_rows(session)
        read_rows(session)
    reflect_tables(engine)
    Base.metadata.drop_all(engine)
    print(sa.inspect(engine).get_table_names())


if __name__ == "__main__":
    main()
