"""Go's lib/pq repeats a payment that has committed, if its connection ends before the reply.

It needs `go`, and lib/pq in GOPATH, which defaults to that of Debian's golang-github-lib-pq-dev.
With --control, the connection does not end.
"""

import os
import subprocess

from harness import IS_CONTROL, Client, Region, run_script
from psycopg.conninfo import conninfo_to_dict
from relay import Relay

PROGRAM = """
package main

import ("database/sql"; "os"; _ "github.com/lib/pq")

func main() {
    pool, err := sql.Open("postgres", os.Args[1])
    if err == nil { _, err = pool.Exec("INSERT INTO payments VALUES (10)") }
    if err != nil { panic(err) }
}
"""


def main():
    with Region() as region:
        url = region.create_database("shop")
        client = Client(url)
        client.execute("CREATE TABLE payments (amount int)")
        relay = Relay(region.nodes[region.list_nodes(role="gateway")[0]]["address"])
        relay.drop_reply_to = None if IS_CONTROL else b"INSERT"
        (region.directory / "main.go").write_text(PROGRAM)
        login = "user={user} password={password} dbname={dbname}".format(**conninfo_to_dict(url))
        argv = ["go", "run", "main.go", f"host=127.0.0.1 port={relay.port} sslmode=disable {login}"]
        environment = {"GOPATH": "/usr/share/gocode", **os.environ, "GO111MODULE": "off"}
        subprocess.run(argv, cwd=region.directory, env=environment, check=True)
        payment_count = int(client.get_value("SELECT count(*) FROM payments"))
    return payment_count != 1, f"expected 1 payment, got {payment_count}"


run_script(main)
