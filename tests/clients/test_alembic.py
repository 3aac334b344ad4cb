"""The real Alembic migrates a schema up and down, and finds it equal to its models."""

from pathlib import Path
from typing import Any

import sqlalchemy
from alembic import command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext

from harness.cluster import Cluster

ENVIRONMENT = """
import sqlalchemy
from alembic import context
with sqlalchemy.create_engine(context.config.get_main_option("url")).connect() as connection:
    context.configure(connection=connection, version_table_schema="ops")
    with context.begin_transaction():
        context.run_migrations()
"""
FIRST = """
import sqlalchemy as sa
from alembic import op
revision, down_revision = "1", None
def upgrade():
    op.execute("CREATE SCHEMA grid")
    sites = op.create_table("sites", sa.Column("id", sa.Integer, primary_key=True, autoincrement=False),
                            sa.Column("name", sa.String(20), comment="As signed"), schema="grid")
    op.bulk_insert(sites, [{"id": 1, "name": "north"}])
def downgrade():
    op.drop_table("sites", schema="grid")
    op.execute("DROP SCHEMA grid")
"""
SECOND = """
import sqlalchemy as sa
from alembic import op
revision, down_revision = "2", "1"
def upgrade():
    op.rename_table("sites", "places", schema="grid")
    op.alter_column("places", "name", new_column_name="label", schema="grid")
    op.create_table_comment("places", "Where meters are", schema="grid")
    op.add_column("places", sa.Column("size", sa.Integer, nullable=False, server_default="1"), schema="grid")
    op.add_column("readings", sa.Column("volts", sa.Integer), schema="ops")
    op.drop_column("readings", "amps", schema="ops")
def downgrade():
    op.add_column("readings", sa.Column("amps", sa.Integer), schema="ops")
    op.drop_column("readings", "volts", schema="ops")
    op.drop_column("places", "size", schema="grid")
    op.drop_table_comment("places", schema="grid")
    op.alter_column("places", "label", new_column_name="name", schema="grid")
    op.rename_table("places", "sites", schema="grid")
"""


def test_migrations_go_up_and_down(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "versions").mkdir()
    for name, text in {"env.py": ENVIRONMENT, "versions/1.py": FIRST, "versions/2.py": SECOND}.items():
        (tmp_path / name).write_text(text)
    node, config = cluster[0], Config()
    url = f"postgresql+psycopg2://ann@{node.sql_address}/millrace"
    config.set_main_option("script_location", str(tmp_path))
    config.set_main_option("url", url)
    node.sql("""CREATE SCHEMA ops; CREATE TABLE ops.readings (ts timestamptz PRIMARY KEY, amps int, kw int)
                WITH (event_time = 'ts', partitions = 2)""")
    node.sql("INSERT INTO ops.readings VALUES (now(), 16, 3)")

    command.upgrade(config, "head")
    assert node.sql("SELECT label, version_num FROM grid.places, ops.alembic_version") == [("north", "2")]
    models = sqlalchemy.MetaData(schema="grid")
    sqlalchemy.Table("places", models, sqlalchemy.Column("id", sqlalchemy.Integer, primary_key=True),
                     sqlalchemy.Column("label", sqlalchemy.String(20), comment="As signed"),
                     sqlalchemy.Column("size", sqlalchemy.Integer, nullable=False),
                     sqlalchemy.Column("more", sqlalchemy.Text), comment="Where meters are")

    def is_grid(name: str, kind: str, _: Any) -> bool:
        return kind != "schema" or name == "grid"

    with sqlalchemy.create_engine(url).connect() as connection:
        options = {"include_schemas": True, "include_name": is_grid}
        context = MigrationContext.configure(connection, opts=options)
        assert [each[:3] for each in compare_metadata(context, models)] == [("add_column", "grid", "places")]

    command.downgrade(config, "1")
    assert node.sql("SELECT name, version_num FROM grid.sites, ops.alembic_version") == [("north", "1")]
    assert node.sql("TABLE grid.sites") == [(1, "north")]
    assert [row[1:] for row in node.sql("TABLE ops.readings")] == [(3, None)]
    command.upgrade(config, "head")
    assert node.sql("TABLE grid.places") == [(1, "north", 1)]
    command.downgrade(config, "base")
    assert node.sql("SELECT count(*) FROM pg_namespace WHERE nspname = 'grid'") == [(0,)]
