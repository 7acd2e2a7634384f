import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Scanner;

/** The JDBC client of check_timeouts.py. */
public class ReconnectingClient {
  private static final String TIMEOUTS = "&connectTimeout=1&socketTimeout=1&options=-ccelldb.keepalive_ms%3D200";

  public static void main(String[] arguments) {
    String url = arguments[0].replaceFirst(".*://(.*):(.*)@(.*)", "jdbc:postgresql://$3&user=$1&password=$2");
    Scanner input = new Scanner(System.in);
    String sql = input.nextLine();
    for (int connectionCount = 1; ; connectionCount++) {
      try (Connection connection = DriverManager.getConnection(url + TIMEOUTS)) {
        while (true) {
          connection.createStatement().execute(sql);
          System.out.println(connectionCount);
          sql = input.nextLine();
        }
      } catch (SQLException error) {
        System.err.println("jdbc reconnects after " + error.getSQLState());
      }
    }
  }
}
