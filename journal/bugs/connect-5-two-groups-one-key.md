# Two groups shared one Kafka key

- **Found by** a model, testing 0.5.0.
- **How it showed.** A view grouped by `extra->'phase'`. SQL's NULL and JSON's null were both written `null`, so one group replaced or deleted the other. A group's column named `window_start` appeared twice in a key.
- **Cause.** JSON has one null, and the key's names were not checked.
- **Fix.** A key or row with JSON's null names that column in `millrace.json_null`, for Kafka, webhooks and HTTP subscribers alike. SQL's NULL is the commoner, and keeps its key. A group's column with a bound's name gets a prefix. Such a view's earlier windows come whole when they change, which removes the old keys.
- **Cost.** Rows with a `jsonb` key are written one at a time.
- **Test.** `publications/test_keys.py`.
