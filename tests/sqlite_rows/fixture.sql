-- Every form of key. tests/fixtures/sqlite-rows.tar.xz holds what this made, and neither may change.
PRAGMA wharf_writers = many;
CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, v, serial NOT NULL UNIQUE);
CREATE INDEX rising ON t(v);
CREATE INDEX folded ON t(v COLLATE NOCASE DESC);
CREATE INDEX trimmed ON t(v COLLATE RTRIM, serial DESC);
WITH v(v) AS (VALUES (NULL), (0), (-1), (255), (256), (-257), (9223372036854775807), (-9223372036854775808), (2.0), (1.5),
                     (-1.5), (1e300), (-1e300), (''), ('a'), ('A '), (x''), (x'00ff'), (zeroblob(3000)),
                     (printf('%.3000c', 'x') || 'b'), (printf('%.3000c', 'x') || 'a'))
INSERT INTO t(v, serial) SELECT v, row_number() OVER () FROM v;
INSERT INTO t VALUES (-9223372036854775808, 'least', 100), (-1, 'minus one', 101), (4294967296, 'large', 102);
CREATE TABLE u(k, v, PRIMARY KEY(k DESC)) WITHOUT ROWID;
INSERT INTO u SELECT v, serial FROM t WHERE v IS NOT NULL;
