\set k random(1, 12000)
SELECT length(pad) FROM padding WHERE id = :k;
