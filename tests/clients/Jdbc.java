// Run by clients/test_drivers.py, with a port, a table, its view and the time of its first window.

import java.math.BigDecimal;
import java.sql.*;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.*;

public class Jdbc {
  static void expect(Object expected, Object actual) {
    if (!expected.equals(actual)) throw new AssertionError("expected " + expected + ", got " + actual);
  }

  static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) values.add(rows.getString(name));
    return values;
  }

  // The driver names a statement, and turns to binary, at its fifth use.
  static void prepared(Connection connection, String table, OffsetDateTime start) throws SQLException {
    PreparedStatement insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?::jsonb)");
    PreparedStatement select = connection.prepareStatement("SELECT *, kw FROM " + table + " WHERE meter = ? AND ts = ?");
    for (int meter = 100; meter < 110; ++meter) {
      OffsetDateTime time = start.plusMinutes(5);
      insert.setInt(1, meter);
      insert.setTimestamp(2, Timestamp.from(time.toInstant()));
      insert.setBigDecimal(3, new BigDecimal("-1234.5"));
      insert.setString(4, "é" + meter);
      insert.setString(5, "{\"a\":1}");
      insert.addBatch();
      expect(1, insert.executeBatch()[0]);

      select.setLong(1, meter);
      select.setObject(2, time);
      ResultSet rows = select.executeQuery();
      expect(true, rows.next());
      expect((long) meter, rows.getObject("meter"));
      expect(time, rows.getObject("ts", OffsetDateTime.class));
      expect(new BigDecimal("-1234.500"), rows.getObject(6));
      expect("é" + meter, rows.getObject("note"));
      expect("{\"a\": 1}", rows.getObject("extra").toString());
      ResultSetMetaData shape = rows.getMetaData();
      expect(List.of(9, 3, "jsonb"), List.of(shape.getPrecision(3), shape.getScale(3), shape.getColumnTypeName(5)));
    }
  }

  static void metadata(DatabaseMetaData about, String table, String view) throws SQLException {
    String[] kinds = {"TABLE", "MATERIALIZED VIEW"};
    expect(List.of(view, table, table + "_aside"), column(about.getTables(null, "public", table + "%", kinds), "TABLE_NAME"));
    expect(List.of("int8", "timestamptz", "numeric", "text", "jsonb"), column(about.getColumns(null, "public", table, "%"), "TYPE_NAME"));
    expect(List.of("NO"), column(about.getColumns(null, null, table, "ts"), "IS_NULLABLE"));
    expect(List.of("meter", "ts"), column(about.getPrimaryKeys(null, "public", table), "COLUMN_NAME"));
    expect(List.of("meter", "ts"), column(about.getIndexInfo(null, "public", table, false, false), "COLUMN_NAME"));
    expect(List.of(), column(about.getImportedKeys(null, "public", table), "FK_NAME"));
    expect(true, column(about.getSchemas(), "TABLE_SCHEM").contains("public"));
    expect(true, column(about.getTypeInfo(), "TYPE_NAME").contains("uuid"));
    expect("", about.getSQLKeywords());
    expect(63, about.getMaxColumnNameLength());
  }

  static void subscription(Connection connection, String view, String start) throws SQLException {
    connection.setAutoCommit(false);
    PreparedStatement follow = connection.prepareStatement(
        "SELECT meter, kw FROM subscribe('" + view + "', emit => 'final', since => '" + start + "')");
    follow.setFetchSize(1);
    for (int use = 0; use < 10; ++use) {
      try (ResultSet rows = follow.executeQuery()) {
        for (int window = 0; window < 2; ++window) {
          expect(List.of(true, 7L, new BigDecimal("1.000")), List.of(rows.next(), rows.getObject(1), rows.getObject(2)));
        }
      }
    }
    connection.commit();
  }

  // Under auto-commit, the driver cuts a long batch into transactions.
  static void longBatches(Connection connection, String table, OffsetDateTime start) throws SQLException {
    Statement plain = connection.createStatement();
    plain.execute("CREATE TABLE " + table + " (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts')");
    plain.execute("SET TIME ZONE 'Europe/Berlin'");
    PreparedStatement insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?)");
    for (int row = 0; row < 1200; ++row) {
      insert.setInt(1, row % 600);
      insert.setObject(2, LocalDateTime.of(2025, 10, 26, 2, 30));
      insert.addBatch();
    }
    String outcome = "saved";
    try {
      insert.executeBatch();
    } catch (SQLException refusal) {
      outcome = refusal.getSQLState();
    }
    expect("22007", outcome);
    plain.execute("SET TIME ZONE 'UTC'");

    plain.execute("CALL seal('" + table + "', '2025-11-01')");
    for (String source : List.of("VALUES (?, ?)", "SELECT ?, ?", "VALUES (?, ?); -- a comment")) {
      insert = connection.prepareStatement("INSERT INTO " + table + " " + source);
      for (int row = 0; row < 1200; ++row) {
        insert.setInt(1, row / 100);
        insert.setObject(2, start.plusSeconds(row % 100 * 10));
        insert.addBatch();
      }
      try {
        insert.executeBatch();  // It fails if a row is late.
      } catch (SQLException failure) {
        // The driver counts the comment's reply as one too many.
        if (!source.contains("--") || !failure.getSQLState().equals("0100E")) throw failure;
      }
      start = start.plusSeconds(1000);
    }
  }

  public static void main(String[] arguments) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + arguments[0] + "/millrace";
    try (Connection connection = DriverManager.getConnection(url, "millrace", "")) {
      expect(true, connection.isValid(10));
      expect("public", connection.getSchema());
      connection.setTransactionIsolation(connection.getTransactionIsolation());
      prepared(connection, arguments[1], OffsetDateTime.parse(arguments[3]));
      metadata(connection.getMetaData(), arguments[1], arguments[2]);
      longBatches(connection, "long_" + arguments[1], OffsetDateTime.parse(arguments[3]));
      subscription(connection, arguments[2], arguments[3]);
    }
  }
}
