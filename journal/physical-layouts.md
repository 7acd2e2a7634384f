# Where the native engine keeps layouts and root pages

## Problem

The catalog describes a table's columns and indexes, but not how they are stored. Only SQLite's list of trees, the table in the first page, knew these facts, as the text of `CREATE` statements:

- the root page of each tree;
- the slots of dropped columns, which stay in the records;
- the value that a column has in the records that were written before it was added;
- the columns that an index carries after its keys. The first release carried none, and later ones chose them from the table as it was at that moment, so they cannot be recomputed.

Tenants with equal catalogs differ in all four, depending on their history. The catalog is shared by its hash, and so are plans.

## Options

| | For | Against |
|---|---|---|
| Put the layout in the catalog | One object per table | Migrated tenants stop sharing catalogs and plans, which is the cause of their collapse after a zone loss |
| A new binary table, converted at the first write | Quick to decode | The parser of the old text must stay anyway, so there would be two formats, and a conversion during a takeover |
| **Keep the list of trees and its text** | One format and one parser of about 80 lines; nothing is converted; SQLite's integrity check remains an independent oracle for what the native writer stores | The text looks like SQL although only a few forms occur |

## Decision

The third. `physical::Directory` is the parsed list. Plans refer to logical columns and indexes only. A cursor maps them to slots when it opens, and decides then whether the index has all of its columns, so a plan that assumed a covering index is slower on an older one, and never wrong.

The text of keys and predicates is not read, since the catalog defines them. New indexes store a placeholder for an expression.

## What the released files taught

- An index keeps carrying a column after it is dropped, and the carried values take part in the order. The old entry of a row can therefore not be computed from its logical columns. The writer reads the stored record before it changes an indexed table, which costs one more descent on pages that it is about to write.
- A carried column has the collation of its slot, but one that may be replaced by null for its length is compared as bytes.
- `NULLS NOT DISTINCT` had a second tree. The native engine finds equal nulls in the first, and creates no second one. It maintains existing ones, so that they hold no deleted values.

## Statistics

None are stored. The size of a range comes from descents to both of its ends and to one leaf between them. Without that third descent, the estimate would rest on the last page of each level, which is often nearly empty. On 100,000 rows inserted in random order, ranges of up to 30 rows were exact, and all 700 estimates were within a factor of 2.5.
