"""Django connects with its default settings, and reads and writes a schema's stream table by a model."""

from datetime import datetime, time, timezone

import django
from django.conf import settings
from django.db import connection, models

from harness.cluster import Cluster
from harness.meters import Meters

NOON = datetime(2025, 7, 1, 12, tzinfo=timezone.utc)


def test_a_model_reads_and_writes_records(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    table = Meters(node, ", zone = 'Europe/Berlin', allowed_lateness = 'forever'", view=False).table
    node.sql(f"ALTER TABLE {table} ADD COLUMN due time, ADD COLUMN frame bytea")
    node.sql(f"""CREATE SCHEMA grid; ALTER TABLE {table} SET SCHEMA grid; CREATE TABLE {table} (other int)""")
    host, port = node.sql_address.split(":")
    settings.configure(USE_TZ=True, DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql", "NAME": "millrace", "USER": "millrace", "HOST": host,
        "PORT": port, "OPTIONS": {"options": "-c search_path=grid,public"}}})
    django.setup()

    class Reading(models.Model):  # type: ignore[misc]
        meter = models.BigIntegerField(primary_key=True)
        ts = models.DateTimeField()
        kw = models.IntegerField()
        due = models.TimeField(null=True)
        frame = models.BinaryField(null=True)

        class Meta:
            app_label, db_table, managed = "grid", table, False

    try:
        Reading.objects.bulk_create([
            Reading(meter, NOON, 10 * meter, time(meter, 30, 0, 5), bytes([0, 253, meter]))
            for meter in (1, 2, 3)])
        [second] = Reading.objects.filter(due__range=(time(2), time(3)), due__minute=30, frame=b"\0\xfd\2")
        assert (second.meter, second.due, bytes(second.frame)) == (2, time(2, 30, 0, 5), b"\0\xfd\2")
        assert Reading.objects.filter(ts__time__gt=models.F("due")).aggregate(due=models.Max("due")) == {
            "due": time(3, 30, 0, 5)}
        assert Reading.objects.filter(meter=3).update(kw=models.F("kw") + 1) == 1
        assert Reading.objects.filter(ts__gte=NOON).aggregate(kw=models.Sum("kw")) == {"kw": 61}
        assert [each.ts for each in Reading.objects.order_by("meter").iterator()] == [NOON] * 3
        with connection.cursor() as cursor:
            cursor.execute("SELECT set_config('TimeZone', %s, false)", ["UTC"])  # As Django 4.2 and later do.
            assert cursor.fetchall() == [("UTC",)]
            assert connection.introspection.table_names(cursor) == [table, f"{table}_aside"]

        # As a migration's RemoveField and its reversal do.
        kw = Reading._meta.get_field("kw")
        with connection.schema_editor() as editor:
            editor.remove_field(Reading, kw)
        with connection.cursor() as cursor:
            columns = connection.introspection.get_table_description(cursor, table)
        assert [column.name for column in columns] == ["meter", "ts", "note", "extra", "due", "frame"]
        kw.null = True
        with connection.schema_editor() as editor:
            editor.add_field(Reading, kw)
        assert [each.kw for each in Reading.objects.all()] == [None] * 3
    finally:
        connection.close()
