-- kind: setup
DROP TABLE IF EXISTS path_documents;
CREATE TABLE path_documents (body jsonb);
INSERT INTO path_documents VALUES ('{"a": [1, 2.5, null, -4], "a b": 1, "b": {"c": "1e2"}, "items": [{"sku": "a1", "price": 5, "live": true}, {"sku": "b2", "price": 7.25, "tags": []}]}');

-- kind: queries
SELECT '$'::jsonpath, jsonb_path_query_array(body, '$', '{"min": 6}') FROM path_documents;
SELECT '$.a'::jsonpath, jsonb_path_query_array(body, '$.a', '{"min": 6}') FROM path_documents;
SELECT '$.a[*]'::jsonpath, jsonb_path_query_array(body, '$.a[*]', '{"min": 6}') FROM path_documents;
SELECT '$.a[0, 2 to last]'::jsonpath, jsonb_path_query_array(body, '$.a[0, 2 to last]', '{"min": 6}') FROM path_documents;
SELECT '$.a[last - 1]'::jsonpath, jsonb_path_query_array(body, '$.a[last - 1]', '{"min": 6}') FROM path_documents;
SELECT '$.a[9]'::jsonpath, jsonb_path_query_array(body, '$.a[9]', '{"min": 6}') FROM path_documents;
-- error: 22033
SELECT 'strict $.a[9]'::jsonpath, jsonb_path_query_array(body, 'strict $.a[9]', '{"min": 6}') FROM path_documents;
SELECT '$.*'::jsonpath, jsonb_path_query_array(body, '$.*', '{"min": 6}') FROM path_documents;
SELECT '$.b.c'::jsonpath, jsonb_path_query_array(body, '$.b.c', '{"min": 6}') FROM path_documents;
-- error: 2203A
SELECT 'strict $.x'::jsonpath, jsonb_path_query_array(body, 'strict $.x', '{"min": 6}') FROM path_documents;
SELECT '$.x.y'::jsonpath, jsonb_path_query_array(body, '$.x.y', '{"min": 6}') FROM path_documents;
SELECT '$.items.sku'::jsonpath, jsonb_path_query_array(body, '$.items.sku', '{"min": 6}') FROM path_documents;
-- error: 2203A
SELECT 'strict $.items.sku'::jsonpath, jsonb_path_query_array(body, 'strict $.items.sku', '{"min": 6}') FROM path_documents;
SELECT '$.items[*] ? (@.price > 5).sku'::jsonpath, jsonb_path_query_array(body, '$.items[*] ? (@.price > 5).sku', '{"min": 6}') FROM path_documents;
SELECT '$.items ? (@.price >= $min && @.sku starts with "b").price'::jsonpath, jsonb_path_query_array(body, '$.items ? (@.price >= $min && @.sku starts with "b").price', '{"min": 6}') FROM path_documents;
SELECT '$.items ? (!(@.live == true) || exists (@.tags)).sku'::jsonpath, jsonb_path_query_array(body, '$.items ? (!(@.live == true) || exists (@.tags)).sku', '{"min": 6}') FROM path_documents;
SELECT '$.items ? ((@.price > "a") is unknown).sku'::jsonpath, jsonb_path_query_array(body, '$.items ? ((@.price > "a") is unknown).sku', '{"min": 6}') FROM path_documents;
SELECT '$.items[*].sku ? (@ like_regex "^A" flag "i")'::jsonpath, jsonb_path_query_array(body, '$.items[*].sku ? (@ like_regex "^A" flag "i")', '{"min": 6}') FROM path_documents;
SELECT '$.**.c'::jsonpath, jsonb_path_query_array(body, '$.**.c', '{"min": 6}') FROM path_documents;
SELECT 'strict $.**{1 to 2}.price'::jsonpath, jsonb_path_query_array(body, 'strict $.**{1 to 2}.price', '{"min": 6}') FROM path_documents;
SELECT '$.**{last}'::jsonpath, jsonb_path_query_array(body, '$.**{last}', '{"min": 6}') FROM path_documents;
SELECT '$.a.size()'::jsonpath, jsonb_path_query_array(body, '$.a.size()', '{"min": 6}') FROM path_documents;
SELECT '$.b.size()'::jsonpath, jsonb_path_query_array(body, '$.b.size()', '{"min": 6}') FROM path_documents;
SELECT '$.*.type()'::jsonpath, jsonb_path_query_array(body, '$.*.type()', '{"min": 6}') FROM path_documents;
SELECT '$.a[*] ? (@ != null).abs()'::jsonpath, jsonb_path_query_array(body, '$.a[*] ? (@ != null).abs()', '{"min": 6}') FROM path_documents;
SELECT '-$.items.price'::jsonpath, jsonb_path_query_array(body, '-$.items.price', '{"min": 6}') FROM path_documents;
SELECT '$.items[0].price * 2 + 1 / 4'::jsonpath, jsonb_path_query_array(body, '$.items[0].price * 2 + 1 / 4', '{"min": 6}') FROM path_documents;
-- error: 22012
SELECT '$.a[0] / 0'::jsonpath, jsonb_path_query_array(body, '$.a[0] / 0', '{"min": 6}') FROM path_documents;
-- error: 22038
SELECT '$.a + 1'::jsonpath, jsonb_path_query_array(body, '$.a + 1', '{"min": 6}') FROM path_documents;
SELECT '($.items[1].price % 4).ceiling()'::jsonpath, jsonb_path_query_array(body, '($.items[1].price % 4).ceiling()', '{"min": 6}') FROM path_documents;
SELECT '$.items.price.floor()'::jsonpath, jsonb_path_query_array(body, '$.items.price.floor()', '{"min": 6}') FROM path_documents;
SELECT '$.b.c.double()'::jsonpath, jsonb_path_query_array(body, '$.b.c.double()', '{"min": 6}') FROM path_documents;
SELECT '$.a[*] > 1'::jsonpath, jsonb_path_query_array(body, '$.a[*] > 1', '{"min": 6}') FROM path_documents;
SELECT '$.a == null'::jsonpath, jsonb_path_query_array(body, '$.a == null', '{"min": 6}') FROM path_documents;
SELECT '$.b == 1'::jsonpath, jsonb_path_query_array(body, '$.b == 1', '{"min": 6}') FROM path_documents;
-- error: 42704
SELECT '$missing'::jsonpath, jsonb_path_query_array(body, '$missing', '{"min": 6}') FROM path_documents;
SELECT '$."a b"'::jsonpath, jsonb_path_query_array(body, '$."a b"', '{"min": 6}') FROM path_documents;
SELECT '$.a[*] ? (@ > 1 && (@ < 3 || @ == -4))'::jsonpath, jsonb_path_query_array(body, '$.a[*] ? (@ > 1 && (@ < 3 || @ == -4))', '{"min": 6}') FROM path_documents;
SELECT '"text".type()'::jsonpath, jsonb_path_query_array(body, '"text".type()', '{"min": 6}') FROM path_documents;
SELECT '(1 + 2) * 3'::jsonpath, jsonb_path_query_array(body, '(1 + 2) * 3', '{"min": 6}') FROM path_documents;
SELECT '1 + 2 * 3 - (4 - 5)'::jsonpath, jsonb_path_query_array(body, '1 + 2 * 3 - (4 - 5)', '{"min": 6}') FROM path_documents;

