"""Django, with the settings that any SQLite database has. Usage: with_django.py FILE COUNT"""

import sys

import django
from django.conf import settings
from django.db import OperationalError, models, transaction

settings.configure(DATABASES={
    "default": {"ENGINE": "django.db.backends.sqlite3", "NAME": sys.argv[1], "OPTIONS": {"timeout": 60}}})
django.setup()


class Item(models.Model):
    stock = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "items"


class Sale(models.Model):
    item = models.ForeignKey(Item, models.PROTECT)

    class Meta:
        app_label, db_table = "shop", "sales"


def sell(key: int) -> None:
    while True:
        try:
            with transaction.atomic():
                item = Item.objects.get(pk=key)
                item.stock -= 1
                item.save()
                Sale.objects.create(item=item)
            return
        except OperationalError as error:
            if not str(error).startswith("database is locked"):
                raise


for number in range(int(sys.argv[2])):
    sell(number % 3)
