"""What test_adbc.py runs under the Python that has ADBC. It prints its findings as JSON."""

import json
import sys

import pyarrow
from adbc_driver_postgresql import dbapi

with dbapi.connect(sys.argv[1]) as connection, connection.cursor() as cursor:
    cursor.execute("SELECT * FROM grid.kinds")
    kinds = cursor.fetch_arrow_table()
    connection.adbc_current_db_schema = "grid"
    loaded = pyarrow.table({"meter": [1, 2, None], "note": ["a", None, "c"], "kw": [0.5, 1.5, 2.5]})
    cursor.adbc_ingest("loaded", loaded)
    cursor.adbc_ingest("loaded", loaded, mode="append", db_schema_name="grid")
    cursor.executemany("INSERT INTO loaded VALUES ($1, $2, $3)", [(7, "g", 7.0), (8, "h", 8.0)])
    connection.commit()
    [catalog] = connection.adbc_get_objects(depth="tables", db_schema_filter="grid").read_all().to_pylist()
    print(json.dumps({
        "types": [str(each) for each in kinds.schema.types],
        "row": [str(column[0].as_py()) for column in kinds.columns],
        "schema": connection.adbc_current_db_schema,
        "columns": connection.adbc_get_table_schema("loaded", db_schema_filter="grid").names,
        "tables": sorted(each["table_name"] for each in catalog["catalog_db_schemas"][0]["db_schema_tables"]),
    }))