-- kind: silent
SELECT path::text, body @? path, body @@ path, jsonb_path_query_first(body, path, '{}', true) FROM path_documents, unnest(ARRAY['$', '$.a', '$.a[*]', '$.a[0, 2 to last]', '$.a[last - 1]', '$.a[9]', 'strict $.a[9]', '$.*', '$.b.c', 'strict $.x', '$.x.y', '$.items.sku', 'strict $.items.sku', '$.items[*] ? (@.price > 5).sku', '$.items ? (!(@.live == true) || exists (@.tags)).sku', '$.items ? ((@.price > "a") is unknown).sku', '$.items[*].sku ? (@ like_regex "^A" flag "i")', '$.**.c', 'strict $.**{1 to 2}.price', '$.**{last}', '$.a.size()', '$.b.size()', '$.*.type()', '$.a[*] ? (@ != null).abs()', '-$.items.price', '$.items[0].price * 2 + 1 / 4', '$.a[0] / 0', '$.a + 1', '($.items[1].price % 4).ceiling()', '$.items.price.floor()', '$.b.c.double()', '$.a[*] > 1', '$.a == null', '$.b == 1', '$."a b"', '$.a[*] ? (@ > 1 && (@ < 3 || @ == -4))', '"text".type()', '(1 + 2) * 3', '1 + 2 * 3 - (4 - 5)']::jsonpath[]) path;
SELECT jsonb_path_query(body, '$.a[*]'), jsonb_path_exists(body, '$.b'), jsonb_path_match(body, '$.a[0] == 1') FROM path_documents;
-- error: 22038
SELECT jsonb_path_match(body, '$.a') FROM path_documents;
-- error: 22023
SELECT jsonb_path_exists(body, '$', '1') FROM path_documents;

-- kind: syntax
-- error: 22P02
SELECT ''::jsonpath;
-- error: 42601
SELECT '@'::jsonpath;
-- error: 42601
SELECT 'last'::jsonpath;
-- error: 42601
SELECT '$.'::jsonpath;
-- error: 42601
SELECT '$[1'::jsonpath;
-- error: 42601
SELECT '$ ? (1)'::jsonpath;
-- error: 42601
SELECT '1 && 2'::jsonpath;
-- error: 42601
SELECT '$.a.b()'::jsonpath;
-- error: 42601
SELECT '01'::jsonpath;
-- error: 42601
SELECT '$ $'::jsonpath;
