-- A help desk with text keys, random insertion order, soft deletes and an audit log.
CREATE TABLE users (workspace text, id text, email text NOT NULL, role text NOT NULL, PRIMARY KEY (workspace, id));
CREATE TABLE teams (workspace text, id int, name text NOT NULL, PRIMARY KEY (workspace, id));
CREATE TABLE memberships (workspace text, user_id text, team_id int, PRIMARY KEY (workspace, user_id, team_id));
CREATE TABLE tickets (workspace text, id text, team_id int NOT NULL, requester_id text NOT NULL, assignee_id text, status text NOT NULL, priority int, is_spam bool NOT NULL, subject text NOT NULL, created_at timestamptz NOT NULL, updated_at timestamptz NOT NULL, PRIMARY KEY (workspace, id));
CREATE TABLE comments (id bigint PRIMARY KEY, workspace text NOT NULL, ticket_id text NOT NULL, author_id text NOT NULL, is_public bool NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE labels (workspace text, ticket_id text, label text, PRIMARY KEY (workspace, ticket_id, label));
CREATE TABLE audits (id bigint PRIMARY KEY, workspace text NOT NULL, entity_type text NOT NULL, entity_id text NOT NULL, actor_id text, changes jsonb NOT NULL, created_at timestamptz NOT NULL);
INSERT INTO users SELECT 'acme', 'usr_' || n, 'person' || n || '@example.com', CASE WHEN n <= 60 THEN 'agent' ELSE 'customer' END FROM generate_series(1, 20000) n;
INSERT INTO teams SELECT 'acme', n, 'team ' || n FROM generate_series(1, 12) n;
INSERT INTO memberships SELECT 'acme', 'usr_' || n, 1 + n % 12 FROM generate_series(1, 60) n;
INSERT INTO tickets SELECT CASE WHEN n % 4001 = 0 THEN 'sandbox' ELSE 'acme' END, 'tkt_' || left(md5(n::text), 12), 1 + floor(11.01 * draw(n, 1) ^ 8), 'usr_' || CASE WHEN n % 4 = 0 THEN 100 ELSE 61 + floor(19000 * draw(n, 2)) END, CASE WHEN n % 50 > 0 THEN 'usr_' || 1 + floor(60 * draw(n, 3) ^ 3) END, CASE WHEN n > 79000 AND n % 2 = 0 THEN 'open' WHEN n % 900 = 0 THEN 'hold' ELSE 'closed' END, nullif(n % 4, 0), n % 70 = 0, 'Problem ' || md5(n || 'subject'), timestamptz '2025-01-01' + n * interval '10 minutes', timestamptz '2025-01-01' + n * interval '10 minutes' + floor(100000 * draw(n, 4))::int * interval '7.001 seconds' FROM generate_series(1, 80000) n;
INSERT INTO comments SELECT n, 'acme', 'tkt_' || left(md5((CASE WHEN n % 25 = 0 THEN 5 ELSE 1 + n / 2 END)::text), 12), 'usr_' || CASE WHEN n % 2 = 0 THEN 1 ELSE 1 + floor(19000 * draw(n, 5)) END, n % 5 > 0, repeat(md5(n::text), 1 + n % 8), timestamptz '2025-01-01' + n * interval '5 minutes' FROM generate_series(1, 159000) n;
INSERT INTO labels SELECT 'acme', 'tkt_' || left(md5(n::text), 12), label FROM generate_series(1, 80000) n, unnest(ARRAY['email', CASE WHEN n % 10 = 0 THEN 'billing' END, CASE WHEN n % 1500 = 0 THEN 'legal' END]) label WHERE label IS NOT NULL AND n % 3 > 0 OR label = 'legal';
INSERT INTO audits SELECT n, 'acme', CASE WHEN n % 200 = 0 THEN 'user' ELSE 'ticket' END, CASE WHEN n % 200 = 0 THEN 'usr_' || n / 200 ELSE 'tkt_' || left(md5((1 + n / 2)::text), 12) END, CASE WHEN n % 3 = 0 THEN 'usr_' || 1 + n % 59 END, jsonb_build_object('status', jsonb_build_array('open', 'closed'), 'version', n % 9, 'before', jsonb_build_object('subject', md5(n::text), 'tags', jsonb_build_array('a', 'b', 'c'), 'address', jsonb_build_object('city', 'Berlin', 'zip', 10115, 'lines', jsonb_build_array('Main Street 1', 'Floor 2'))), 'source', 'api', 'request', md5(n || 'r')), timestamptz '2025-01-01' + n * interval '5 minutes' FROM generate_series(1, 120000) n;
CREATE UNIQUE INDEX ON users (workspace, email);
CREATE INDEX ON tickets (workspace, updated_at DESC);
CREATE INDEX ON tickets (workspace, status, priority DESC NULLS LAST, created_at);
CREATE INDEX ON tickets (workspace, assignee_id) WHERE status <> 'closed';
CREATE INDEX ON tickets (workspace, requester_id);
CREATE INDEX ON tickets (workspace, team_id, created_at);
CREATE INDEX ON tickets (is_spam);
CREATE INDEX ON comments (workspace, ticket_id, created_at);
CREATE INDEX ON comments (workspace, author_id);
CREATE INDEX ON labels (workspace, label);
CREATE INDEX ON audits (workspace, entity_type, entity_id);
CREATE INDEX ON audits (created_at);
CREATE FUNCTION get_workspace() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN ''acme''; END';
CREATE VIEW own_tickets AS SELECT * FROM tickets WHERE workspace = get_workspace() AND NOT is_spam;
-- query inbox [["open"], ["closed"]]
SELECT id FROM own_tickets WHERE status = $1 ORDER BY priority DESC NULLS LAST, created_at LIMIT 25;
-- query recent
SELECT t.id, u.email FROM own_tickets t LEFT JOIN users u ON u.workspace = t.workspace AND u.id = t.assignee_id ORDER BY t.updated_at DESC LIMIT 25;
-- query recent_of_requester [["usr_100"], ["usr_5000"]]
SELECT id FROM own_tickets WHERE requester_id = $1 ORDER BY updated_at DESC LIMIT 10;
-- query recent_by_email [["person100@example.com"], ["person5000@example.com"]]
SELECT t.id FROM tickets t JOIN users u ON u.workspace = t.workspace AND u.id = t.requester_id WHERE t.workspace = 'acme' AND u.email = $1 ORDER BY t.updated_at DESC LIMIT 10;
-- query recent_by_subquery [["person100@example.com"], ["person5000@example.com"]]
SELECT id FROM tickets WHERE workspace = 'acme' AND requester_id = (SELECT id FROM users WHERE workspace = 'acme' AND email = $1) ORDER BY updated_at DESC LIMIT 10;
-- query visible [["usr_12"], ["usr_11"]]
SELECT id FROM tickets t WHERE workspace = 'acme' AND team_id IN (SELECT team_id FROM memberships WHERE workspace = 'acme' AND user_id = $1) ORDER BY created_at DESC LIMIT 20;
-- query visible_or_own [["usr_12"]]
SELECT id FROM tickets t WHERE workspace = 'acme' AND (requester_id = $1 OR EXISTS (SELECT FROM memberships m WHERE m.workspace = t.workspace AND m.team_id = t.team_id AND m.user_id = $1)) ORDER BY updated_at DESC LIMIT 20;
-- query assigned [["usr_1"], ["usr_55"]]
SELECT count(*) FROM tickets WHERE workspace = 'acme' AND assignee_id = $1 AND status IN ('open', 'hold');
-- query unassigned
SELECT id FROM tickets WHERE workspace = 'acme' AND assignee_id IS NULL AND status <> 'closed';
-- query not_closed
SELECT status, count(*) FROM tickets WHERE workspace = 'acme' AND status NOT IN ('closed', 'deleted') GROUP BY 1;
-- query labelled [["email"], ["billing"], ["legal"]]
SELECT t.id FROM tickets t JOIN labels l ON l.workspace = t.workspace AND l.ticket_id = t.id WHERE t.workspace = 'acme' AND l.label = $1 ORDER BY t.updated_at DESC LIMIT 20;
-- query two_labels
SELECT count(*) FROM labels a JOIN labels b USING (workspace, ticket_id) WHERE workspace = 'acme' AND a.label = 'email' AND b.label = 'legal';
-- query changes_since [["2026-07-10", "tkt_0"], ["2025-01-01", "tkt_0"]]
SELECT id FROM tickets WHERE workspace = 'acme' AND (updated_at > $1 OR (updated_at = $1 AND id > $2)) ORDER BY updated_at, id LIMIT 100;
-- query mixed_keyset [[2, "2025-09-01"]]
SELECT id FROM tickets WHERE workspace = 'acme' AND status = 'closed' AND (priority < $1 OR (priority = $1 AND created_at > $2)) ORDER BY priority DESC NULLS LAST, created_at LIMIT 20;
-- query thread [["tkt_e4da3b7fbbce"], ["tkt_a87ff679a2f3"]]
SELECT c.id, u.email FROM comments c JOIN users u ON u.workspace = c.workspace AND u.id = c.author_id WHERE c.workspace = 'acme' AND c.ticket_id = $1 AND is_public ORDER BY c.id DESC LIMIT 20;
-- query last_comments
SELECT t.id, (SELECT max(created_at) FROM comments c WHERE c.workspace = t.workspace AND c.ticket_id = t.id AND c.author_id = 'usr_1') FROM tickets t WHERE workspace = 'acme' AND status = 'hold';
-- query last_comments_by_join
SELECT t.id, c.id FROM tickets t JOIN comments c ON c.workspace = t.workspace AND c.ticket_id = t.id LEFT JOIN comments later ON later.workspace = c.workspace AND later.ticket_id = c.ticket_id AND later.created_at > c.created_at WHERE t.workspace = 'acme' AND t.status = 'hold' AND later.id IS NULL;
-- query last_comments_by_window
SELECT t.id, c.id FROM tickets t JOIN (SELECT *, row_number() OVER (PARTITION BY workspace, ticket_id ORDER BY created_at DESC) AS position FROM comments) c ON c.workspace = t.workspace AND c.ticket_id = t.id AND position = 1 WHERE t.workspace = 'acme' AND t.status = 'hold';
-- query participated [["usr_1"], ["usr_5000"]]
SELECT id FROM tickets t WHERE workspace = 'acme' AND EXISTS (SELECT FROM comments c WHERE c.workspace = t.workspace AND c.ticket_id = t.id AND c.author_id = $1) ORDER BY updated_at DESC LIMIT 10;
-- query agent_loads
SELECT u.id, count(t.id) FROM users u LEFT JOIN tickets t ON t.workspace = u.workspace AND t.assignee_id = u.id AND t.status = 'open' WHERE u.workspace = 'acme' AND u.id IN (SELECT user_id FROM memberships WHERE team_id = 3) GROUP BY u.id;
-- query entity_history [["ticket", "tkt_a87ff679a2f3"], ["user", "usr_5"]]
SELECT id, changes FROM audits WHERE workspace = 'acme' AND entity_type = $1 AND entity_id = $2 ORDER BY created_at DESC LIMIT 10;
-- query type_history [["ticket"], ["user"]]
SELECT id FROM audits WHERE workspace = 'acme' AND entity_type = $1 ORDER BY created_at DESC LIMIT 10;
-- query first_of_day [["2026-01-15"]]
SELECT min(id) FROM audits WHERE created_at >= $1;
-- query page_of_day [["2025-03-01"]]
SELECT id FROM audits WHERE created_at >= $1 AND created_at < $1::timestamptz + interval '1 day' ORDER BY id DESC LIMIT 10;
-- query page_since [["2025-08-01"]]
SELECT id FROM audits WHERE workspace = 'acme' AND created_at >= $1 ORDER BY id LIMIT 10;
-- query polymorphic
SELECT a.id, coalesce(t.subject, u.email) FROM audits a LEFT JOIN tickets t ON a.entity_type = 'ticket' AND t.workspace = a.workspace AND t.id = a.entity_id LEFT JOIN users u ON a.entity_type = 'user' AND u.workspace = a.workspace AND u.id = a.entity_id ORDER BY a.created_at DESC LIMIT 50;
-- query capped_count
SELECT count(*) FROM (SELECT FROM own_tickets WHERE status = 'closed' LIMIT 1000) page;
-- query sandbox
SELECT t.id, count(c.id) FROM tickets t LEFT JOIN comments c ON c.workspace = t.workspace AND c.ticket_id = t.id WHERE t.workspace = 'sandbox' GROUP BY t.id;
-- query close_held
UPDATE tickets SET status = 'closed' WHERE workspace = 'acme' AND status = 'hold' AND NOT EXISTS (SELECT FROM labels WHERE workspace = tickets.workspace AND ticket_id = tickets.id AND label = 'legal');
-- query prune
DELETE FROM audits WHERE id = ANY (ARRAY(SELECT id FROM audits WHERE created_at < '2025-06-01' ORDER BY created_at LIMIT 200));
-- report first_replies
SELECT t.team_id, count(*), max(first.at - t.created_at) FROM tickets t JOIN (SELECT ticket_id, min(created_at) AS at FROM comments WHERE is_public GROUP BY 1) first ON first.ticket_id = t.id GROUP BY 1;
-- report weekly
SELECT date_trunc('week', created_at AT TIME ZONE 'Europe/Berlin'), count(*) FILTER (WHERE status = 'closed'), count(DISTINCT requester_id) FROM tickets WHERE workspace = 'acme' GROUP BY 1;
-- report labels_by_team
SELECT m.name, l.label, count(*) FROM tickets t JOIN labels l ON l.workspace = t.workspace AND l.ticket_id = t.id JOIN teams m ON m.workspace = t.workspace AND m.id = t.team_id WHERE t.workspace = 'acme' GROUP BY 1, 2;
-- report body_search
SELECT count(*) FROM comments WHERE workspace = 'acme' AND body LIKE '%abcd%';
-- report body_pattern
SELECT count(*) FROM tickets WHERE subject ~* 'ab[0-9]+cd';
-- report versions
SELECT changes -> 'status' ->> 1, (changes ->> 'version')::int, count(*) FROM audits GROUP BY 1, 2;
-- report silent_users
SELECT count(*) FROM users u WHERE NOT EXISTS (SELECT FROM comments c WHERE c.author_id = u.id) AND NOT EXISTS (SELECT FROM tickets t WHERE t.requester_id = u.id);
-- report agent_roles
SELECT u.role, count(*), sum(length(body)) FROM comments c JOIN users u ON u.workspace = c.workspace AND u.id = c.author_id GROUP BY 1;
-- report sorted_subjects
SELECT subject FROM tickets WHERE workspace = 'acme' ORDER BY lower(subject) LIMIT 20 OFFSET 40000;
-- report as_json
SELECT length(json_agg(t)::text) > 0 FROM (SELECT id, status, subject, created_at FROM own_tickets) t;
