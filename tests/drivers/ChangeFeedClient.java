import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Uses the change feed in the steps of a connector such as Debezium: snapshot, stream and resumption. */
public class ChangeFeedClient {
  private static Connection connect(String url, boolean isReplication) throws SQLException {
    String[] credentials = url.split("[/@]")[2].split(":");
    Properties properties = new Properties();
    properties.setProperty("user", credentials[0]);
    properties.setProperty("password", credentials[1]);
    if (isReplication) {
      properties.setProperty("replication", "database");
      properties.setProperty("preferQueryMode", "simple");
      properties.setProperty("assumeMinServerVersion", "9.4");
    }
    String address = url.substring(url.indexOf('@') + 1).split("\\?")[0];
    return DriverManager.getConnection("jdbc:postgresql://" + address, properties);
  }

  private static String fetchValue(Connection connection, String query, String column) throws SQLException {
    ResultSet rows = connection.createStatement().executeQuery(query);
    checkEqual(rows.next(), true, "a row of " + query);
    return rows.getString(column);
  }

  private static void checkEqual(Object actual, Object expected, String description) {
    if (!expected.equals(actual)) {
      throw new AssertionError(description + ": got " + actual + ", expected " + expected);
    }
  }

  /** Reads one transaction, confirms it and returns its end. */
  private static LogSequenceNumber readTransaction(Connection connection, LogSequenceNumber start, String expectedTags)
      throws SQLException {
    try (PGReplicationStream stream = connection.unwrap(PGConnection.class).getReplicationAPI()
        .replicationStream().logical().withSlotName("\"connector\"").withStartPosition(start)
        .withSlotOption("proto_version", 1).withSlotOption("publication_names", "feed")
        .withSlotOption("messages", true).start()) {
      String tags = "";
      while (!tags.endsWith("C")) {
        ByteBuffer message = stream.read();
        tags += (char) message.get();
      }
      checkEqual(tags, expectedTags, "messages");
      stream.setFlushedLSN(stream.getLastReceiveLSN());
      stream.forceUpdateStatus();
      return stream.getLastReceiveLSN();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    Connection client = connect(arguments[0], false), replication = connect(arguments[0], true);
    client.createStatement().execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)");
    checkEqual(fetchValue(client, "SHOW wal_level", "wal_level"), "logical", "wal_level");
    String roleQuery = "SELECT rolreplication FROM pg_roles WHERE rolname = current_user";
    checkEqual(fetchValue(client, roleQuery, "rolreplication"), "t", "rolreplication");
    replication.setAutoCommit(false);
    replication.createStatement().execute("CREATE PUBLICATION feed FOR ALL TABLES");
    replication.commit();
    replication.setAutoCommit(true);
    checkEqual(fetchValue(replication, "IDENTIFY_SYSTEM", "timeline"), "1", "timeline");
    String creation = "CREATE_REPLICATION_SLOT \"connector\"  LOGICAL pgoutput ";
    String snapshotName = fetchValue(replication, creation, "snapshot_name");
    client.createStatement().execute("INSERT INTO items VALUES (2), (3)");
    client.createStatement().execute("DELETE FROM items WHERE id = 3");

    client.setAutoCommit(false);
    client.createStatement().execute(
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; \nSET TRANSACTION SNAPSHOT '" + snapshotName + "';");
    client.createStatement().execute("SET lock_timeout = 10000; LOCK TABLE items IN ACCESS SHARE MODE");
    fetchValue(client, "SELECT CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END AS id", "id");
    fetchValue(client,
        "SELECT CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn() ELSE pg_current_wal_lsn() END AS lsn",
        "lsn");
    checkEqual(fetchValue(client, "SELECT count(*) FROM items", "count"), "1", "rows of the snapshot");
    client.commit();
    client.setAutoCommit(true);

    String slotQuery = "SELECT * FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput'";
    LogSequenceNumber start = LogSequenceNumber.valueOf(fetchValue(client, slotQuery, "confirmed_flush_lsn"));
    LogSequenceNumber end = readTransaction(replication, start, "BRIIC");
    checkEqual(LogSequenceNumber.valueOf(fetchValue(client, slotQuery, "confirmed_flush_lsn")), end, "confirmed LSN");
    fetchValue(replication, "SELECT * FROM pg_replication_slot_advance('connector', '" + end.asString() + "')", "end_lsn");
    readTransaction(replication, end, "BRDC");
    client.createStatement().execute("SELECT pg_drop_replication_slot('connector')");
  }
}
