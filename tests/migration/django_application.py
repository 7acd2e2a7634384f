"""Migrates, uses, alters and inspects tables with Django, and prints what it sees."""

# Django has no type annotations.
# mypy: disable-error-code="import-untyped, misc"

import sys
from datetime import UTC, datetime
from decimal import Decimal
from urllib.parse import parse_qsl, unquote, urlsplit
from uuid import UUID

import django
from django.apps import AppConfig, apps
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, models, transaction
from django.db.models import Count, Exists, F, OuterRef, Q, Sum
from django.db.models.functions import Lower, TruncMonth


class ShopConfig(AppConfig):
    name = "__main__"
    label = "shop"


url = urlsplit(sys.argv[1])
# The URL may list several gateways, and Django takes one.
host, port = url.netloc.split("@")[-1].split(",")[0].split(":")
settings.configure(
    INSTALLED_APPS=[
        "django.contrib.auth",
        "django.contrib.contenttypes",
        "django.contrib.sessions",
        "__main__.ShopConfig",
    ],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "NAME": url.path.removeprefix("/"),
            "USER": url.username,
            "PASSWORD": unquote(url.password or ""),
            "OPTIONS": dict(parse_qsl(url.query)),
            "HOST": host,
            "PORT": port,
        }
    },
)
django.setup()


class Account(models.Model):
    owner = models.ForeignKey("auth.User", on_delete=models.CASCADE)
    name = models.CharField(max_length=40, unique=True)
    balance = models.DecimalField(max_digits=12, decimal_places=2, default=0)

    class Meta:
        constraints = (models.CheckConstraint(condition=Q(balance__gte=0), name="has_funds"),)
        indexes = (models.Index(Lower("name"), name="account_by_name"),)


class Payment(models.Model):
    account = models.ForeignKey(Account, on_delete=models.CASCADE)
    key = models.UUIDField(unique=True)
    amount = models.DecimalField(max_digits=12, decimal_places=2)
    attempt_count = models.PositiveIntegerField(db_default=1)
    details = models.JSONField(default=dict)
    created_at = models.DateTimeField(db_index=True)


def create_rows() -> None:
    user = apps.get_model("auth.User").objects.create(username="ada")
    user.user_permissions.set(apps.get_model("auth.Permission").objects.all()[:3])
    print(sorted(user.get_all_permissions()))
    for name in ("Cafe", "Zoë's"):
        account, _ = Account.objects.get_or_create(owner=user, name=name)
        payments = Payment.objects.bulk_create(
            Payment(
                account=account,
                key=UUID(int=account.pk * 10 + index),
                amount=Decimal("9.99") * (index + 1),
                details={"order": index},
                created_at=datetime(2024, 10 + index, 15, tzinfo=UTC),
            )
            for index in range(3)
        )
        print([(payment.pk, payment.attempt_count) for payment in payments])


def read_rows() -> None:
    print(list(Account.objects.filter(name__istartswith="z").values()))
    print(list(Payment.objects.filter(details__order=1).order_by("pk").values().iterator()))
    months = Payment.objects.filter(created_at__year=2024).values(month=TruncMonth("created_at"))
    print(list(months.annotate(Count("pk"), Sum("amount")).order_by("month")))
    large_payments = Payment.objects.filter(account=OuterRef("pk"), amount__gt=20)
    accounts = Account.objects.filter(Exists(large_payments)).select_related("owner")
    print([(account.name, account.owner.username) for account in accounts.order_by("name")])


def change_rows() -> None:
    with transaction.atomic():
        account = Account.objects.select_for_update().get(name="Cafe")
        account.balance = F("balance") + Decimal("10.50")
        account.save()
        try:
            with transaction.atomic():
                Account.objects.update(balance=F("balance") - 1)
        except IntegrityError as error:
            print(type(error.__cause__).__name__)
    payments = list(Payment.objects.order_by("pk")[:2])
    for payment in payments:
        payment.amount += 1
    print(Payment.objects.bulk_update(payments, ["amount"]))
    print(Account.objects.update_or_create(name="Zoë's", defaults={"balance": 5})[1])
    print(account.delete())


def alter_tables() -> None:
    """Runs the operations of typical later migrations."""
    old_field = models.IntegerField(default=7)
    old_field.set_attributes_from_name("code")
    new_field = models.CharField(max_length=8, null=True, db_index=True)
    new_field.set_attributes_from_name("reference")
    old_field.model = new_field.model = Payment
    with connection.schema_editor() as editor:
        editor.add_field(Payment, old_field)
        editor.alter_field(Payment, old_field, new_field)
        editor.alter_unique_together(Payment, [], [("account", "amount")])
        editor.remove_field(Account, Account._meta.get_field("owner"))
    with connection.cursor() as cursor:
        cursor.execute("SELECT reference FROM shop_payment")
        print(cursor.fetchall())
        for table in connection.introspection.table_names():
            constraints = connection.introspection.get_constraints(cursor, table)
            # Only PostgreSQL 18 lists NOT NULL as a constraint.
            print(sorted(item for item in constraints.items() if "not_null" not in item[0]))


def main() -> None:
    call_command("migrate")
    with connection.schema_editor() as editor:
        editor.create_model(Account)
        editor.create_model(Payment)
    create_rows()
    read_rows()
    change_rows()
    read_rows()
    alter_tables()
    call_command("inspectdb", "shop_payment", "auth_user")
    call_command("flush", interactive=False)
    call_command("migrate", "contenttypes", "zero")


if __name__ == "__main__":
    main()
