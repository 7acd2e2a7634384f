import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/** The JDBC client of run.py. */
public class JdbcClient {
  public static void main(String[] arguments) throws Exception {
    Matcher url = Pattern.compile(".*://(.*):(.*)@(.*)").matcher(arguments[0]);
    checkEqual(url.matches(), true);
    try (Connection connection =
        DriverManager.getConnection("jdbc:postgresql://" + url.group(3), url.group(1), url.group(2))) {
      checkTypes(connection);
      checkBulkTransfers(connection);
      checkCancellation(connection);
      checkSchemaChange(connection);
      makePayments(connection);
    }
  }

  private static void checkTypes(Connection connection) throws SQLException {
    List<Object> values =
        List.of(1L, new BigDecimal("1.50"), new UUID(1, 2), OffsetDateTime.parse("2024-05-01T00:00Z"));
    try (PreparedStatement statement = connection.prepareStatement("SELECT ?, ?, ?, ?")) {
      // The driver changes to a named statement and binary results after five executions.
      for (int iteration = 0; iteration < 8; iteration++) {
        for (int index = 0; index < values.size(); index++) {
          statement.setObject(index + 1, values.get(index));
        }
        ResultSet rows = statement.executeQuery();
        rows.next();
        for (int index = 0; index < values.size(); index++) {
          checkEqual(rows.getObject(index + 1, values.get(index).getClass()), values.get(index));
        }
      }
    }
  }

  private static void checkBulkTransfers(Connection connection) throws Exception {
    connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY imports FROM STDIN", new StringReader("jdbc\t0\n"));
    connection.setAutoCommit(false);
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO imports VALUES ('jdbc', ?)")) {
      for (int id = 1; id < 2000; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      insert.executeBatch();
      connection.commit();
    }
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(300);
      ResultSet rows = statement.executeQuery("SELECT id FROM imports WHERE driver = 'jdbc' ORDER BY id");
      int rowCount = 0;
      while (rows.next()) {
        checkEqual(rows.getInt(1), rowCount++);
      }
      checkEqual(rowCount, 2000);
    }
    connection.setAutoCommit(true);
  }

  private static void checkCancellation(Connection connection) {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      statement.execute("SELECT pg_sleep(100)");
      throw new AssertionError("pg_sleep was not cancelled");
    } catch (SQLException error) {
      checkEqual(error.getSQLState(), "57014");
    }
  }

  /** The driver prepares a named statement again after its result columns have changed. */
  private static void checkSchemaChange(Connection connection) throws SQLException {
    try (Statement migration = connection.createStatement();
        PreparedStatement query = connection.prepareStatement("SELECT * FROM jdbc_migration")) {
      migration.execute("CREATE TABLE jdbc_migration AS SELECT 1 AS id");
      for (int iteration = 0; iteration < 8; iteration++) {
        checkEqual(query.executeQuery().getMetaData().getColumnCount(), 1);
      }
      migration.execute("ALTER TABLE jdbc_migration ADD COLUMN fee int");
      checkEqual(query.executeQuery().getMetaData().getColumnCount(), 2);
    }
  }

  private static void makePayments(Connection connection) throws SQLException {
    PreparedStatement control = connection.prepareStatement("SELECT * FROM control");
    PreparedStatement insert = connection.prepareStatement("INSERT INTO payments VALUES ('jdbc', ?, 9.99)");
    long number = 1;
    while (control.executeQuery().next()) {
      connection.setAutoCommit(number % 2 == 0);
      try {
        insert.setLong(1, number);
        insert.executeUpdate();
        if (!connection.getAutoCommit()) {
          connection.commit();
        }
        System.out.println(number++);
      } catch (SQLException error) {
        checkEqual(error.getSQLState(), "40001");
        connection.rollback();
      }
      connection.setAutoCommit(true);
    }
  }

  private static void checkEqual(Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError("got " + actual + ", expected " + expected);
    }
  }
}
